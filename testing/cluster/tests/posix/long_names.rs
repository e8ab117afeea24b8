//! Mounts whose kernels keep names until they are revoked.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use baton_testing::{Cluster, eventually};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::mappings::with_starved_callers;
use crate::{Farm, TIME_LIMIT, in_parallel, succeed};

/// Longer than any name would last without the option, and than the mount takes to trust a
/// directory again after a change.
const AT_REST: Duration = Duration::from_millis(3200);

fn farm(mounts: usize, lease: Duration) -> Farm {
    let cluster = Cluster::builder().mounts(mounts).time_limit(TIME_LIMIT);
    let farm =
        Farm::on(cluster.leases(lease, lease * 15).option("--mount-options", "long_names").start());
    eventually("the second mount gives long names", || {
        farm.there.exists() && farm.cluster.log("mount-1").contains("until they are revoked")
    });
    farm
}

fn requests(mount: &Path) -> u64 {
    let mut getfattr = Command::new("getfattr");
    succeed(getfattr.args(["--only-values", "-n", "fuse.requests"]).arg(mount)).parse().unwrap()
}

#[test]
fn absent_names_and_links_outlast_many_leases_without_a_request_each() {
    let farm = farm(2, Duration::from_secs(1));
    farm.bash("for n in {0..199}; do ln -s nowhere$n link$n; done");
    let probe_all = || (0..200).all(|n| !farm.there.join(format!("link{n}")).exists());
    // Names that were asked for while their directory was busy get a long timeout the next time.
    eventually("400 names cost fewer than 100 requests", || {
        assert!(probe_all());
        sleep(AT_REST);
        let before = requests(&farm.cluster.mount(1));
        assert!(probe_all());
        requests(&farm.cluster.mount(1)) - before < 100
    });
    farm.bash("touch nowhere7; test -e $THERE/link7; rm nowhere7; test ! -e $THERE/link7");
}

/// The writer waits out the frozen mount's lease. If its server is killed as well, the frozen mount
/// never hears of the revocation, and finds only that its link has broken.
#[test]
fn a_frozen_mount_serves_no_old_name_nor_does_it_on_waking() {
    let farm = farm(2, Duration::from_secs(1));
    for (round, kills) in [false, true].into_iter().enumerate() {
        let [here, there] = farm.both(&format!("round{round}"));
        fs::create_dir(&here).unwrap();
        symlink("old", here.join("replaced")).unwrap();
        symlink("old", here.join("removed")).unwrap();
        sleep(AT_REST);
        let dir = fs::File::open(&there).unwrap();
        // By way of a descriptor, so that no directory above holds the walk up.
        let there = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&dir));
        let look = |name| fs::read_link(Path::new(&there).join(name)).map_err(|it| it.kind());
        assert_eq!(look("added"), Err(ErrorKind::NotFound));
        assert_eq!([look("replaced"), look("removed")], [Ok("old".into()), Ok("old".into())]);

        farm.cluster.pause("mount-1");
        if kills {
            farm.cluster.kill(&farm.cluster.server_of("/work"));
        }
        farm.bash(&format!("cd round{round}; ln -s new added; ln -sfn new replaced; rm removed"));
        scope(|scope| {
            let looks = ["added", "replaced", "removed"].map(|it| scope.spawn(move || look(it)));
            sleep(Duration::from_millis(300));
            farm.cluster.resume("mount-1");
            let expected = [Ok("new".into()), Ok("new".into()), Err(ErrorKind::NotFound)];
            assert_eq!(looks.map(|it| it.join().unwrap()), expected);
        });
    }
}

