//! The library's calls by path refuse what a mount refuses, and make what a mount makes.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;

use baton_client::{Access, RenameMode};
use baton_protocol::{AttrChange, Id, Kind, Name, NewInode};
use baton_testing::{Clients, Cluster};
use libc::{EBADF, EISDIR, ENOENT, ENOTDIR};

fn errno<T>(outcome: baton_client::Result<T>) -> i32 {
    outcome.err().map_or(0, |error| error.errno())
}

#[test]
fn calls_that_posix_refuses_destroy_nothing() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let (clients, root) = (Clients::of(&cluster), cluster.mount(0));
    ["file", "other"].iter().for_each(|name| fs::write(root.join(name), name).unwrap());
    fs::create_dir(root.join("dir")).unwrap();
    symlink("dir", root.join("to-dir")).unwrap();
    symlink("file/", root.join("to-slash")).unwrap();
    let client = clients.client();
    let paths = client.paths();
    clients.run(async {
        let emptying = AttrChange { size: Some(0), ..AttrChange::default() };
        assert_eq!(errno(paths.open("file", Access::Read).await?.setattr(emptying).await), EBADF);
        assert_eq!(errno(paths.unlink("file/").await), ENOTDIR);
        assert_eq!(errno(paths.remove_all("file/").await), ENOTDIR);
        assert_eq!(errno(paths.remove_all("to-dir/").await), ENOTDIR);
        assert_eq!(errno(paths.truncate("file/", 0).await), ENOTDIR);
        assert_eq!(errno(paths.truncate("to-slash", 0).await), ENOTDIR);
        assert_eq!(errno(paths.create("file/").await), EISDIR);
        assert_eq!(errno(paths.create_new("new/").await), EISDIR);
        assert_eq!(errno(paths.hard_link("file", "new/").await), ENOENT);
        assert_eq!(errno(paths.rename("other", "file/").await), ENOTDIR);
        assert_eq!(errno(paths.rename("other/", "file").await), ENOTDIR);
        assert_eq!(errno(paths.rename_with("dir", "file/", RenameMode::Exchange).await), ENOTDIR);

        assert_eq!(errno(paths.symlink("", "empty").await), ENOENT);
        let empty = NewInode { kind: Kind::Symlink, ..NewInode::default() };
        client.create(Id::ROOT, &Name::new(b"empty")?, empty).await?;
        assert_eq!(errno(paths.unlink("empty/file").await), ENOENT);

        assert_eq!(paths.lstat("to-dir/").await?.kind, Kind::Directory);
        paths.mkdir("to-dir/made/").await?;
        paths.rename("dir/made/", "moved/").await?;
        paths.rmdir("moved/").await
    });
    for name in ["file", "other"] {
        assert_eq!(fs::read_to_string(root.join(name)).unwrap(), name);
    }
}

#[test]
fn new_inodes_inherit_the_default_acl_and_the_group_of_a_setgid_directory() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let (clients, show) = (Clients::of(&cluster), cluster.mount(0).join("show"));
    fs::create_dir(&show).unwrap();
    chown(&show, None, Some(500)).unwrap();
    fs::set_permissions(&show, fs::Permissions::from_mode(0o2775)).unwrap();
    let acl = Command::new("setfacl").args(["-dm", "u::rwx,g::rwx,o::-"]).arg(&show).status();
    assert!(acl.unwrap().success());
    let paths = clients.client().paths();
    clients.run(async {
        paths.mkdir("show/shot").await?;
        paths.create("show/shot/frame").await?;
        paths.create_new("show/script").await?;
        paths.symlink("script", "show/link").await
    });
    let modes = [("shot", 0o2770), ("shot/frame", 0o660), ("script", 0o660), ("link", 0o777)];
    for (name, mode) in modes {
        let made = fs::symlink_metadata(show.join(name)).unwrap();
        assert_eq!((made.mode() & 0o7777, made.gid()), (mode, 500), "{name}");
    }
}

/// Linux judges `fchmod` by the owner that it remembers.
#[test]
fn a_new_owner_can_use_a_descriptor_that_a_mount_had_open() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let clients = Clients::of(&cluster);
    let client = clients.client();
    for number in 0..30 {
        let (name, path) = (number.to_string(), cluster.mount(0).join(number.to_string()));
        fs::write(&path, "frame").and_then(|()| chown(&path, Some(1000), Some(1000))).unwrap();
        let file = fs::File::open(path).unwrap();
        assert_eq!(file.metadata().unwrap().uid(), 1000);
        let change = AttrChange { uid: Some(1001), ..AttrChange::default() };
        clients.run(client.paths().setattr(name, change));
        let as_the_new_owner = move || {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(1001)).unwrap();
            file.set_permissions(fs::Permissions::from_mode(0o600))
        };
        std::thread::spawn(as_the_new_owner).join().unwrap().unwrap();
    }
}
