//! A cluster on one machine, and the directory that holds it.

mod keepers;
mod process;

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
pub use process::Process;
use serde::{Deserialize, Serialize};

const SETTINGS: &str = "cluster.json";
/// The names of the credentials of a cluster with TLS.
pub const ADMIN: &str = "admin";
pub const MOUNTS: &str = "mounts";

pub struct Local {
    pub dir: PathBuf,
    pub settings: Settings,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    /// `None` for the one in the directory itself, so that the directory can be moved.
    pub store: Option<String>,
    /// Where the directory was when this was written.
    #[serde(default)]
    pub dir: PathBuf,
    pub ceph_conf: Option<PathBuf>,
    /// The address of each.
    pub servers: Vec<String>,
    #[serde(default)]
    pub gateways: Vec<String>,
    #[serde(default)]
    pub keepers: Vec<String>,
    /// So many of them have been put on the roster.
    #[serde(default)]
    pub keepers_added: usize,
    pub mounts: usize,
    pub cache: Option<String>,
    #[serde(default)]
    pub tls: bool,
    /// Its servers have noted how far the logs have come. Until then, they start on the operator's word.
    #[serde(default)]
    pub has_notes: bool,
    /// As in fstab.
    pub mount_options: Option<String>,
}

impl Local {
    pub fn open(dir: &Path) -> anyhow::Result<Local> {
        let shown = dir.display();
        let advice = || format!("{shown} holds no cluster; make one with `baton up {shown}`");
        Local::find(dir)?.with_context(advice)
    }

    pub fn find(dir: &Path) -> anyhow::Result<Option<Local>> {
        let path = dir.join(SETTINGS);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let settings = serde_json::from_slice(&text)
            .with_context(|| format!("{} is damaged; mend it, or remove it", path.display()))?;
        Ok(Some(Local { dir: dir.canonicalize()?, settings }))
    }

