//! `baton mount --replace`: the conversation in which a mount's [holder](Holder) passes it to an [heir](Heir).
//!
//! 1. The holder sends its [`VERSION`] and a [`Greeting`], with the connection's descriptors.
//! 2. The heir checks that it would show the same, starts its side processes, and says that it is ready.
//! 3. The holder comes to rest, and sends its estate or the reason why it cannot.
//! 4. The heir takes over, tells its service manager, and hangs up. The holder then ends, and the heir says that it has mounted.
//!
//! The holder speaks first, since only the later release can know both versions.

use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_client::RealHost;
use baton_mount::{ConnectionEstate, Heir, Holder, Mount, Options};
use baton_net::Dialer;
use baton_net::clock::tick as now;
use baton_net::security::{Serials, SessionSecret};
use baton_protocol::{Id, Machine, SessionId, Tick, codec};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use tokio::net::UnixListener;

use super::background;
use super::footing::Footing;
use crate::mounts::{self, Notes};

/// Of all that is sent. `docs/format.md` says how it may change.
const VERSION: u32 = 1;
const DESCRIPTORS_MAX: usize = 16;
/// How long the holder waits for each of the heir's steps.
const HOLDERS_PATIENCE: Duration = Duration::from_secs(20);
/// The holder may be busy with another heir first.
const HEIRS_PATIENCE: Duration = Duration::from_secs(100);
const ENDING_TAKES: Duration = Duration::from_secs(10);
const STOPS: [i32; 3] = [SIGTERM, SIGINT, SIGUSR1];
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Greeting {
    identity: Identity,
    machine: Option<Machine>,
    credential: Option<Serials>,
    session: SessionSecret,
    connection: ConnectionEstate,
}

/// What no replacement can change.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    file_system: u64,
    top: Option<Id>,
    place: u64,
    pid_namespace: u64,
    /// Those that it was mounted with, whatever a remount has made of them.
    flags: [bool; 6],
}

/// In the place of the greeting or the estate, the holder may say why it cannot be replaced.
type Message<T> = Result<T, String>;

impl Identity {
    pub fn of(options: &Options) -> Result<Identity> {
        let it = &options.kernel;
        Ok(Identity {
            file_system: options.file_system,
            top: options.client.top.as_ref().map(|it| it.id),
            place: options.client.place,
            pid_namespace: fs::metadata("/proc/self/ns/pid")?.ino(),
            flags: [it.read_only, it.suid, it.dev, it.no_exec, it.no_symfollow, it.sync],
        })
    }

    fn check(&self, theirs: &Identity) -> Result<()> {
        let misfits = [
            (self.file_system != theirs.file_system, "shows another file system"),
            (self.top != theirs.top, "shows another volume"),
            (
                self.place != theirs.place,
                "was mounted at another path, or in another mount namespace",
            ),
            (self.pid_namespace != theirs.pid_namespace, "has another pid namespace"),
            (
                self.flags != theirs.flags,
                "was mounted with another choice of ro, suid, dev, noexec, nosymfollow and sync",
            ),
        ];
        misfits.iter().find(|it| it.0).map_or(Ok(()), |(_, why)| bail!("it {why}"))
    }
}

