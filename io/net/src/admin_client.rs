//! A client that caches nothing and changes nothing: enough to find, inspect and move directories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::events::{Question, Summary};
use baton_protocol::flow::IN_FLIGHT_MAX;
use baton_protocol::message::{Fact, Listing, Reply, Request, ToClient, ToShard};
use baton_protocol::stripes::{Page, merge_pages};
use baton_protocol::volume::VolumeReport;
use baton_protocol::{
    Entry, Id, Inode, Kind, Name, NameHash, Op, Outcome, Seq, SessionId, ShardId, codec,
};
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::{Dialer, Error, Link, Sender};

/// Long enough for a takeover or two.
const PATIENCE: Duration = Duration::from_secs(30);
const RESEND: Duration = Duration::from_secs(1);
/// Redirects that are followed at once, before the next waits for a move to settle.
const EAGER_REDIRECTS: u32 = 4;
const SYMLINKS_MAX: usize = 40;
const DEPTH_MAX: usize = 2048;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(transparent)]
    Refused(#[from] baton_protocol::Error),
    #[error(transparent)]
    Net(#[from] Error),
}

pub struct AdminClient {
    dialer: Dialer,
    session: SessionId,
    seq: Seq,
    owners: BTreeMap<Id, ShardId>,
    links: BTreeMap<ShardId, Line>,
}

/// A link, of whose messages only the answers are kept.
type Line = (Sender<ToShard>, mpsc::Receiver<ToClient>);

impl AdminClient {
    /// What servers call it, so that it can be left out of lists of clients.
    pub const NAME: &str = "baton";

    pub fn new(dialer: &Dialer) -> AdminClient {
        AdminClient {
            dialer: dialer.clone(),
            session: dialer.new_session(),
            seq: Seq(0),
            owners: BTreeMap::new(),
            links: BTreeMap::new(),
        }
    }

    /// Follows redirects and takeovers until the target's owner has answered. A server that is too old for
    /// a question about events counts as refusing it with `Invalid`.
    pub async fn ask(&mut self, op: Op) -> Result<(Outcome, Vec<Fact>), AdminError> {
        let request = self.request(op);
        let reply = timeout(PATIENCE, self.pursue(request)).await.map_err(Error::from)??;
        Ok((reply.outcome?, reply.facts))
    }

    /// Asks each once, if there is a link to its likely owner already. The requests to one shard share their
    /// packets. Returns the outcomes that have come in time, by their places among `ops`.
    pub async fn try_all(&mut self, ops: Vec<Op>, patience: Duration) -> BTreeMap<usize, Outcome> {
        let (first, mut by_owner) = (self.seq.0 + 1, BTreeMap::<ShardId, Vec<Request>>::new());
        for op in ops {
            by_owner.entry(self.owner(op.target())).or_default().push(self.request(op));
        }
        let mut exchanges = Vec::new();
        for (shard, line) in &mut self.links {
            exchanges.extend(by_owner.remove(shard).map(|it| exchange(line, it, patience)));
        }
        let replies = join_all(exchanges).await.into_iter().flatten();
        replies.filter_map(|it| Some(((it.seq.0 - first) as usize, it.outcome.ok()?))).collect()
    }

    fn request(&mut self, op: Op) -> Request {
        assert!(!op.is_change(), "this client may give up, which a change must never do");
        self.seq.0 += 1;
        let (seq, handled) = (self.seq, Vec::new());
        Request { seq, answered_below: seq, age: 0, handled, permit: None, has_locks: false, op }
    }

    fn owner(&self, id: Id) -> ShardId {
        id.lineage().find_map(|prefix| self.owners.get(&prefix).copied()).unwrap_or_default()
    }

    pub async fn lookup(&mut self, dir: Id, name: Name) -> Result<Option<Entry>, AdminError> {
        let dir = dir.stripe_for(&name);
        let (_, facts) = self.ask(Op::Lookup { dir, name, whole: false }).await?;
        Ok(facts.into_iter().find_map(|fact| match fact {
            Fact::Name { entry, .. } => entry,
            _ => None,
        }))
    }

    /// `path` starts at the root of the file system. Relative symlinks are followed; an absolute
    /// one means nothing without knowing where the file system is mounted.
    pub async fn resolve(&mut self, path: &str) -> Result<Entry, AdminError> {
        let mut steps = vec![Entry::ROOT];
        let words_of = |path: &[u8]| -> Vec<Vec<u8>> {
            let words = path.rsplit(|byte| *byte == b'/');
            words.filter(|word| !matches!(*word, b"" | b".")).map(Vec::from).collect()
        };
        let (mut words, mut symlinks) = (words_of(path.as_bytes()), 0);
        while let Some(word) = words.pop() {
            let dir = steps[steps.len() - 1];
            if dir.kind != Kind::Directory {
                return Err(baton_protocol::Error::NotDirectory.into());
            }
            if word == b".." {
                steps.truncate(1.max(steps.len() - 1));
                continue;
            }
            let found = self.lookup(dir.id, Name::new(word)?).await?;
            let entry = found.ok_or(baton_protocol::Error::NotFound)?;
            if entry.kind == Kind::Symlink && symlinks < SYMLINKS_MAX {
                let target = self.inode(entry.id).await?.target;
                if !target.starts_with(b"/") {
                    words.extend(words_of(&target));
                    symlinks += 1;
                    continue;
                }
            }
            steps.push(entry);
        }
        Ok(steps[steps.len() - 1])
    }

    /// The shard that serves `id`, and the root of the subtree that it is in.
    pub async fn locate(&mut self, id: Id) -> Result<(ShardId, Id), AdminError> {
        match self.ask(Op::Locate { id }).await?.0 {
            Outcome::Owner { shard, subtree, .. } => Ok((shard, subtree)),
            _ => Err(Error::Junk.into()),
        }
    }

    /// Also returns whether every shard has been counted.
    pub async fn volumes(&mut self) -> Result<(Vec<VolumeReport>, bool), AdminError> {
        match self.ask(Op::Volumes { id: Id::ROOT }).await?.0 {
            Outcome::Volumes { volumes, is_exact } => Ok((volumes, is_exact)),
            _ => Err(Error::Junk.into()),
        }
    }

    /// What one shard has of a volume's events.
    pub async fn event_summary(
        &mut self,
        shard: ShardId,
        volume: Id,
        question: Question,
    ) -> Result<Summary, AdminError> {
        match self.ask(Op::Events { shard, volume, question }).await?.0 {
            Outcome::EventSummary(summary) => Ok(*summary),
            _ => Err(Error::Junk.into()),
        }
    }

    pub async fn inode(&mut self, id: Id) -> Result<Inode, AdminError> {
        let (_, facts) = self.ask(Op::GetAttr { id, whole: false }).await?;
        let inode = facts.into_iter().find_map(|fact| match fact {
            Fact::Inode { id: of, inode, .. } if of == id => Some(inode),
            _ => None,
        });
        Ok(inode.ok_or(Error::Junk)?)
    }

    /// Some of a directory's names, and where to go on from if there are more.
    pub async fn read_dir(
        &mut self,
        dir: Id,
        after: NameHash,
    ) -> Result<(Vec<(Name, Entry)>, Option<NameHash>), AdminError> {
        let mut pages = Vec::new();
        for holder in dir.name_holders() {
            pages.push(self.read_names(holder, after).await?);
        }
        let Page { names, resume } = merge_pages(pages, |it| &it.0);
        Ok((names, resume))
    }

    async fn read_names(
        &mut self,
        dir: Id,
        after: NameHash,
    ) -> Result<Page<(Name, Entry)>, AdminError> {
        let (outcome, facts) = self.ask(Op::ReadDir { dir, after }).await?;
        if let Outcome::Names { names, more } = outcome {
            let resume = names.last().filter(|_| more).map(|(name, _)| name.hashed());
            return Ok(Page { names, resume });
        }
        let listing = facts.iter().find_map(|fact| match fact {
            Fact::Listing { listing, .. } => codec::decode::<Listing>(listing).ok(),
            _ => None,
        });
        Ok(Page { names: listing.ok_or(Error::Junk)?.names, resume: None })
    }

    /// What a directory is called now. It reads each ancestor, so remember the answer.
    pub async fn path_of(&mut self, dir: Id) -> Result<String, AdminError> {
        let (mut path, mut dir) = (String::new(), dir.unstriped());
        for _ in 0..DEPTH_MAX {
            let Some(parent) = self.inode(dir).await?.parent else {
                return Ok(if path.is_empty() { "/".into() } else { path });
            };
            let mut next = Some(NameHash::default());
            let name = loop {
                let names;
                let after = next.ok_or(baton_protocol::Error::NotFound)?;
                (names, next) = self.read_dir(parent, after).await?;
                if let Some((name, _)) = names.into_iter().find(|(_, entry)| entry.id == dir) {
                    break name;
                }
            };
            (path, dir) = (format!("/{name}{path}"), parent);
        }
        Err(baton_protocol::Error::NameTooLong.into())
    }

    async fn pursue(&mut self, request: Request) -> Result<Reply, AdminError> {
        let (target, shard, mut redirects) = (request.op.target(), request.op.shard(), 0);
        let message = ToShard::Request(request);
        loop {
            let owner = shard.unwrap_or_else(|| self.owner(target));
            if !self.links.contains_key(&owner) {
                let (sender, receiver) =
                    match self.dialer.dial(owner, self.session, AdminClient::NAME).await {
                        Err(error) if !error.is_final() => continue,
                        link => link?,
                    };
                sender.queue(&ToShard::Visiting);
                let (answers, inbox) = mpsc::channel(IN_FLIGHT_MAX);
                tokio::spawn(listen((sender.clone(), receiver), answers));
                self.links.insert(owner, (sender, inbox));
            }
            let (sender, inbox) = self.links.get_mut(&owner).expect("just linked");
            sender.send(&message);
            loop {
                match timeout(RESEND, inbox.recv()).await {
                    Ok(Some(ToClient::Reply(reply))) if reply.seq == self.seq => return Ok(reply),
                    Ok(Some(ToClient::Redirect { seq, subtree, shard })) if seq == self.seq => {
                        self.owners.retain(|prefix, _| {
                            !(target.is_under(prefix) && prefix.is_under(&subtree))
                        });
                        self.owners.insert(subtree, shard);
                        redirects += 1;
                        if redirects > EAGER_REDIRECTS {
                            sleep(RESEND / 20).await;
                        }
                    }
                    Ok(Some(_)) => continue,
                    Ok(None) => drop(self.links.remove(&owner)),
                    Err(_) => {}
                }
                break;
            }
        }
    }
}

impl Drop for AdminClient {
    fn drop(&mut self) {
        self.dialer.end_session(self.session);
        for (sender, _) in self.links.values() {
            sender.close();
        }
    }
}

async fn exchange(
    (sender, inbox): &mut Line,
    requests: Vec<Request>,
    patience: Duration,
) -> Vec<Reply> {
    let (mut replies, mut requests) = (Vec::new(), requests.into_iter());
    let converse = async {
        let mut unanswered = BTreeSet::new();
        while requests.len() > 0 {
            for request in requests.by_ref().take(IN_FLIGHT_MAX / 2) {
                unanswered.insert(request.seq);
                sender.queue(&ToShard::Request(request));
            }
            sender.flush();
            while !unanswered.is_empty() {
                match inbox.recv().await {
                    Some(ToClient::Reply(reply)) if unanswered.remove(&reply.seq) => {
                        replies.push(reply)
                    }
                    Some(ToClient::Redirect { seq, .. }) => _ = unanswered.remove(&seq),
                    Some(_) => {}
                    None => return,
                }
            }
        }
    };
    _ = timeout(patience, converse).await;
    replies
}

/// Keeps the link drained, also while the client is busy elsewhere. A shard stops answering a link
/// on which too many bytes of replies are unacknowledged.
async fn listen((sender, mut receiver): Link, answers: mpsc::Sender<ToClient>) {
    while let Ok(message) = receiver.recv().await {
        match message {
            // When there is no room the request is sent again.
            ToClient::Reply(_) | ToClient::Redirect { .. } => _ = answers.try_send(message),
            ToClient::AckRequest { bytes } => sender.send(&ToShard::Ack { bytes }),
            _ => {}
        }
    }
}