    /// Keeps two commands from starting or stopping the same processes at once. No other user can open it.
    pub fn lock(dir: &Path) -> anyhow::Result<File> {
        let path = dir.join("lock");
        let file = File::options().append(true).create(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        file.lock()?;
        Ok(file)
    }

    /// librados reads its settings from the environment, so this runs the command anew if that lacks the cluster's.
    pub fn with_its_ceph_conf(&self, lock: File) -> std::io::Result<File> {
        let (Some(conf), None) = (&self.settings.ceph_conf, std::env::var_os("CEPH_CONF")) else {
            return Ok(lock);
        };
        drop(lock);
        let mut again = std::process::Command::new(std::env::current_exe()?);
        Err(again.args(std::env::args_os().skip(1)).env("CEPH_CONF", conf).exec())
    }

    pub fn save(&self) -> anyhow::Result<()> {
        let draft = self.dir.join(SETTINGS).with_extension("new");
        fs::write(&draft, serde_json::to_string_pretty(&self.settings)? + "\n")?;
        File::open(&draft)?.sync_all()?;
        Ok(fs::rename(draft, self.dir.join(SETTINGS))?)
    }

    pub fn store(&self) -> String {
        let own = || self.dir.join("store").to_string_lossy().into_owned();
        self.settings.store.clone().unwrap_or_else(own)
    }

    /// The directory of which this is a copy, if that still names or links to the same store.
    pub fn original(&self) -> Option<Local> {
        let inode = |dir: &Path| fs::metadata(dir).ok().map(|it| (it.dev(), it.ino()));
        let other = Some(&self.settings.dir).filter(|it| it.is_absolute())?;
        let other = Local::find(other).ok()??;
        let place = |it: &Local| fs::canonicalize(it.store()).unwrap_or_else(|_| it.store().into());
        (inode(&other.dir) != inode(&self.dir) && place(&other) == place(self)).then_some(other)
    }

    /// `None` without TLS.
    pub fn credential(&self, name: &str) -> Option<PathBuf> {
        self.settings.tls.then(|| self.dir.join(format!("credentials/{name}.pem")))
    }

    pub fn mountpoint(&self, number: usize) -> PathBuf {
        self.dir.join("mnt").join(number.to_string())
    }

    pub fn servers(&self) -> Vec<Process> {
        let server = |(number, address): (usize, &String)| {
            let name = format!("server-{number}");
            let mut arguments = vec!["server".into(), self.store(), "--name".into(), name.clone()];
            arguments.extend(["--listen".into(), address.clone()]);
            arguments.extend((!self.settings.has_notes).then(|| "--trust-store".into()));
            arguments.extend(self.settings.cache.iter().map(|size| format!("--cache={size}")));
            arguments.extend(self.settings.tls.then(|| "--tls=on".into()));
            Process::new(self, name, arguments, address.clone())
        };
        self.settings.servers.iter().enumerate().map(server).collect()
    }

    pub fn gateways(&self) -> Vec<Process> {
        let gateway = |(number, address): (usize, &String)| {
            let name = format!("gateway-{number}");
            let mut arguments = vec!["gateway".into(), self.store(), "--name".into(), name.clone()];
            arguments.extend(["--listen".into(), address.clone()]);
            arguments.extend(self.settings.tls.then(|| "--tls=on".into()));
            Process::new(self, name, arguments, address.clone())
        };
        self.settings.gateways.iter().enumerate().map(gateway).collect()
    }

    pub fn mounts(&self) -> Vec<Process> {
        let mount = |number| {
            let name = format!("mount-{number}");
            let at = self.mountpoint(number).to_string_lossy().into_owned();
            let servers = self.settings.servers.join(",");
            let mut arguments =
                vec!["mount".into(), servers, at.clone(), "--name".into(), name.clone()];
            // Each plays a machine. The first plays this one, along with any mount that is made by hand.
            if number > 0 {
                arguments.extend(["--machine".into(), name.clone()]);
            }
            arguments.extend(self.settings.mount_options.iter().map(|list| format!("-o{list}")));
            let mut process = Process::new(self, name, arguments, at);
            process.mountpoint = Some(self.mountpoint(number));
            process
        };
        (0..self.settings.mounts).map(mount).collect()
    }

    /// Reads the kernel's table, because touching a dead or frozen mount fails or hangs.
    pub fn is_mounted(&self, number: usize) -> bool {
        let at = self.mountpoint(number);
        baton_fuse::MountRow::all().is_ok_and(|rows| rows.iter().any(|it| it.point == at))
    }

    /// Ends the connection of a mount that has died with its watchdog. It stays in its place.
    pub fn abort(&self, number: usize) -> anyhow::Result<()> {
        use rustix::fs::{Mode, OFlags, open};
        let at = self.mountpoint(number);
        // A forced unmount aborts first, and then finds the mount busy.
        let _busy = open(&at, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        _ = rustix::mount::unmount(&at, rustix::mount::UnmountFlags::FORCE);
        Ok(())
    }

    /// Clears what a mount's process left behind when it died.
    pub fn detach(&self, number: usize) -> anyhow::Result<()> {
        let at = self.mountpoint(number);
        while self.is_mounted(number) {
            self.abort(number)?;
            baton_fuse::unmount(&at)
                .with_context(|| format!("cannot unmount {}; try again as root", at.display()))?;
        }
        Ok(())
    }

    /// Below the ports that the kernel hands to outgoing connections, so that it is still free
    /// when a stopped server comes back.
    pub fn free_address(&self) -> anyhow::Result<String> {
        for _ in 0..1000 {
            let address = format!("127.0.0.1:{}", fastrand::u16(10_000..32_000));
            // Its server listens only later, so another `up` must be kept from choosing it too.
            let claim = SocketAddr::from_abstract_name(format!("baton up {address}"))?;
            if !self.settings.servers.contains(&address)
                && !self.settings.gateways.contains(&address)
                && !self.settings.keepers.contains(&address)
                && let Ok(claim) = UnixDatagram::bind_addr(&claim)
                && TcpListener::bind(&address).is_ok()
            {
                std::mem::forget(claim);
                return Ok(address);
            }
        }
        bail!("cannot listen on 127.0.0.1; is the loopback interface up?")
    }
}