/// The message lies in a file in memory, so that the holder never waits for room in the socket.
fn send(stream: &UnixStream, message: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut file = baton_fuse::memory_file()?;
    file.write_all(message)?;
    let all = [&[file.as_fd()], descriptors].concat();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(
        control.push(SendAncillaryMessage::ScmRights(&all)),
        "there is room for all descriptors"
    );
    let version = VERSION.to_le_bytes();
    sendmsg(stream, &[IoSlice::new(&version)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn receive<T: serde::de::DeserializeOwned>(stream: &UnixStream) -> Result<(T, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let (mut control, mut version) = (RecvAncillaryBuffer::new(&mut space), [0; 4]);
    let read = || {
        recvmsg(stream, &mut [IoSliceMut::new(&mut version)], &mut control, RecvFlags::CMSG_CLOEXEC)
    };
    let received =
        rustix::io::retry_on_intr(read).context("it does not answer, or has just been replaced")?;
    ensure!(received.bytes == version.len(), "it has ended, or has just been replaced");
    ensure!(
        !received.flags.contains(ReturnFlags::CTRUNC),
        "this process may not open enough files"
    );
    let version = u32::from_le_bytes(version);
    ensure!(
        version == VERSION,
        "it hands over in version {version}, and this release knows only {VERSION}"
    );
    let rights = control.drain().filter_map(|it| match it {
        RecvAncillaryMessage::ScmRights(all) => Some(all),
        _ => None,
    });
    let mut descriptors = rights.flatten();
    let file = File::from(descriptors.next().context("its message is missing")?);
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    let message: Message<T> = codec::decode(&bytes).context("its message cannot be read")?;
    Ok((message.map_err(|why| anyhow!(why))?, descriptors.collect()))
}

/// Returns whether the other side has said something or has gone by then.
fn is_heard_within(other: &impl AsFd, time: Duration) -> bool {
    let until = now() + time;
    let wait =
        || poll(&mut [PollFd::new(other, PollFlags::IN)], (until - now()).try_into().ok().as_ref());
    rustix::io::retry_on_intr(wait) != Ok(0)
}

fn refusal(mount: &mounts::Mount) -> String {
    format!("the mount on {} cannot be replaced, and goes on as it is", mount.point().display())
}

pub fn check_that_it_can_be_replaced(mount: &mounts::Mount) -> Result<()> {
    let why = "it is of a release before 0.3.0, or has no notes in this /run/baton; `umount` it once no \
               program uses it, and mount again";
    mount.process().map(drop).context(why).with_context(|| refusal(mount))
}

/// Until an heir takes over, a signal to stop ends it at once. If that were put off, it would unmount.
pub struct Candidacy {
    lasts: Arc<AtomicBool>,
    files: Vec<PathBuf>,
}

impl Candidacy {
    /// The heir's options name these `files`.
    pub fn begin<'a>(
        running: &mounts::Mount,
        files: impl Iterator<Item = &'a Path>,
    ) -> Result<Candidacy> {
        let files = files.map(std::path::absolute).collect::<io::Result<_>>()?;
        let candidacy = Candidacy { lasts: Arc::new(AtomicBool::new(true)), files };
        for signal in STOPS {
            signal_hook::flag::register_conditional_default(signal, candidacy.lasts.clone())?;
        }
        candidacy
            .footing()?
            .check_that_it_is_off(running.device())
            .with_context(|| refusal(running))?;
        Ok(candidacy)
    }

    fn footing(&self) -> Result<Footing> {
        Footing::of(self.files.iter().map(PathBuf::as_path))
    }
}

/// Makes this process that of the `running` mount. This blocks.
pub fn take_over(
    (running, mountpoint): (&mounts::Mount, &Path),
    candidacy: Candidacy,
    host: Arc<RealHost>,
    identity: &Identity,
    options: &mut Options,
) -> Result<Mount> {
    let take_over = || {
        // The store's library has been loaded by now.
        let footing = candidacy.footing()?;
        footing.check_that_it_is_off(running.device())?;
        let mut stream = UnixStream::connect(running.socket()).context("it does not listen")?;
        stream.set_read_timeout(Some(HEIRS_PATIENCE))?;
        let (greeting, descriptors): (Greeting, _) = receive(&stream)?;
        identity.check(&greeting.identity)?;
        let holder = pidfd_open(socket_peercred(&stream)?.pid, PidfdFlags::empty())?;
        let has_its_credential = match (host.dialer().credential(), greeting.credential) {
            (Some(ours), Some(theirs)) => ours.follow(theirs),
            (ours, theirs) => ours.is_none() && theirs.is_none(),
        };
        ensure!(has_its_credential, "it has another credential, which this one does not renew");
        host.dialer().adopt_session(greeting.session);
        options.client.machine = greeting.machine;
        let heir = Heir::new(mountpoint, options.clone(), (greeting.connection, descriptors))?;
        stream.write_all(b"!").context("it has stopped waiting for this process")?;
        let (estate, descriptors) = receive(&stream)?;
        // The holder stands still. If this waits for it, it loses patience and goes on.
        footing.check_that_it_is_off(running.device())?;
        let last_chance = || candidacy.lasts.store(false, SeqCst);
        let mount = heir.take_over(host, (estate, descriptors), last_chance)?;
        background::announce_main_process();
        drop(stream);
        // Its end frees the name at which `baton losses` asks.
        is_heard_within(&holder, ENDING_TAKES);
        anyhow::Ok(mount)
    };
    take_over().with_context(|| refusal(running))
}

/// Where heirs find a mount's process.
pub struct Door {
    listener: Option<UnixListener>,
    holder: Holder,
    identity: Identity,
    machine: Option<Machine>,
    dialer: Dialer,
    session: SessionId,
    notes: Notes,
    /// The signal by which this process has been told to stop, or zero.
    stop: Arc<AtomicUsize>,
}

impl Door {
    /// A mount that can leave no notes cannot be replaced.
    pub fn open(
        mount: &Mount,
        (identity, machine): (Identity, Option<Machine>),
        dialer: Dialer,
        notes: &Notes,
    ) -> Door {
        let listen = || {
            let (path, draft) = (notes.socket(), notes.socket().with_extension("unready"));
            _ = fs::remove_file(&draft);
            let listener = UnixListener::bind(&draft)?;
            fs::set_permissions(&draft, Permissions::from_mode(0o600))?;
            fs::rename(draft, path)?;
            notes.tell_of_process();
            io::Result::Ok(listener)
        };
        let session = mount.client().session();
        let stop = Arc::<AtomicUsize>::default();
        for signal in STOPS {
            signal_hook::flag::register_usize(signal, stop.clone(), signal as usize)
                .expect("it has a handler already");
        }
        Door {
            listener: listen().ok(),
            holder: mount.holder(),
            identity,
            machine,
            dialer,
            session,
            notes: notes.clone(),
            stop,
        }
    }

    pub async fn next_heir(&self) -> UnixStream {
        let Some(listener) = &self.listener else { return std::future::pending().await };
        loop {
            match listener.accept().await {
                Ok((stream, _)) if stream.peer_cred().is_ok_and(|it| it.uid() == 0) => {
                    if let Ok(stream) = stream.into_std() {
                        return stream;
                    }
                }
                Ok(_) => {}
                Err(_) => tokio::time::sleep(PAUSE).await,
            }
        }
    }

    /// This blocks, and returns only if the mount stays ours.
    pub fn hand_over(&self, mut heir: UnixStream) {
        let why = self.converse(&mut heir).unwrap_or_else(|why| format!("{why:#}"));
        assert!(self.holder.withdraw(), "no heir takes over without an estate");
        tracing::warn!("a replacement has failed, and this process goes on: {why}");
        _ = send(&heir, &codec::encode(&Message::<()>::Err(why)), &[]);
    }

    /// Returns why the heir has not taken over.
    fn converse(&self, heir: &mut UnixStream) -> Result<String> {
        ensure!(
            std::process::id() != 1,
            "it is the first process of its container, which would end with it"
        );
        let pid = socket_peercred(&*heir)?.pid;
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        self.notes.forget_ending();
        let (connection, descriptors) = self.holder.name_heir()?;
        let greeting = Greeting {
            identity: self.identity.clone(),
            machine: self.machine,
            credential: self.dialer.credential().map(|it| it.serials()),
            session: self.dialer.secret_of(self.session).context("its client has stopped")?,
            connection,
        };
        let lent = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
        send(heir, &codec::encode(&Message::Ok(greeting)), &lent)?;
        drop(descriptors);
        let is_ready =
            is_heard_within(heir, HOLDERS_PATIENCE) && heir.read(&mut [0]).is_ok_and(|it| it == 1);
        ensure!(is_ready, "the new process has not become ready");

        let (heir, began) = (&*heir, now());
        let offer = |estate: &[u8], descriptors: &[BorrowedFd], sure_until: Tick| {
            let margin = self.dialer.cluster().leases.write / 4;
            let (sent, rested) = (send(heir, estate, descriptors), now());
            let patience = HOLDERS_PATIENCE.min(sure_until.earlier_by(margin) - rested);
            _ = sent.is_ok() && is_heard_within(heir, patience);
            if !self.holder.withdraw() {
                // A service manager must know of its new main process before the old one ends.
                is_heard_within(heir, HOLDERS_PATIENCE);
                tracing::info!(pause = ?now() - began, stood_still = ?now() - rested, "handed over");
                crate::logging::flush();
                // Whoever has told us to stop means the mount, and takes our end for its end.
                if let Some(signal) = self.stop() {
                    _ = pidfd_send_signal(&process, signal);
                    while !is_heard_within(&process, HOLDERS_PATIENCE) {}
                    if !self.notes.has_ended_well(pid.as_raw_pid()) {
                        tracing::error!(
                            "the new process has not ended in good order; its log tells whether writes were lost"
                        );
                        crate::logging::flush();
                        baton_store::exit(1)
                    }
                    self.notes.tell_of_good_ending();
                }
                baton_store::exit(0)
            }
            sent.map(|()| "the new process has ended, or has been too slow".into())
        };
        let is_wanted = || self.stop().is_none() && !is_heard_within(heir, Duration::ZERO);
        Ok(self.holder.offer(is_wanted, offer)??)
    }

    fn stop(&self) -> Option<Signal> {
        Signal::from_named_raw(self.stop.load(SeqCst) as i32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_mount_hands_over_is_pinned() {
        baton_formats::Format::default()
            .root::<Message<Greeting>>("greeting")
            .root::<Message<baton_mount::Estate>>("estate")
            .assert_pinned(&format!("handover-{VERSION}"));
    }
}
