//! Ordinary programs, unchanged, on two mounts at once while their directory moves.

use crate::Farm;

#[test]
fn a_tree_untarred_on_one_mount_compares_equal_on_the_other() {
    untar_and_compare(Farm::start());
}

#[test]
fn so_does_one_untarred_with_buffered_names() {
    untar_and_compare(Farm::with_mount_options("buffer_names"));
}

fn untar_and_compare(farm: Farm) {
    farm.moving_and_failing(|| {
        farm.bash(
            "tar -C /usr/include -cf $LOCAL/tree.tar linux; tar -xf $LOCAL/tree.tar
             tar -C $THERE --compare -f $LOCAL/tree.tar
             rsync -aHX $THERE/linux/ $THERE/copy; diff -r /usr/include/linux copy
             rm -r $THERE/linux; test ! -e linux",
        )
    });
}

#[test]
fn git_commits_on_one_mount_and_clones_and_checks_on_the_other() {
    let farm = Farm::start();
    farm.moving_and_failing(|| {
        farm.bash(
            "git() { command git -c user.name=a -c user.email=a@example.org \"$@\"; }
             git init -q origin; cp -r /usr/include/asm-generic /usr/include/netinet origin
             git -C origin add .; git -C origin commit -qm one
             git clone -q $THERE/origin $THERE/clone
             echo more >> clone/netinet/in.h; git -C $THERE/clone commit -qam two
             git -C clone gc -q; git -C $THERE/clone fsck --strict
             git -C origin pull -q $THERE/clone; git -C $THERE/origin fsck --strict
             diff -r -x .git origin $THERE/clone",
        )
    });
}

#[test]
fn sqlite_writers_on_two_mounts_lose_no_update() {
    let farm = Farm::start();
    let found = farm.moving_and_failing(|| {
        farm.bash(
            "sqlite3 db 'create table total(n); insert into total values (0); create table rows(b)'
             write() {
                 (echo .timeout 600000; for i in $(seq 30); do
                     echo 'begin immediate; update total set n = n + 1;
                           insert into rows values (randomblob(3000)); commit;'
                 done) | sqlite3 -bail $1/db
             }
             for mount in $HERE $THERE $HERE $THERE; do write $mount & writers+=($!); done
             for writer in ${writers[@]}; do wait $writer; done
             sqlite3 $THERE/db 'pragma integrity_check; select n, count(*) from total, rows'",
        )
    });
    assert_eq!(found, "ok\n120|120\n");
}

#[test]
fn a_program_runs_from_the_mount_and_its_replacement_runs_next() {
    let farm = Farm::start();
    assert_eq!(farm.bash("cp /bin/echo tool; $THERE/tool first"), "first\n");
    farm.move_and_kill_the_owner();
    assert_eq!(farm.bash("cp /usr/bin/basename tool; $THERE/tool /is/second"), "second\n");
}
