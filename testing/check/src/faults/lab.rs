//! A private machine room: namespaces of our own, a switch, and a network namespace for each node.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

/// The switch's own address, where the store's daemons listen.
pub const HUB: &str = "10.0.0.1";

/// Far beyond any bound. It only keeps a cluster that hangs from hanging the check.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn wait_for(what: &str, mut ready: impl FnMut() -> bool) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !ready() {
        ensure!(Instant::now() < deadline, "waited {PATIENCE:?} in vain for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// Runs a command to its end, and gives its output.
pub fn output(command: &mut Command) -> Result<String> {
    let ran =
        command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let text = String::from_utf8_lossy(&ran.stdout).into_owned();
    ensure!(
        ran.status.success(),
        "{command:?}: {}\n{text}{}",
        ran.status,
        String::from_utf8_lossy(&ran.stderr)
    );
    Ok(text)
}

pub fn shell(script: &str) -> Result<String> {
    output(Command::new("sh").args(["-ec", script]))
}

/// Starts this program again as process 1 of new namespaces. However it ends, the kernel then ends
/// every process, mount and network that it made, and nothing else on the machine sees them.
pub fn enter() -> Result<()> {
    if !rustix::process::getpid().is_init() {
        let error = Command::new("unshare")
            .args(["--mount", "--net", "--pid", "--mount-proc", "--kill-child"])
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .exec();
        return Err(error).context("cannot run unshare");
    }
    // Our copies of other people's mounts would keep their daemons and devices busy.
    shell(&format!(
        "awk '$1 ~ /^.dev.loop/ && $2 ~ /^.tmp/ || $3 ~ /^fuse(blk)?(.baton.*)?$/ {{ print $2 }}' /proc/mounts |
           xargs -rn1 umount --lazy --no-canonicalize --internal-only || true
         mkdir -p /run/netns
         mount -t tmpfs none /run/netns
         ip link set lo up
         ip link add name switch type bridge
         ip address add {HUB}/24 dev switch
         ip link set switch up"
    ))?;
    Ok(())
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub name: String,
    pub address: String,
}

impl Host {
    pub fn plug_in(name: String, port: usize) -> Result<Host> {
        let address = format!("10.0.0.{port}");
        shell(&format!(
            "[ -e /run/netns/{name} ] && exit
             ip netns add {name}
             ip link add name port{port} type veth peer name eth0 netns {name}
             ip link set port{port} master switch up
             ip -n {name} address add {address}/24 dev eth0
             ip -n {name} link set eth0 up
             ip -n {name} link set lo up"
        ))?;
        Ok(Host { name, address })
    }

    pub fn names<'a>(hosts: &[&'a Host]) -> Vec<&'a str> {
        hosts.iter().map(|host| host.name.as_str()).collect()
    }

    pub fn hub() -> Host {
        Host { name: "store".into(), address: HUB.into() }
    }

    /// A command that runs whatever follows on this host.
    pub fn command(&self) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", self.name));
        command
    }
}

/// Drops what is sent along each (from, to), without telling the sender, until `mend`.
pub struct Partition(String);

impl Partition {
    pub fn new(name: String, cuts: &[(&Host, &Host)]) -> Result<Partition> {
        let rule = |(from, to): &(&Host, &Host)| {
            format!("ip saddr {} ip daddr {} drop\n", from.address, to.address)
        };
        Partition::of_rules(name, &cuts.iter().map(rule).collect::<String>())
    }

    /// Drops a share of all packets but the store's.
    pub fn lossy(name: String, percent: u8) -> Result<Partition> {
        let rule =
            format!("ip saddr != {HUB} ip daddr != {HUB} numgen random mod 100 < {percent} drop\n");
        Partition::of_rules(name, &rule)
    }

    fn of_rules(name: String, rules: &str) -> Result<Partition> {
        let chain =
            |hook| format!("chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n");
        let table = format!("table bridge {name} {{\n{}{}}}", chain("prerouting"), chain("output"));
        output(Command::new("nft").arg(table))?;
        Ok(Partition(name))
    }

    pub fn mend(self) -> Result<()> {
        shell(&format!("nft delete table bridge {}", self.0)).map(drop)
    }
}
