//! Names, links, permissions and extended attributes across mounts and shards.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use baton_testing::Cluster;
use rustix::fs::{AtFlags, CWD, RenameFlags, fstat, renameat_with, statat};
use rustix::io::Errno;

use crate::{Farm, TIME_LIMIT, in_parallel, size};

/// `/work/a` and `/work/b`, on different servers.
fn two_shards() -> Farm {
    let farm = Farm::start();
    farm.bash("mkdir a b");
    farm.cluster.move_to("/work/a", "server-1");
    farm.cluster.move_to("/work/b", "server-2");
    farm
}

#[test]
fn exclusive_creation_has_one_winner_and_plain_creation_no_loser() {
    let farm = Farm::start();
    let start = Barrier::new(4);
    let won = |outcome: std::io::Result<()>| match outcome {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => 0,
        outcome => outcome.map_or(1000, |()| 1),
    };
    let wins = farm.moving_and_failing(|| {
        in_parallel(4, |racer| {
            let round = |round| {
                let path = |kind: &str| farm.both(&format!("{kind}{round}"))[racer % 2].clone();
                start.wait();
                let file = won(File::create_new(path("excl")).map(drop));
                [file, won(fs::create_dir(path("dir"))), won(File::create(path("any")).map(drop))]
            };
            (0..60).map(round).collect::<Vec<_>>()
        })
    });
    for round in 0..60 {
        let winners = [0, 1, 2].map(|kind| wins.iter().map(|of| of[round][kind]).sum::<u32>());
        assert_eq!(winners, [1, 1, 4], "round {round}");
    }
}

/// The kernel checks no permission on a file that it believes to have created.
#[test]
fn users_who_race_to_open_one_new_log_all_get_it_unless_its_mode_says_no() {
    let farm = Farm::start();
    let script = r#"
import multiprocessing, os
os.umask(0)
rounds, together = range(100), multiprocessing.Barrier(4)
for n in rounds:
    os.makedirs(f"{n}"), open(f"{n}/scene", "w").close()
def race(user):
    os.chdir(os.environ["THERE" if user % 2 else "HERE"]), os.setgroups([]), os.setuid(1000 + user)
    outcomes = []
    for n in rounds:
        os.stat(f"{n}/scene"), together.wait()
        try:
            os.close(os.open(f"{n}/log", os.O_WRONLY | os.O_CREAT, [0o666, 0o644][n % 2]))
            outcomes.append("opened")
        except OSError as error:
            outcomes.append(os.strerror(error.errno))
    return outcomes
with multiprocessing.Pool(4) as pool:
    by_round = list(zip(*pool.map(race, range(4), 1)))
for mode in 0, 1:
    print({tuple(sorted(outcomes)) for outcomes in by_round[mode::2]})
"#;
    fs::write(farm.cluster.dir().join("race.py"), script).unwrap();
    let refused = "'Permission denied', ".repeat(3);
    let expected =
        format!("{{('opened', 'opened', 'opened', 'opened')}}\n{{({refused}'opened')}}\n");
    assert_eq!(farm.bash("python3 $LOCAL/race.py"), expected);
}

/// A server's death takes back every name, although none has changed.
#[test]
fn mounts_and_working_directories_survive_the_revocation_of_their_names() {
    for farm in [Farm::start(), Farm::with_mount_options("long_names")] {
        farm.bash("mkdir -p shot/scratch shot/frames; touch shot/settings");
        let script = format!(
            "cd $THERE/shot/frames; echo local > $LOCAL/settings; mount --bind $LOCAL/settings ../settings
             mount -t tmpfs none ../scratch; echo kept > ../scratch/kept
             look() {{ for n in 1 2 3 4; do cat $THERE/shot/settings $THERE/shot/scratch/kept; done | sort -u; }}
             look > /dev/null; sleep 0.3; look > /dev/null; kill -KILL {server}
             touch $HERE/shot/new; ls ../new; /bin/pwd; look",
            server = farm.cluster.pid(&farm.cluster.server_of("/work"))
        );
        fs::write(farm.cluster.dir().join("inside"), script).unwrap();
        let said =
            farm.bash("unshare --mount --propagation slave bash -euo pipefail $LOCAL/inside");
        assert_eq!(said, format!("../new\n{}/shot/frames\nkept\nlocal\n", farm.there.display()));
    }
}

