//! The mounts that have replaced one another at a path, for as long as any of them runs.
//!
//! A program's writes may be with any of them. So a sync through one syncs all, and all give `baton run` the
//! same stamp, which changes if any loses a write or dies. They share a folder, where each **member** has a
//! socket. One that ends in good order puts its last answer in that place, so a socket that is deaf means a death.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_client::Client;
use baton_fuse::Errno;
use baton_mount::{Inquiry, Options};
use baton_protocol::{Id, Ino, Machine};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::place::Place;
use super::sights::Sights;
use crate::mounts::{Mount, NOTES, Notes};

const FOLDERS: &str = "successions";
const SIGHTS: &str = "sights";
const GROUND: &str = "ground";
/// Ends the name of what is not yet in its place.
const DRAFT: &str = ".draft";
const LOOK_EVERY: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(10);
/// A question is one byte: the position of an inquiry here, or else the news of a replacement.
const INQUIRIES: [Inquiry; 3] = [Inquiry::Sync, Inquiry::Stamp, Inquiry::FlushedStamp];
const COMING: u8 = u8::MAX - 1;
const REPLACED: u8 = u8::MAX;
/// Stands for the stamp of a member that has died.
const DEAD: &str = "dead";

/// A member's stamp, which is empty while it is the first that it had. Or an error's number.
type Answer = Result<String, i32>;

/// What all members have in common.
#[derive(Serialize, Deserialize)]
struct Ground {
    file_system: u64,
    top: Option<Id>,
    pid_namespace: u64,
    machine: Option<Machine>,
}

/// Each member holds a shared lock on it.
struct Folder {
    name: String,
    lock: File,
    sights: Sights,
}

pub struct Succession {
    /// A mount that can leave no notes runs alone.
    folder: Option<Folder>,
    place: Place,
    member: OnceLock<Member>,
    client: OnceLock<FirstStamp>,
    /// What the client was last told.
    company: Mutex<Company>,
}

struct Member {
    /// It begins with its device.
    name: String,
    listener: std::os::unix::net::UnixListener,
}

struct FirstStamp {
    client: Client,
    stamp: String,
}

#[derive(Clone, Copy, PartialEq)]
struct Company {
    is_shared: bool,
    has_been_shared: bool,
    deaths: usize,
}

fn path_of(folder: &str) -> PathBuf {
    Path::new(NOTES).join(FOLDERS).join(folder)
}

fn write_privately(path: &Path, text: &[u8]) -> io::Result<()> {
    File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(text)
}

fn put_in_place(member: &Path, last: &str) -> io::Result<()> {
    let draft = member.with_extension(&DRAFT[1..]);
    write_privately(&draft, last.as_bytes()).and_then(|()| fs::rename(draft, member))
}

fn members_in(folder: &str) -> io::Result<Vec<String>> {
    let names = fs::read_dir(path_of(folder))?.map(|it| Ok(it?.file_name().display().to_string()));
    let names = names.collect::<io::Result<Vec<_>>>()?.into_iter();
    Ok(names.filter(|it| it != GROUND && it != SIGHTS && !it.ends_with(DRAFT)).collect())
}

/// The other mounts that run in this one's succession.
pub fn others_of(mount: &Mount) -> Vec<Mount> {
    let Some(folder) = mount.succession() else { return Vec::new() };
    let runs =
        |it: &String| std::os::unix::net::UnixStream::connect(path_of(&folder).join(it)).is_ok();
    let members = members_in(&folder).unwrap_or_default().into_iter().filter(runs);
    let devices = members.filter_map(|it| Some(it.split_once('-')?.0.to_owned()));
    devices.filter(|it| it != mount.device()).map(|it| mount.on_device(it)).collect()
}

impl Folder {
    /// `None` unless a member still runs.
    fn of(mount: &Mount) -> Option<Folder> {
        let name = mount.succession()?;
        let lock = File::open(path_of(&name)).ok()?;
        let sights = Sights::open(&path_of(&name).join(SIGHTS)).ok()?;
        let has_members = lock.try_lock().is_err() && lock.try_lock_shared().is_ok();
        has_members.then_some(Folder { name, lock, sights })
    }