/// A rename holds the directory's lock while it waits for a frozen writer of its file, and checks the
/// directory's permissions afterwards, by which time the gate has been shut.
#[test]
fn a_locked_directory_holds_up_no_writer_shows_no_old_name_and_keeps_what_is_mounted_there() {
    const LEASE: Duration = Duration::from_secs(60);
    let farm = farm(3, LEASE);
    farm.bash("mkdir -p locked/scratch logs; touch logs/log; ln logs/log locked/log");
    sleep(AT_REST);
    let script = format!(
        "cd $THERE; mount -t tmpfs none locked/scratch; touch locked/scratch/kept
         coproc {{ exec 3>> {third}/work/logs/log; echo line >&3; echo; read; }}; read <&$COPROC
         kill -STOP {writer}; trap 'kill -CONT {writer}' EXIT
         test ! -e locked/new
         python3 -c 'import os; os.rename(\"locked/log\", \"locked/renamed\")' & renaming=$!
         sleep 1; test ! -e locked/new; mkdir $HERE/locked/new
         ls -d locked/new & looking=$!
         sleep 1; kill -CONT {writer}; wait $looking; wait $renaming
         ls -d locked/renamed locked/scratch/*",
        third = farm.cluster.mount(2).display(),
        writer = farm.cluster.pid("mount-2")
    );
    fs::write(farm.cluster.dir().join("inside"), script).unwrap();
    let began = Instant::now();
    let said = farm.bash("unshare --mount --propagation slave bash -euo pipefail $LOCAL/inside");
    assert_eq!(said, "locked/new\nlocked/renamed\nlocked/scratch/kept\n");
    assert!(began.elapsed() < LEASE / 2, "it took {:?}", began.elapsed());
}

#[test]
fn a_name_that_a_rename_has_brought_along_is_revoked_in_its_new_place() {
    let farm = farm(2, Duration::from_secs(2));
    farm.bash("mkdir a b; ln -s old a/link");
    sleep(AT_REST);
    // Having just changed `b`, the mount gives no long names of its own there.
    let said = farm.bash(
        "touch $THERE/b/other; sleep 1.2
         readlink $THERE/a/link; mv $THERE/a/link $THERE/b/link; readlink $THERE/b/link
         ln -sfn new b/link; readlink $THERE/b/link",
    );
    assert_eq!(said, "old\nold\nnew\n");
}

/// A mount gives no long names in a directory that it has just changed, so each round has a fresh one.
/// Readers check links against the versions that the other mount's changes have acknowledged,
/// while other threads of their own mount change names beside them, and the mount is frozen.
#[test]
fn readers_see_every_acknowledged_change_while_their_mount_changes_names_and_freezes() {
    const ROUNDS: u64 = 24;
    const LINKS: u64 = 8;
    let farm = farm(2, Duration::from_secs(1));
    farm.bash(&format!(
        "for d in $(seq 0 {ROUNDS}); do mkdir $d; for n in $(seq 0 {LINKS}); do ln -s 0 $d/$n; done; done"
    ));
    sleep(AT_REST);
    for round in 0..ROUNDS {
        let [here, there] = farm.both(&round.to_string());
        let (acknowledged, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
        let check = || {
            let changed = acknowledged.load(SeqCst);
            for n in 0..LINKS {
                let target = fs::read_link(there.join(n.to_string())).unwrap();
                let is_new = target != Path::new("0");
                let is_marked = there.join(format!("mark{n}")).try_exists().unwrap();
                assert!(n >= changed || (is_new && is_marked), "{round}/{n} is stale");
            }
        };
        check();
        scope(|scope| {
            let (there, is_over, acknowledged) = (&there, &is_over, &acknowledged);
            for reader in 0..2 {
                scope.spawn(move || {
                    while !is_over.load(SeqCst) {
                        check();
                        sleep(Duration::from_micros(200 * reader + 50));
                    }
                });
            }
            for changer in 0..round % 3 * 2 {
                scope.spawn(move || {
                    let [a, b] = ["a", "b"].map(|it| there.join(format!("{it}{changer}")));
                    while !is_over.load(SeqCst) {
                        if acknowledged.load(SeqCst) == 0 {
                            sleep(Duration::from_micros(200));
                            continue;
                        }
                        fs::create_dir(&a).and_then(|()| fs::remove_dir(&a)).unwrap();
                        fs::write(&a, "").and_then(|()| fs::rename(&a, &b)).unwrap();
                        fs::remove_file(&b).unwrap();
                    }
                });
            }
            let changes = scope.spawn(|| {
                for n in 0..LINKS {
                    let freezes = round % 8 == 1 && n == round / 8;
                    if freezes {
                        // `pause` would wait for a thread whose notice waits for a directory's lock.
                        farm.bash(&format!("kill -STOP {}", farm.cluster.pid("mount-1")));
                    }
                    symlink("1", here.join("new")).unwrap();
                    fs::rename(here.join("new"), here.join(n.to_string())).unwrap();
                    fs::create_dir(here.join(format!("mark{n}"))).unwrap();
                    acknowledged.store(n + 1, SeqCst);
                    sleep(Duration::from_millis(3));
                    if freezes {
                        farm.cluster.resume("mount-1");
                    }
                }
            });
            let outcome = changes.join();
            is_over.store(true, SeqCst);
            outcome.unwrap();
        });
        check();
    }
}

/// The kernel drops a changed file's pages in the middle of taking in the answer to a revalidation,
/// which makes that thread late.
#[test]
fn a_name_that_is_replaced_while_a_late_thread_revalidates_it_leads_to_the_new_file() {
    let farm = farm(2, Duration::from_secs(2));
    farm.bash("head -c 128M /dev/urandom > cache; echo -n new > new; sync cache new");
    sleep(AT_REST);
    // Having just changed the directory, the mount gives the name no long timeout yet.
    farm.bash("touch $THERE/log; cat $THERE/cache > /dev/null");
    sleep(AT_REST);
    farm.bash("touch cache");
    scope(|scope| {
        scope.spawn(|| fs::metadata(farm.there.join("cache")).unwrap());
        sleep(Duration::from_millis(2));
        let [new, cache] = ["new", "cache"].map(|name| farm.here.join(name));
        renameat_with(CWD, new, CWD, cache, RenameFlags::EXCHANGE).unwrap();
    });
    assert_eq!(fs::metadata(farm.there.join("cache")).unwrap().len(), 3);
}

/// The `mkdir` waits for a frozen mount that has its name cached, which is not woken until the other
/// paths have been walked.
#[test]
fn a_slow_change_holds_up_no_path_through_its_directory_whatever_is_revoked_there() {
    let farm = farm(3, Duration::from_secs(60));
    farm.bash("mkdir -p show/textures; touch show/{textures/wood,done}");
    sleep(AT_REST);
    let said = farm.bash(&format!(
        "cd $THERE; ls show/textures/wood show/done > /dev/null; test ! -e show/new
         test ! -e {third}/work/show/slow
         touch $HERE/show/early # This leaves the third mount that name, but not the directory's times.
         kill -STOP {reader}; trap 'kill -CONT {reader}' EXIT
         mkdir show/slow & changing=$!
         sleep 1; rm $HERE/show/done
         timeout -s KILL 20 ls show/textures/wood; kill -0 $changing
         kill -CONT {reader}; wait $changing; touch $HERE/show/new; ls -d show/{{slow,new}}; test ! -e show/done",
        third = farm.cluster.mount(2).display(),
        reader = farm.cluster.pid("mount-2")
    ));
    assert_eq!(said, "show/textures/wood\nshow/new\nshow/slow\n");
}

/// A render looks in one directory, and is then starved. If changes in another waited for it, it would
/// have had a turn on the processor during every one of them.
#[test]
fn a_starved_process_holds_up_no_change_in_a_directory_that_it_has_not_used() {
    let farm = farm(2, Duration::from_secs(2));
    farm.bash("mkdir textures show; touch show/scene");
    sleep(AT_REST);
    let script = r#"
def passes_the_render(n):
    open(f"{here}/show/{n}", "w").close()
    os.stat(f"{there}/show/{n}"), os.stat(f"{there}/show/scene")
    looked = multiprocessing.Event()
    render = confined(lambda: (os.path.exists(f"{there}/textures/{n}"), looked.set(), spin()))
    looked.wait(), os.sched_setscheduler(render.pid, os.SCHED_IDLE, os.sched_param(0)), time.sleep(0.2)
    time_run = lambda: open(f"/proc/{render.pid}/schedstat").read().split()[0]
    before = time_run()
    os.unlink(f"{here}/show/{n}"), os.stat(f"{there}/show/scene")
    has_run = time_run() != before
    os.sched_setscheduler(render.pid, os.SCHED_OTHER, os.sched_param(0)), render.kill(), render.join()
    return not has_run
print(any(passes_the_render(n) for n in range(20)))
"#;
    assert_eq!(with_starved_callers(&farm, script), "True\n");
}

/// Only a listing can give a long timeout to a name that the kernel already has. Each revalidation that
/// ends after that listing undoes it, and here one is nearly always under way.
#[test]
fn a_name_that_many_threads_keep_using_becomes_long_again() {
    const WALKS: u64 = 500;
    let farm = farm(2, Duration::from_secs(2));
    farm.bash("mkdir $THERE/busy; ln -s nowhere $THERE/busy/link");
    eventually("the walks cost next to no requests", || {
        let before = requests(&farm.cluster.mount(1));
        in_parallel(8, |_| {
            (0..WALKS).for_each(|_| drop(fs::read_link(farm.there.join("busy/link")).unwrap()))
        });
        requests(&farm.cluster.mount(1)) - before < WALKS / 10
    });
    assert_eq!(farm.bash("ln -sfn new busy/link; readlink $THERE/busy/link"), "new\n");
}