#[test]
fn an_exchange_across_shards_never_shows_a_missing_name() {
    let farm = two_shards();
    farm.bash("echo -n 1 > a/f; echo -n 2 > b/f");
    let rename =
        |flags| renameat_with(CWD, farm.here.join("a/f"), CWD, farm.here.join("b/f"), flags);
    assert_eq!(rename(RenameFlags::NOREPLACE), Err(Errno::EXIST));
    let dirs = ["/work/a", "/work/b"];
    farm.troubled(Duration::from_millis(200), &dirs, true, || {
        std::thread::scope(|scope| {
            let swaps =
                scope.spawn(|| (0..101).for_each(|_| rename(RenameFlags::EXCHANGE).unwrap()));
            while !swaps.is_finished() {
                for name in ["a/f", "b/f"] {
                    assert_eq!(fs::read(farm.there.join(name)).unwrap().len(), 1);
                }
            }
        })
    });
    assert_eq!(farm.bash("cat a/f b/f $THERE/a/f $THERE/b/f"), "2121");
}

#[test]
fn opposing_renames_on_two_mounts_make_no_cycle() {
    let farm = two_shards();
    let dirs = ["/work/a", "/work/b"];
    farm.troubled(Duration::from_millis(200), &dirs, true, || {
        for round in 0..30 {
            let (x, y) = (format!("a/x{round}"), format!("b/y{round}"));
            farm.bash(&format!("mkdir {x} {y}; test -d $THERE/{x} -a -d $THERE/{y}"));
            let start = Barrier::new(2);
            let succeeded = in_parallel(2, |mount| {
                let (moved, into) = if mount == 0 { (&x, &y) } else { (&y, &x) };
                start.wait();
                fs::rename(&farm.both(moved)[mount], farm.both(into)[mount].join("in")).is_ok()
            });
            assert_ne!(succeeded[0], succeeded[1], "round {round}");
        }
    });
    assert_eq!(farm.bash("find a b -mindepth 1 | wc -l"), "60\n");
}

#[test]
fn a_directory_in_use_can_be_renamed_after_another_mount_has_given_it_a_new_parent() {
    let farm = two_shards();
    farm.bash("mkdir -p c a/shot/frames");
    let _in_use = File::open(farm.here.join("a/shot/frames")).unwrap();
    let [a, b] = ["a", "b"].map(|dir| File::open(farm.here.join(dir)).unwrap());
    for _ in 0..20 {
        fs::rename(farm.there.join("a/shot"), farm.there.join("b/shot")).unwrap();
        fs::rename(farm.here.join("b/shot"), farm.here.join("c/shot")).unwrap();
        fs::rename(farm.there.join("c/shot"), farm.there.join("b/shot")).unwrap();
        rustix::fs::renameat(&b, "shot", &a, "shot").unwrap();
    }
}

#[test]
fn no_change_of_attributes_fails_on_a_name_that_another_mount_keeps_replacing() {
    let farm = Farm::start();
    farm.bash(
        "touch f; (cd $THERE; for _ in {1..200}; do touch new; mv new f; done) & replacing=$!
         while kill -0 $replacing 2> /dev/null; do chmod 600 f; touch -c f; truncate -cs 1 f; done
         wait $replacing",
    );
}

/// The kernel gives the last step of a `mkdir` no second try.
#[test]
fn making_a_name_that_a_moved_directory_has_taken_says_so_while_its_old_parent_is_locked() {
    let farm = two_shards();
    farm.bash("mkdir a/shot");
    farm.cluster.move_to("/work/a/shot", "server-2");
    farm.bash("mv $THERE/a/shot $THERE/b/shot; test ! -e a/other");
    farm.cluster.pause("server-1");
    let made = std::thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(farm.here.join("a/other")).unwrap());
        std::thread::sleep(Duration::from_millis(100));
        let making = scope.spawn(|| fs::create_dir(farm.here.join("b/shot")));
        std::thread::sleep(Duration::from_millis(200));
        farm.cluster.resume("server-1");
        making.join().unwrap()
    });
    assert_eq!(made.unwrap_err().kind(), ErrorKind::AlreadyExists);
}