    /// It also removes those in which no member runs.
    fn found(ground: &Ground) -> io::Result<Folder> {
        DirBuilder::new().recursive(true).mode(0o755).create(NOTES)?;
        let name = format!("{:016x}", fastrand::u64(..));
        let draft = path_of(&format!("{name}{DRAFT}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&draft)?;
        for old in fs::read_dir(path_of(""))?.flatten().map(|it| it.path()) {
            if old.extension().is_none() && File::open(&old).is_ok_and(|it| it.try_lock().is_ok()) {
                _ = fs::remove_dir_all(old);
            }
        }
        let lock = File::open(&draft)?;
        lock.lock_shared()?;
        write_privately(&draft.join(GROUND), &serde_json::to_vec(ground)?)?;
        let sights = Sights::open(&draft.join(SIGHTS))?;
        fs::rename(draft, path_of(&name))?;
        Ok(Folder { name, lock, sights })
    }

    /// For a mount whose connection has ended. Its process may be stuck, and must hold nobody up.
    fn bury(&self, dead: &Mount) {
        let members = members_in(&self.name).unwrap_or_default().into_iter();
        let paths = members.filter(|it| it.split('-').next() == Some(dead.device()));
        for path in paths.map(|it| path_of(&self.name).join(it)).filter(|it| !it.is_file()) {
            _ = put_in_place(&path, DEAD);
        }
    }

    fn ground(&self) -> Result<Ground> {
        Ok(serde_json::from_slice(&fs::read(path_of(&self.name).join(GROUND))?)?)
    }
}

impl Succession {
    pub fn check_that_it_can_follow(mount: &Mount) -> Result<()> {
        let point = mount.point().display();
        ensure!(
            Folder::of(mount).is_some(),
            "the mount on {point} cannot be replaced, since it is of a release before 0.3.0, or has no notes in \
             this {NOTES}; `umount` it once no program uses it, and mount again"
        );
        Ok(())
    }

    /// Joins that of the `earlier` mount if any member still runs, and founds one otherwise.
    pub fn join(
        (earlier, replaces): (Option<&Mount>, bool),
        options: &mut Options,
        place: Place,
    ) -> Result<Arc<Succession>> {
        let own = Ground {
            file_system: options.file_system,
            top: options.client.top.as_ref().map(|it| it.id),
            pid_namespace: fs::metadata("/proc/self/ns/pid")?.ino(),
            machine: options.client.machine,
        };
        let mut folder = earlier.and_then(Folder::of);
        let theirs = folder.as_ref().and_then(|it| it.ground().ok());
        let misfit = match &theirs {
            None => Some("has just ended"),
            Some(it) if it.file_system != own.file_system => Some("shows another file system"),
            Some(it) if it.top != own.top => Some("shows another volume"),
            Some(it) if it.pid_namespace != own.pid_namespace => Some("has another pid namespace"),
            Some(_) => None,
        };
        match misfit {
            Some(why) if replaces => bail!("the mount to be replaced {why}; `umount` it first"),
            Some(_) => folder = Folder::found(&own).ok(),
            None => options.client.machine = theirs.and_then(|it| it.machine),
        }
        let dead = earlier.filter(|it| baton_fuse::is_dead(it.point()));
        if let Some((folder, dead)) = folder.as_ref().zip(dead) {
            folder.bury(dead);
        }
        let is_shared = options.client.shares_its_place;
        let company = Mutex::new(Company { is_shared, has_been_shared: is_shared, deaths: 0 });
        let (member, client) = Default::default();
        let succession = Arc::new(Succession { folder, place, member, client, company });
        options.succession = Some(succession.clone());
        Ok(succession)
    }

    pub fn has_company(&self) -> bool {
        self.follow_company(0)
    }

    /// Returns once the others know that their place is shared.
    pub fn announce(&self) -> Result<()> {
        let asked = || tokio::runtime::Handle::current().block_on(self.ask_others(COMING));
        tokio::task::block_in_place(asked)
            .map(drop)
            .context("the mount to be replaced does not answer")
    }

    /// From now on the others wait for this mount's answers, and its death fails their tasks.
    pub fn enrol(&self, client: &Client, notes: &Notes) -> Result<()> {
        _ = self.client.set(FirstStamp { client: client.clone(), stamp: client.loss_stamp() });
        let Some(folder) = &self.folder else { return Ok(()) };
        let name = format!("{}-{:08x}", notes.device(), fastrand::u32(..));
        let path = path_of(&folder.name).join(&name);
        let listen = || {
            // It would be deaf for a moment.
            let draft = path.with_extension(&DRAFT[1..]);
            let listener = std::os::unix::net::UnixListener::bind(&draft)?;
            listener.set_nonblocking(true)?;
            fs::set_permissions(&draft, Permissions::from_mode(0o600))?;
            fs::rename(draft, &path).map(|()| listener)
        };
        match listen() {
            Ok(listener) => _ = self.member.set(Member { name, listener }),
            Err(_) if members_in(&folder.name).is_ok_and(|it| it.is_empty()) => return Ok(()),
            Err(why) => return Err(why).context(format!("cannot listen on {}", path.display())),
        }
        notes.tell_of_succession(&folder.name);
        Ok(())
    }

    /// For a mount that has stored all and cut nobody off, with its last stamp if it has been in use.
    pub fn leave(&self, stamp: Option<String>) {
        let Some((folder, member)) = self.folder.as_ref().zip(self.member.get()) else { return };
        let path = path_of(&folder.name).join(&member.name);
        _ = match stamp.map(|it| self.news(it)).filter(|it| !it.is_empty()) {
            Some(last) => put_in_place(&path, &last),
            None => fs::remove_file(path),
        };
        if folder.lock.try_lock().is_ok() {
            _ = fs::remove_dir_all(path_of(&folder.name));
        }
    }

    fn news(&self, stamp: String) -> String {
        if self.client.get().is_none_or(|it| it.stamp == stamp) { String::new() } else { stamp }
    }

    /// Tells the others that they have been replaced, and answers them until the handle is used. They then
    /// wait for this process to end. The future ends when this mount has been replaced in its turn.
    pub fn serve(
        self: &Arc<Self>,
        mount: &baton_mount::Mount,
    ) -> (AbortHandle, impl Future<Output = ()> + use<>) {
        let (this, answerer) = (self.clone(), Arc::new(mount.answerer()));
        let probe = mount.inode_probe().clone();
        let (tell, mut is_replaced) = watch::channel(false);
        let listen = async move {
            let listener = this.member.get().ok_or(ErrorKind::NotFound)?.listener.try_clone()?;
            let (listener, mut tasks) = (UnixListener::from_std(listener)?, JoinSet::new());
            let first = this.clone();
            tasks.spawn(async move {
                tokio::join!(first.ask_others(REPLACED), first.until_alone()).1;
                Ok(())
            });
            loop {
                let Ok((mut stream, _)) = listener.accept().await else {
                    sleep(PAUSE).await;
                    continue;
                };
                let (this, answerer, tell) = (this.clone(), answerer.clone(), tell.clone());
                let probe = probe.clone();
                while tasks.try_join_next().is_some() {}
                tasks.spawn(async move {
                    let question = stream.read_u8().await?;
                    let inquiry = INQUIRIES.get(usize::from(question));
                    this.follow_company(0);
                    let stamp = answerer(*inquiry.unwrap_or(&Inquiry::Stamp)).await;
                    let answer: Answer = stamp.map(|it| this.news(it)).map_err(Errno::raw_os_error);
                    stream.write_all(&serde_json::to_vec(&answer)?).await?;
                    drop(stream);
                    // Two replacements that start at once tell each other.
                    if question == REPLACED && probe.keep_busy().is_none() {
                        tell.send_replace(true);
                    } else if question == COMING {
                        this.until_alone().await;
                    }
                    io::Result::Ok(())
                });
            }
        };
        let answering = tokio::spawn(async { io::Result::<()>::ok(listen.await) }).abort_handle();
        let replaced = async move {
            if is_replaced.wait_for(|it| *it).await.is_err() {
                std::future::pending().await
            }
        };
        (answering, replaced)
    }

    /// Then the mount evicts those that have died, and its syncs need no longer ask what they have lost.
    async fn until_alone(&self) {
        if self.follow_company(0) {
            while self.follow_company(0) {
                sleep(LOOK_EVERY).await;
            }
            let Some(FirstStamp { client, .. }) = self.client.get() else { return };
            _ = client.inherit_losses().await;
        }
    }

    /// Tells the client if others have come or gone. Returns whether any runs.
    fn follow_company(&self, deaths: usize) -> bool {
        let mut told = self.company.lock();
        let (is_shared, deaths) = (self.place.is_shared(), deaths.max(told.deaths));
        let now = Company { is_shared, has_been_shared: told.has_been_shared || is_shared, deaths };
        if let Some(it) = self.client.get().filter(|_| now != *told) {
            it.client.share_its_place(now.is_shared);
            *told = now;
        }
        now.is_shared
    }

    /// The stamps of the others, by their names.
    async fn ask_others(&self, question: u8) -> Result<BTreeMap<String, String>, Errno> {
        let Some(folder) = &self.folder else { return Ok(BTreeMap::new()) };
        let own = self.member.get().map(|it| &it.name);
        let others = match members_in(&folder.name) {
            Ok(all) => all.into_iter(),
            // Somebody has removed the folder, or we have no descriptor left.
            Err(_) if self.follow_company(0) => return Err(Errno::IO),
            Err(_) => {
                let unknown =
                    self.company.lock().has_been_shared.then(|| (String::new(), DEAD.into()));
                return Ok(BTreeMap::from_iter(unknown));
            }
        };
        let asked = others.filter(|it| Some(it) != own).map(async |name| {
            let answer = ask(&path_of(&folder.name).join(&name), question).await;
            answer.map(|it| (name, it)).map_err(Errno::from_raw_os_error)
        });
        join_all(asked).await.into_iter().collect()
    }
}

/// Waits for a member that is frozen, or is ending.
async fn ask(member: &Path, question: u8) -> Answer {
    loop {
        let exchange = async {
            let (mut stream, mut answer) = (UnixStream::connect(member).await?, Vec::new());
            stream.write_u8(question).await?;
            stream.read_to_end(&mut answer).await?;
            io::Result::Ok(serde_json::from_slice(&answer)?)
        };
        match exchange.await.map_err(|it| it.kind()) {
            Ok(answer) => return answer,
            Err(ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
                return Ok(match fs::read_to_string(member) {
                    Ok(last) => last,
                    Err(why) if why.kind() == ErrorKind::NotFound => String::new(),
                    Err(_) => DEAD.into(),
                });
            }
            Err(_) => sleep(PAUSE).await,
        }
    }
}

impl baton_mount::Succession for Succession {
    fn show_device(&self, thread: u32, file: Ino) {
        self.folder.iter().for_each(|it| it.sights.note(thread, file));
    }

    fn has_shown_two_devices(&self, thread: u32, file: Ino) -> bool {
        self.folder.as_ref().is_some_and(|it| it.sights.differ(thread, file))
    }

    fn inquire(&self, inquiry: Inquiry, own: String) -> BoxFuture<'_, Result<String, Errno>> {
        Box::pin(async move {
            let Some((folder, member)) = self.folder.as_ref().zip(self.member.get()) else {
                return Ok(own);
            };
            let question = INQUIRIES.iter().position(|it| *it == inquiry).expect("all are there");
            let mut stamps = self.ask_others(question as u8).await?;
            self.follow_company(stamps.values().filter(|it| *it == DEAD).count());
            stamps.insert(member.name.clone(), self.news(own));
            stamps.retain(|_, it| !it.is_empty());
            let digest = blake3::hash(format!("{stamps:?}").as_bytes()).to_hex();
            Ok(format!("{}.{}", folder.name, &digest[..32]))
        })
    }
}
