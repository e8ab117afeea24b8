//! Test suites that others wrote, each while its directory moves every second.

use std::collections::HashSet;
use std::fs;

use crate::Farm;

#[test]
fn pjdfstest() {
    pjdfstest_on(Farm::start());
}

#[test]
fn pjdfstest_with_buffered_names() {
    pjdfstest_on(Farm::with_mount_options("buffer_names"));
}

fn pjdfstest_on(farm: Farm) {
    fs::write(farm.cluster.dir().join("pjdfstest.toml"), include_str!("pjdfstest.toml")).unwrap();
    // The second mount serves as the other file system, for the cases that expect EXDEV. Those that
    // remount read-only run apart, since other cases leave files open (and so do on tmpfs too).
    let report = farm.moving(|| {
        farm.bash(
            "pjdfstest -c $LOCAL/pjdfstest.toml -p $HERE -s $THERE
             sed -i 's/remount = false/remount = true/' $LOCAL/pjdfstest.toml
             pjdfstest -c $LOCAL/pjdfstest.toml -p $HERE erofs",
        )
    });
    let ended = |how| report.lines().filter_map(move |line| line.strip_suffix(how)).map(str::trim);
    let passed: HashSet<&str> = ended(" ok").collect();
    let never_run: Vec<&str> = ended(" skipped").filter(|case| !passed.contains(case)).collect();
    // It needs a limit on links that the C library knows, and we have none.
    assert_eq!(never_run, ["link::link_count_max"]);
    assert_eq!(passed.len(), 397);
}

#[test]
fn fsx() {
    let farm = Farm::start();
    fs::write(farm.cluster.dir().join("fsx.toml"), include_str!("fsx.toml")).unwrap();
    farm.moving(|| {
        farm.bash(
            "fsx -N 6000 -S 1 -P $LOCAL -f $LOCAL/fsx.toml $HERE/one & one=$!
             fsx -N 6000 -S 2 -P $LOCAL $THERE/two
             wait $one; cmp $HERE/one $THERE/one; cmp $HERE/two $THERE/two",
        )
    });
}

#[test]
fn fio_verifies_on_one_mount_what_it_wrote_on_the_other() {
    let farm = Farm::start();
    fs::write(farm.cluster.dir().join("jobs.fio"), include_str!("jobs.fio")).unwrap();
    farm.moving(|| farm.bash("fio $LOCAL/jobs.fio; cd $THERE; fio --verify_only $LOCAL/jobs.fio"));
}
