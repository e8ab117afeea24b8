//! Mounts in pid namespaces of their own, from which they can see none of their callers.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use crate::{Cluster, eventually};

impl Cluster {
    /// Stops each mount that `baton up` has just started, and starts it again in the same way, as
    /// the first process of a new pid namespace.
    pub(crate) fn move_mounts_into_pid_namespaces(&self) {
        let ours = fs::read_link("/proc/self/ns/pid").unwrap();
        let mounts = (0..).map(|number| (number, format!("mount-{number}")));
        for (number, mount) in mounts.take_while(|(_, mount)| self.pid_file(mount).exists()) {
            let entry = |name| format!("/proc/{}/{name}", self.pid(&mount));
            if fs::read_link(entry("ns/pid")).unwrap() != ours {
                continue;
            }
            let [arguments, environment] =
                ["cmdline", "environ"].map(|name| fs::read(entry(name)).unwrap());
            let mut command = Command::new("unshare");
            command.args(["--pid", "--fork", "env"]);
            command.args(words(&environment)).args(words(&arguments));
            self.terminate(&mount);

            self.spawn(&mount, command);
            let mut child = Vec::new();
            eventually("unshare has a child", || {
                let parent = self.pid(&mount).to_string();
                child = Command::new("pgrep").args(["-P", &parent]).output().unwrap().stdout;
                !child.is_empty()
            });
            fs::write(self.pid_file(&mount), child).unwrap();
            let point = format!(" {} ", self.mount(number).display());
            eventually(&format!("{mount} is mounted"), || {
                fs::read_to_string("/proc/self/mountinfo").unwrap().contains(&point)
            });
        }
    }
}

fn words(list: &[u8]) -> impl Iterator<Item = &OsStr> {
    list.split(|&byte| byte == 0).filter(|word| !word.is_empty()).map(OsStr::from_bytes)
}
