//! A private machine room: namespaces of our own, a switch, and a network namespace for each node.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getpid, set_child_subreaper};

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

/// A shell function that runs a command for each other process of the lab, with its number in `$pid`.
/// They are those that share the UTS namespace, which [`enter`] makes only to mark them.
pub const FOR_EACH_PROCESS: &str = r#"for_each_process() {
    for dir in /proc/[0-9]*; do
        pid=${dir#/proc/}
        if [ $pid != $$ ] && [ $dir/ns/uts -ef /proc/$$/ns/uts ]; then eval "$1" || true; fi
    done
}"#;

/// Once its input has closed, it ends what is left. A mount that is killed together with its watchdog
/// can hang its callers, so those under `$1` are unmounted by force. libfaketime leaves two files
/// behind for each process that is killed.
const SWEEP: &str = r#"read _
for _ in 1 2 3; do for_each_process 'kill -KILL $pid'; sleep 0.3; done
awk -v dir="$1/" '$3 ~ /^fuse/ && index($2, dir) == 1 { print $2 }' /proc/mounts | xargs -rn1 umount -cifl
for file in /dev/shm/faketime_shm_* /dev/shm/sem.faketime_sem_*; do
    [ -e /proc/${file##*_} ] || echo $file
done | xargs rm -f"#;

/// Moves this process, which must have one thread, into new namespaces. However it ends, every process,
/// mount and network that it made then ends too, and nothing else on the machine sees the last two.
///
/// A pid namespace would end the processes for us, but a mount in one cannot have long names. So a
/// janitor does. The mounts are to be under `dir`.
pub fn enter(dir: &Path) -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWUTS)
        .context("cannot make namespaces, which takes root")?;
    set_child_subreaper(Some(getpid()))?;
    let mut janitor = Command::new("sh");
    janitor.args(["-c", &format!("{FOR_EACH_PROCESS}\n{SWEEP}"), "janitor"]);
    janitor.arg(std::path::absolute(dir)?).process_group(0);
    std::mem::forget(
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?,
    );
    shell("mount --make-rprivate /")?;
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