#[test]
fn a_moved_directory_fails_no_caller() {
    let farm = Farm::on(Cluster::builder().time_limit(TIME_LIMIT).start());
    farm.bash("mkdir -p a/shot b");
    let [a, b] = ["a/shot", "b/shot"].map(|dir| farm.here.join(dir));
    let _in_use = File::open(&a).unwrap();
    for _ in 0..3 {
        fs::rename(farm.there.join("a/shot"), farm.there.join("b/shot")).unwrap();
        assert_eq!(fs::create_dir(&b).unwrap_err().kind(), ErrorKind::AlreadyExists);
        fs::rename(&b, &a).unwrap();
    }
}

#[test]
fn a_mount_leaves_no_trial_behind_and_moves_directories() {
    let farm = Farm::on(Cluster::builder().start());
    // The kernel takes the new name from the mount's own thread, which may run late.
    let said = farm.bash(
        "mkdir -p a/shot b; cd a/shot; mv $THERE/a/shot $THERE/b
         for _ in {1..100}; do
             test -d $HERE/b/shot; [ \"$(/bin/pwd)\" != $HERE/b/shot ] || break
         done
         /bin/pwd; ls -A $THERE/..",
    );
    assert_eq!(said, format!("{}/b/shot\nwork\n", farm.here.display()));
}

#[test]
fn no_call_fails_for_a_directory_in_use_that_another_mount_keeps_moving_while_ours_keeps_renaming()
{
    let farm = Farm::start();
    farm.bash("mkdir -p a/shot/frames b c d; touch c/ball");
    let _in_use = File::open(farm.here.join("a/shot/frames")).unwrap();
    let over = AtomicBool::new(false);
    let bounce = |mount: &Path, [one, other]: [&str; 2]| {
        fs::rename(mount.join(one), mount.join(other)).unwrap();
        fs::rename(mount.join(other), mount.join(one)).unwrap();
    };
    in_parallel(4, |role| match role {
        0 => {
            (0..size(100)).for_each(|_| bounce(&farm.there, ["a/shot", "b/shot"]));
            over.store(true, SeqCst);
        }
        1 => {
            while !over.load(SeqCst) {
                bounce(&farm.here, ["c/ball", "d/ball"]);
            }
        }
        _ => {
            while !over.load(SeqCst) {
                let dir = farm.here.join(["a", "b"][fastrand::usize(..2)]).join("shot/frames");
                let outcome = match fastrand::u8(..4) {
                    0 => fs::metadata(dir).map(drop),
                    1 => fs::read_dir(dir).map(drop),
                    2 => fs::write(dir.join("draft"), "x"),
                    _ => fs::rename(dir.join("draft"), dir.join("final")),
                };
                outcome
                    .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
                    .unwrap();
            }
        }
    });
}

#[test]
fn two_directories_in_use_that_another_mount_has_moved_can_be_exchanged() {
    let farm = Farm::start();
    farm.bash("mkdir -p a/{x/in-x,y/in-y} b c");
    let _in_use = ["a/x", "a/y"].map(|dir| File::open(farm.here.join(dir)).unwrap());
    farm.bash("cd $THERE; mv a/x b; mv a/y c");
    let [x, y] = ["b/x", "c/y"].map(|dir| farm.here.join(dir));
    renameat_with(CWD, x, CWD, y, RenameFlags::EXCHANGE).unwrap();
    assert_eq!(farm.bash("echo b/x/* c/y/*"), "b/x/in-y c/y/in-x\n");
}

#[test]
fn a_name_made_through_a_moved_directorys_new_path_is_seen_at_once_through_the_old_descriptor() {
    let farm = Farm::start();
    farm.bash("mkdir -p a/shot b");
    let shot = File::open(farm.here.join("a/shot")).unwrap();
    let has = |name: &str| statat(&shot, name, AtFlags::empty()).is_ok();
    for (number, [from, to]) in [["a", "b"], ["b", "a"]].into_iter().enumerate() {
        fs::rename(farm.there.join(from).join("shot"), farm.there.join(to).join("shot")).unwrap();
        let (name, links) = (number.to_string(), fstat(&shot).unwrap().st_nlink);
        assert!(!has(&name));
        fs::create_dir(farm.here.join(to).join("shot").join(&name)).unwrap();
        assert!(has(&name) && fstat(&shot).unwrap().st_nlink == links + 1);
    }
}

#[test]
fn a_working_directory_can_reach_its_old_parent_after_another_mount_has_put_that_inside_it() {
    let said = Farm::start().bash(
        "mkdir -p outer/inner; touch outer/f; cd outer/inner
         mv $THERE/outer/inner $THERE; mv $THERE/outer $THERE/inner; echo outer/*",
    );
    assert_eq!(said, "outer/f\n");
}

/// A lookup holds the lock, waiting for a frozen writer of its file. The lease is long, so that a
/// wait for it cannot be taken for a busy machine.
#[test]
fn a_change_does_not_wait_for_a_mount_whose_directory_is_locked_nor_detach_what_is_mounted_there() {
    const LEASE: Duration = Duration::from_secs(60);
    let cluster = Cluster::builder().mounts(3).time_limit(TIME_LIMIT).leases(LEASE, LEASE * 2);
    let farm = Farm::on(cluster.start());
    farm.bash("mkdir locked logs scratch; touch logs/log; ln logs/log locked/log");
    let script = format!(
        "cd $THERE; mount -t tmpfs none scratch; touch scratch/kept
         coproc {{ exec 3>> {third}/work/logs/log; echo line >&3; echo; read; }}; read <&$COPROC
         kill -STOP {writer}; trap 'kill -CONT {writer}' EXIT
         test ! -e locked/new; stat locked/log > /dev/null &
         sleep 1; test ! -e locked/new; mkdir $HERE/locked/new
         kill -CONT {writer}; ls -d locked/new scratch/*",
        third = farm.cluster.mount(2).display(),
        writer = farm.cluster.pid("mount-2")
    );
    fs::write(farm.cluster.dir().join("inside"), script).unwrap();
    let began = Instant::now();
    // In a mount namespace of its own, as in a container.
    let said = farm.bash("unshare --mount --propagation slave bash -euo pipefail $LOCAL/inside");
    assert_eq!(said, "locked/new\nscratch/kept\n");
    assert!(began.elapsed() < LEASE / 4, "it took {:?}", began.elapsed());
}

#[test]
fn links_special_files_and_inode_numbers_outlast_a_takeover() {
    let farm = two_shards();
    let list = |mount| farm.bash(&format!("cd {mount}; stat -c '%n %i %h %F %t:%T %Y' a/* b/*"));
    farm.bash(
        "echo one > a/f; ln $THERE/a/f $THERE/b/g; echo two >> b/g; ln a/f a/h; rm a/f
               mkfifo a/fifo; mknod b/null c 1 3; ln -s ../a/h b/symlink
               python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind(\"a/socket\")'",
    );
    let before = list("$HERE");
    assert!(before.contains(" 2 regular file") && before.contains("character special file 1:3"));
    assert!(before.contains("1 socket") && before.contains("1 fifo"));

    farm.cluster.kill("server-1");
    assert_eq!(list("$THERE"), before);
    assert_eq!(farm.bash("cat $THERE/b/symlink; test a/h -ef b/g"), "one\ntwo\n");
}

#[test]
fn permissions_and_acls_set_on_one_mount_bind_the_other_at_once() {
    let farm = Farm::start();
    let said = farm.bash(
        "as() { setpriv --reuid 1001 --regid 1001 --groups 50 \"$@\" 2>/dev/null || echo refused; }
         echo secret > f; chmod 600 f;  as cat $THERE/f
         setfacl -m u:1001:r f;         as cat $THERE/f
         chmod g-r f;                   as cat $THERE/f
         setfacl -b f; chgrp 50 f; chmod 640 f; as cat $THERE/f
         mkdir shared; chgrp 60 shared; chmod 2755 shared; setfacl -m u:1001:rwx,d:u:1002:rwx shared
         as mkdir $THERE/shared/sub; as touch $THERE/shared/sub/new
         stat -c '%a %u %g' shared/sub shared/sub/new; getfacl -cnE shared/sub/new | grep 1002
         echo x > tool; chmod 6777 tool; as sh -c \"echo y >> $THERE/tool\"; stat -c %a tool $THERE/tool",
    );
    let expected = "refused secret refused secret 2775 1001 60 664 1001 60 user:1002:rwx 777 777";
    assert_eq!(said.split_whitespace().collect::<Vec<_>>().join(" "), expected);

    let before = farm.bash("getfacl -Rn .");
    farm.move_and_kill_the_owner();
    assert_eq!(farm.bash("cd $THERE; getfacl -Rn ."), before);
}

#[test]
fn a_write_costs_a_program_the_capabilities_that_it_had_and_not_those_given_later() {
    let said = Farm::start().bash(
        "give() { setfattr -n security.capability -v 0x0100000280000000000000000000000000000000 $1; }
         count() { getfattr -m capability $1 | grep -c security || true; }
         echo x > tool; give tool; exec 3>> tool
         echo y >&3; count tool; count $THERE/tool
         echo z >&3; give $THERE/tool; sync tool; count tool",
    );
    assert_eq!(said, "0\n0\n1\n");
}

#[test]
fn extended_attributes_outlast_a_move_and_a_takeover() {
    let farm = Farm::start();
    farm.bash(
        "touch f; setfattr -n user.shot -v 010 f; setfattr -n user.gone -v x $THERE/f
               setfattr -x user.gone f",
    );
    farm.move_and_kill_the_owner();
    assert_eq!(farm.bash("cd $THERE; getfattr -d f"), "# file: f\nuser.shot=\"010\"\n\n");
}

#[test]
fn a_label_is_kept_but_its_absence_tells_ls_to_stop_asking() {
    let farm = Farm::start();
    farm.bash("touch plain labelled; setfattr -n security.selinux -v label labelled");
    let label = |name| rustix::fs::getxattr(farm.there.join(name), "security.selinux", &mut [0; 8]);
    assert_eq!(["labelled", "plain"].map(label), [Ok(5), Err(rustix::io::Errno::OPNOTSUPP)]);
}

/// The kernel is kept from hearing the file's link count meanwhile, and must still hear its size.
#[test]
fn a_seek_finds_the_new_end_of_a_file_while_its_other_names_are_removed() {
    let farm = Farm::start();
    farm.bash("touch f; mkdir 1 2");
    let (file, over) = (farm.here.join("f"), AtomicBool::new(false));
    let (ours, theirs) = (File::open(&file).unwrap(), crate::read_write(&farm.there.join("f")));
    in_parallel(3, |role| {
        let link = farm.here.join(format!("{role}/link"));
        while role > 0 && !over.load(SeqCst) {
            fs::hard_link(&file, &link).and_then(|()| fs::remove_file(&link)).unwrap();
        }
        if role == 0 {
            let seek = |size| {
                let end = rustix::fs::ftruncate(&theirs, size)
                    .and_then(|()| rustix::fs::seek(&ours, rustix::fs::SeekFrom::End(0)));
                (end, Ok(size))
            };
            let sizes = (1..300).map(|round| round * 7919 % 20_000);
            let wrong = sizes.map(seek).find(|(end, size)| end != size);
            over.store(true, SeqCst);
            assert_eq!(wrong, None);
        }
    });
}

/// The kernel subtracts a link for each removal, from whatever count it has heard by then.
#[test]
fn a_file_can_be_linked_while_others_look_at_it_and_its_other_names_are_removed_or_replaced() {
    let farm = Farm::start();
    farm.bash("mkdir kept links; touch kept/f");
    let [file, link, other] = ["kept/f", "links/l", "links/other"].map(|it| farm.here.join(it));
    let (open, over) = (File::create(&file).unwrap(), AtomicBool::new(false));
    in_parallel(5, |role| {
        while role > 0 && !over.load(SeqCst) {
            match role {
                1 => drop(open.metadata().unwrap()),
                2 => drop(fs::metadata(&file).unwrap()),
                // The kernel keeps no attributes of a file that is being written.
                3 => _ = rustix::io::pwrite(&open, b"x", 0).unwrap(),
                _ => fs::read_dir(farm.here.join("kept")).unwrap().for_each(drop),
            }
        }
        let round = |round: usize| {
            fs::hard_link(&file, &link)?;
            if round.is_multiple_of(2) {
                File::create(&other)?;
                fs::rename(&other, &link)?;
            }
            fs::remove_file(&link)
        };
        if role == 0 {
            let outcome = (0..size(400)).try_for_each(round);
            over.store(true, SeqCst);
            outcome.unwrap();
        }
    });
}
