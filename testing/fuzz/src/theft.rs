//! Thieves with several credentials, who ask for things that are nearly lawful, under numbers that
//! they use again and again. Afterwards root's files must be as they were, and the tree must be sound.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::bulk::WholeFile;
use baton_protocol::message::{Fact, Request, Rights, ToShard};
use baton_protocol::permission::Identities;
use baton_protocol::{
    AttrChange, Entry, Extent, Flush, Id, Inode, Kind, Name, NameHash, NewInode, Op, Outcome,
    Release, Rename, Seq, SessionId, ShardId, Timestamp, Token, Watermark,
};
use fastrand::Rng;

use crate::rig::{LEASES, Rig};
use crate::story::name;

const ROOT: usize = 0;
const THIEVES: [SessionId; 2] = [SessionId(3), SessionId(4)];
const STEPS: usize = 120;

/// A name, and what it leads to.
type Place = (Id, Name, Entry);

struct Theft {
    rig: Rig,
    rng: Rng,
    /// As they last were. Some are out of date.
    places: Vec<Place>,
    holds: Vec<(usize, Id, Token)>,
    /// The highest number that a thief has used.
    seq: u64,
}

pub fn theft(seed: u64) {
    let mut rig = Rig::formatted();
    let mut make = |dir, text, kind, mode| {
        let new = NewInode { kind, mode, ..NewInode::default() };
        let made = rig.ask(ROOT, Op::Create { dir, name: name(text), new, write: false });
        let Ok(Outcome::Created { entry, .. }) = made.unwrap().outcome else { panic!() };
        entry.id
    };
    let film = make(Id::ROOT, "film", Kind::Directory, 0o700);
    let tmp = make(Id::ROOT, "tmp", Kind::Directory, 0o1777);
    let open = ["a", "b", "c"].map(|it| make(Id::ROOT, it, Kind::Directory, 0o777));
    let victims = [
        film,
        make(film, "final", Kind::File, 0o600),
        make(film, "empty", Kind::Directory, 0o755),
        make(tmp, "roots", Kind::File, 0o644),
        make(tmp, "locked", Kind::Directory, 0o755),
    ];
    for dir in open {
        make(dir, "0", Kind::File, 0o666);
        make(dir, "1", Kind::Directory, 0o777);
    }
    let (rng, places, holds) = (Rng::with_seed(seed), Vec::new(), Vec::new());
    let mut theft = Theft { rig, rng, places, holds, seq: 0 };
    let roots = |theft: &mut Theft| {
        theft.walk();
        let places = theft.places.iter().filter(|it| victims.contains(&it.2.id) || it.0 == film);
        let places = Vec::from_iter(places.cloned());
        (places, victims.map(|id| theft.inode(id)))
    };
    let before = roots(&mut theft);
    (0..THIEVES.len()).for_each(|thief| theft.link(thief, 1));

    let movable = [film, tmp, open[0], open[1], open[2]];
    for step in 0..STEPS {
        if step < 3 || theft.rng.u8(..20) == 0 {
            let (dir, to) = (theft.pick(&movable), ShardId(theft.rng.u16(..2)));
            let request = theft.rig.request(ROOT, Op::Move { dir, to });
            theft.rig.tell(ROOT, &request);
        }
        theft.step();
    }
    theft.rig.wait(4 * LEASES.write);
    assert_eq!(roots(&mut theft), before);
    theft.check_tree();
    theft.rig = Rig::start(std::mem::take(&mut theft.rig.objects), 1);
    theft.rig.wait(4 * LEASES.write);
    assert_eq!(roots(&mut theft), before);
    theft.check_tree();
}

