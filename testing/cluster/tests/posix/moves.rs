//! Directories that another mount moves while they are in use here.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use baton_testing::{Cluster, eventually};
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags, renameat_with, statat};

use crate::{Farm, TIME_LIMIT, in_parallel};

/// The mount hears nothing of such a descriptor.
fn point_at(dir: &Path) -> OwnedFd {
    rustix::fs::open(dir, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
}

#[track_caller]
fn assert_leads(from: impl AsFd, path: &str, to: &Path) {
    let found = statat(from, path, AtFlags::empty()).unwrap().st_ino;
    assert_eq!(found, rustix::fs::stat(to).unwrap().st_ino, "{path} is not {}", to.display());
}

/// A process that does nothing in its working directory.
struct Idler(Child);

impl Idler {
    fn start(dir: &Path) -> Idler {
        Idler(Command::new("cat").stdin(Stdio::piped()).current_dir(dir).spawn().unwrap())
    }

    fn is_in(&self, dir: &Path) -> bool {
        fs::read_link(format!("/proc/{}/cwd", self.0.id())).unwrap() == dir
    }
}

impl Drop for Idler {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn dot_dot_follows_each_move(farm: Farm) {
    let (here, there) = (&farm.here, &farm.there);
    let mv = |from: &str, to: &str| fs::rename(there.join(from), there.join(to)).unwrap();
    farm.bash("mkdir -p a/shot/take b/other c");
    farm.cluster.move_to("/work/a", "server-1");
    farm.cluster.move_to("/work/b", "server-2");
    let [take, other] = ["a/shot/take", "b/other"].map(|dir| point_at(&here.join(dir)));

    mv("a/shot", "b/shot");
    assert_leads(&take, "../..", &there.join("b"));

    // The kernel has never heard of the new parent, or of the new name.
    fs::create_dir_all(there.join("c/new/newer")).unwrap();
    mv("b/shot/take", "c/new/newer/final");
    assert_leads(&take, "..", &there.join("c/new/newer"));

    let [one, two] = ["c/new/newer/final", "b/other"].map(|dir| there.join(dir));
    renameat_with(CWD, one, CWD, two, RenameFlags::EXCHANGE).unwrap();
    assert_leads(&take, "..", &there.join("b"));
    assert_leads(&other, "..", &there.join("c/new/newer"));

    // It goes below what was below it.
    let newer = point_at(&here.join("c/new/newer"));
    mv("c/new/newer/final", "final");
    mv("c/new/newer", "final/newer");
    assert_leads(&newer, "..", &there.join("final"));
    assert_leads(&newer, "../..", there);

    // The old parent is removed.
    mv("b/other", "a/take");
    farm.bash("rm -r $THERE/b");
    assert_leads(&take, "..", &there.join("a"));
    assert_eq!(farm.bash("find $THERE -name '.baton*'"), "");
}

#[test]
fn dot_dot_leads_to_the_new_parent_as_soon_as_the_move_has_returned() {
    dot_dot_follows_each_move(Farm::start());
}

/// A lookup moves a directory only if it finds both the old parent and the lock of renames free.
#[test]
fn so_it_does_while_the_locks_that_a_move_needs_are_never_free() {
    let farm = Farm::start();
    let (here, there) = (&farm.here, &farm.there);
    farm.bash("mkdir -p a/take b; touch a/ball{1,2,3,4}");
    let (take, over) = (point_at(&here.join("a/take")), AtomicBool::new(false));
    let mut parents = Vec::new();
    let found = std::sync::Mutex::new(&mut parents);
    in_parallel(5, |role| {
        if role == 0 {
            for [from, to] in [["a", "b"], ["b", "a"]].repeat(3) {
                let moved = fs::rename(there.join(from).join("take"), there.join(to).join("take"));
                let parent = statat(&take, "..", AtFlags::empty()).map(|it| it.st_ino);
                found.lock().unwrap().push((moved, parent, to));
            }
            return over.store(true, SeqCst);
        }
        let [a, b] = ["a", "b"].map(|dir| here.join(dir).join(format!("ball{role}")));
        while !over.load(SeqCst) {
            fs::rename(&a, &b).and_then(|()| fs::rename(&b, &a)).unwrap();
        }
    });
    for (moved, parent, to) in parents {
        moved.unwrap();
        assert_eq!(parent, Ok(rustix::fs::stat(there.join(to)).unwrap().st_ino));
    }
}

#[test]
fn an_idle_working_directory_and_an_open_one_get_their_new_paths() {
    let farm = Farm::start();
    let (here, there) = (&farm.here, &farm.there);
    let mv = |from: &str, to: &str| fs::rename(there.join(from), there.join(to)).unwrap();
    farm.bash("mkdir -p a/shot/take b/open c");
    let (idler, open) = (Idler::start(&here.join("a/shot/take")), File::open(here.join("b/open")));
    let link = format!("/proc/self/fd/{}", rustix::fd::AsRawFd::as_raw_fd(open.as_ref().unwrap()));
    for (from, to, now) in [
        ("a/shot/take", "a/shot/final", "a/shot/final"),
        ("a/shot", "c/scene", "c/scene/final"),
        ("c", "d", "d/scene/final"),
    ] {
        mv(from, to);
        eventually("the working directory has its new path", || idler.is_in(&here.join(now)));
    }
    let [one, two] = ["d/scene/final", "b/open"].map(|dir| there.join(dir));
    renameat_with(CWD, one, CWD, two, RenameFlags::EXCHANGE).unwrap();
    eventually("both have their new paths", || {
        idler.is_in(&here.join("b/open"))
            && fs::read_link(&link).unwrap() == here.join("d/scene/final")
    });
}

#[test]
fn a_working_directory_takes_along_what_is_mounted_below_it() {
    let farm = Farm::start();
    let (here, there) = (&farm.here, &farm.there);
    farm.bash(
        "mkdir -p a/shot/scratch b; mount -t tmpfs none a/shot/scratch; touch a/shot/scratch/f",
    );
    let (idler, shot) = (Idler::start(&here.join("a/shot")), point_at(&here.join("a/shot")));
    fs::rename(there.join("a/shot"), there.join("b/final")).unwrap();
    eventually("the working directory has its new path", || idler.is_in(&here.join("b/final")));
    let found = statat(&shot, "scratch/f", AtFlags::empty());
    farm.bash("umount b/final/scratch || true");
    baton_known_bugs::allow_failure("L7830", "NotFound", || {
        found.unwrap();
    });
}

#[test]
fn a_move_is_followed_by_a_mount_that_slept_through_it_and_expired() {
    let cluster = Cluster::builder().option("--write-lease", "6s").time_limit(TIME_LIMIT);
    let farm = Farm::on(cluster.start());
    let (here, there) = (&farm.here, &farm.there);
    farm.bash("mkdir -p a/take a/idle b; touch lock");
    let (take, idler) = (point_at(&here.join("a/take")), Idler::start(&here.join("a/idle")));
    let [ours, theirs] = [here, there].map(|it| File::open(it.join("lock")).unwrap());
    ours.lock().unwrap();
    farm.cluster.pause("mount-0");
    for dir in ["take", "idle"] {
        fs::rename(there.join("a").join(dir), there.join("b").join(dir)).unwrap();
    }
    theirs.lock().unwrap();
    let look = || statat(&take, "..", AtFlags::empty());
    let found = std::thread::scope(|scope| {
        let waiting = scope.spawn(look);
        std::thread::sleep(Duration::from_millis(100));
        farm.cluster.resume("mount-0");
        waiting.join().unwrap()
    });
    assert_eq!(found.unwrap().st_ino, rustix::fs::stat(there.join("b")).unwrap().st_ino);
    eventually("the working directory has its new path", || idler.is_in(&here.join("b/idle")));
}

/// Linux asks nothing before it answers `getcwd`.
#[test]
fn the_path_of_a_working_directory_is_new_as_soon_as_the_move_has_returned() {
    let farm = Farm::start();
    farm.bash("mkdir -p a/take b");
    let idler = Idler::start(&farm.here.join("a/take"));
    fs::rename(farm.there.join("a/take"), farm.there.join("b/take")).unwrap();
    assert!(idler.is_in(&farm.here.join("b/take")), "its path is old");
}

#[test]
fn a_move_by_the_library_returns_only_once_a_working_directory_has_its_new_path() {
    let farm = Farm::start();
    farm.bash("mkdir -p 0/take {1..10}");
    let idler = Idler::start(&farm.here.join("0/take"));
    let clients = baton_testing::Clients::of(&farm.cluster);
    let paths = clients.client().paths();
    for n in 1..=10 {
        clients.run(paths.rename(format!("work/{}/take", n - 1), format!("work/{n}/take")));
        assert!(idler.is_in(&farm.here.join(format!("{n}/take"))), "its path is old");
    }
}