impl Theft {
    fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from[self.rng.usize(..from.len())].clone()
    }

    fn place(&mut self) -> Place {
        self.places[self.rng.usize(..self.places.len())].clone()
    }

    fn directory(&mut self) -> Id {
        std::iter::repeat_with(|| self.place().2.id).find(Id::is_directory).expect("it never ends")
    }

    fn link(&mut self, thief: usize, credential: u64) {
        let rights = match credential {
            3 => Rights::READ_ONLY,
            _ => Rights::confined_to(Identities::all_but_root()),
        };
        self.rig.link(THIEVES[thief], Rights { credential, ..rights });
    }

    fn step(&mut self) {
        let thief = self.rng.usize(..THIEVES.len());
        let message = match self.rng.u8(..40) {
            0 => return self.walk(),
            1..5 => return self.rig.wait(Duration::from_millis(self.rng.u64(..1000))),
            5..7 => {
                let credential = self.pick(&[1, 1, 1, 1, 2, 3]);
                return self.link(thief, credential);
            }
            7 => {
                let stragglers =
                    (self.seq.saturating_sub(20)..=self.seq).filter(|_| self.rng.bool());
                let stragglers = stragglers.map(Seq).collect();
                ToShard::Answered(Watermark { below: Seq(self.seq + 1), stragglers })
            }
            _ => {
                if self.rng.u8(..3) == 0 {
                    // A link takes no number that it has in hand already.
                    self.link(thief, 1);
                } else {
                    self.seq += 1;
                }
                let (seq, op) = (Seq(self.seq), self.op(thief));
                let answered_below = if self.rng.u8(..8) == 0 { seq } else { Seq(0) };
                let handled = Vec::new();
                ToShard::Request(Request {
                    seq,
                    answered_below,
                    age: 0,
                    handled,
                    permit: None,
                    has_locks: false,
                    op,
                })
            }
        };
        let target = if let ToShard::Request(it) = &message { it.op.target() } else { Id::ROOT };
        for reply in self.rig.tell_as(THIEVES[thief], &message) {
            let (id, token) = match reply.outcome {
                Ok(Outcome::Created { entry, .. }) => (entry.id, Token(reply.seq.0)),
                Ok(Outcome::Held { token, .. }) => (target, token),
                _ => continue,
            };
            self.holds.push((thief, id, token));
        }
    }

    fn op(&mut self, thief: usize) -> Op {
        let ((dir, old, mut entry), fresh) = (self.place(), name(&self.rng.u8(..4).to_string()));
        if self.rng.u8(..8) == 0 {
            entry = self.place().2;
        }
        let kind = self.pick(&[Kind::File, Kind::Directory]);
        let new = NewInode { kind, mode: 0o777, uid: 1000, gid: 1000, ..NewInode::default() };
        let own = self.holds.iter().rev().filter(|it| it.0 == thief).take(3);
        let own = self.rng.choice(Vec::from_iter(own.copied()));
        let (_, id, token) = own.unwrap_or((thief, entry.id, Token(self.seq)));
        let (write, at) = (self.rng.bool(), Timestamp(1));
        match self.rng.u8(..22) {
            0..2 => Op::Create { dir: self.directory(), name: fresh, new, write },
            2..4 => Op::Link { dir: self.directory(), name: fresh, entry, grounds: None },
            4..6 => Op::Unlink { dir, name: old, entry, grounds: None },
            6 => Op::GetAttr { id: entry.id, whole: write },
            7 => Op::Acquire {
                id: entry.id,
                token: None,
                write_to: write.then_some(1),
                to_keep: false,
            },
            8 => {
                let (size, mode) = (write.then_some(7), (!write).then_some(0o777));
                Op::SetAttr {
                    id: entry.id,
                    change: AttrChange { size, mode, ..Default::default() },
                }
            }
            9 if write => Op::Reconcile { id, token, is_closed: true },
            9 => Op::Release { id, token, release: Release::Hold },
            10 => {
                let extents = vec![Extent::inline(0, "spoilt".into())];
                let (append, size_at_least, attrs, then) = (write, 0, None, None);
                Op::Flush(Flush {
                    id,
                    token,
                    extents,
                    append,
                    size_at_least,
                    is_awaited: false,
                    can_wait: false,
                    stays_shown: false,
                    assumed_size: None,
                    mtime: at,
                    attrs,
                    then,
                })
            }
            20 => {
                let file = WholeFile { name: fresh, new, atime: at, mtime: at, data: "".into() };
                Op::CreateMany { dir: self.directory(), files: vec![file; 1 + usize::from(write)] }
            }
            21 => Op::UnlinkMany { dir, names: vec![(old, entry); 1 + usize::from(write)] },
            _ => Op::Rename(Box::new(self.rename((dir, old, entry), fresh))),
        }
    }

    fn rename(&mut self, (dir, old, entry): Place, fresh: Name) -> Rename {
        let (to_dir, to_name, replaced) = match (self.rng.u8(..4), self.place()) {
            (0, (dir, name, other)) => (dir, name, Some(other)),
            (1, (.., other)) => (self.directory(), fresh, Some(other)),
            _ => (self.directory(), fresh, None),
        };
        let directories = self.places.iter().filter(|it| it.2.id.is_directory());
        let parents = BTreeMap::from_iter(directories.map(|(dir, _, entry)| (entry.id, *dir)));
        let climb = |from| {
            let step = |dir: Id| Some((dir, *parents.get(&dir)?));
            std::iter::successors(step(from), move |(_, parent)| step(*parent))
        };
        let mut ancestry = Vec::from_iter(climb(dir).chain(climb(to_dir)));
        ancestry.retain(|_| self.rng.u8(..16) > 0);
        let (exchange, into_sticky) = (self.rng.u8(..6) == 0, self.rng.bool());
        let plain = Rename::plain((dir, old), entry, (to_dir, to_name));
        Rename { replaced, exchange, into_sticky, ancestry, ..plain }
    }

    fn inode(&mut self, id: Id) -> Inode {
        let reply = self.rig.ask(ROOT, Op::GetAttr { id, whole: false }).expect("an answer");
        let inode = |fact| if let Fact::Inode { inode, .. } = fact { Some(inode) } else { None };
        reply.facts.into_iter().find_map(inode).unwrap_or_else(|| panic!("{id} is gone"))
    }

    /// A thief can make this wait, and change the tree meanwhile.
    fn walk(&mut self) {
        let (mut places, mut dirs) = (Vec::new(), vec![Id::ROOT]);
        while let Some(dir) = dirs.pop() {
            let reply = self.rig.ask(ROOT, Op::ReadDir { dir, after: NameHash(3) });
            let Some(Ok(Outcome::Names { names, .. })) = reply.map(|it| it.outcome) else {
                continue;
            };
            for (name, entry) in names {
                let is_new = places.iter().all(|it: &Place| it.2.id != entry.id);
                dirs.extend(Some(entry.id).filter(|id| id.is_directory() && is_new));
                places.push((dir, name, entry));
            }
        }
        self.places = places;
    }

    /// Every name leads to an inode that counts it, and no directory has been cut off from the root.
    fn check_tree(&mut self) {
        self.rig.check_invariants();
        for (dir, name, entry) in self.places.clone() {
            let inode = self.inode(entry.id);
            let count = |counts: &dyn Fn(&Place) -> bool| {
                self.places.iter().filter(|it| counts(it)).count()
            };
            let names = count(&|it| it.2.ino == entry.ino);
            let expected = match entry.id.is_directory() {
                true => (1, 2 + count(&|it| it.0 == entry.id && it.2.id.is_directory()), Some(dir)),
                false => (names, names, None),
            };
            assert_eq!((names, inode.nlink as usize, inode.parent), expected, "{name} in {dir}");
        }
    }
}
