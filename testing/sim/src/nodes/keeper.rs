//! A keeper: the real core, on a disk that can tear a write, stall, go back, rot or be emptied.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_keeper::keeper::{Effect, Link, Write};
use baton_keeper::log::Listed;
use baton_keeper::message::{DiskId, KeeperStatus, Life};
use baton_keeper::{FromKeeper, KeeperName, ToKeeper};
use baton_shard::Input;
use futures::StreamExt;
use futures::channel::mpsc;

use crate::trace;
use crate::world::{Inlet, Machine, Net, Pid, Rules, Traffic, Verdict, sleep, world};

const SECTOR: usize = 512;
const SYNC: Duration = Duration::from_micros(100);

enum Arrival {
    Message(Link, ToKeeper),
    Synced,
}

/// A keeper's machine, through all of its lives.
pub struct Keeper {
    pub number: usize,
    image: RefCell<Vec<u8>>,
    /// The write that is not durable yet, and where the last two began that are.
    writing: RefCell<Option<Write>>,
    written: Cell<[usize; 2]>,
    /// While this is not zero, no sync ends.
    stalls: Cell<u32>,
    process: RefCell<Option<Rc<Process>>>,
    pub lives: Cell<u32>,
}

/// One life.
struct Process {
    pid: Pid,
    core: RefCell<baton_keeper::Keeper>,
    inbox: mpsc::UnboundedSender<Arrival>,
    links: RefCell<BTreeMap<Link, Inlet<FromKeeper>>>,
}

/// A shard's connection to one life of a keeper.
pub(super) struct Connection {
    keeper: Pid,
    inlet: Inlet<ToKeeper>,
}

/// Tells the shard that its connection has ended.
struct Listener(KeeperName, mpsc::UnboundedSender<Input>);

impl Drop for Listener {
    fn drop(&mut self) {
        drop(self.1.unbounded_send(Input::KeeperUnlinked(self.0.clone())));
    }
}

impl Keeper {
    pub(super) fn new(number: usize, ring_bytes: usize) -> Rc<Keeper> {
        Rc::new(Keeper {
            number,
            image: RefCell::new(vec![0; ring_bytes]),
            writing: RefCell::default(),
            written: Cell::default(),
            stalls: Cell::default(),
            process: RefCell::default(),
            lives: Cell::default(),
        })
    }

    pub fn machine(&self) -> Machine {
        Machine::Keeper(self.number)
    }

    pub fn name(&self) -> KeeperName {
        format!("k{}", self.number).as_str().into()
    }

    pub fn listed(&self) -> Listed {
        Listed { name: self.name(), machine: self.name().to_string() }
    }

    /// `None` while it is dead.
    pub fn pid(&self) -> Option<Pid> {
        self.process.borrow().as_ref().map(|it| it.pid)
    }

    pub fn status(&self) -> Option<KeeperStatus> {
        self.process.borrow().as_ref().map(|it| it.core.borrow().status())
    }

    /// Starts it from its disk, unless it is running.
    pub fn revive(self: &Rc<Self>) {
        if self.pid().is_some() {
            return;
        }
        let (dice, (inbox, arrivals)) = (&world().dice, mpsc::unbounded());
        let core =
            baton_keeper::Keeper::start(&self.image.borrow(), Life(dice.any()), DiskId(dice.any()));
        let core = core.expect("no fault changes the ring's size");
        trace!(self.machine(), "STARTED, {:?}", core.condition_at_start());
        let pid = Pid::start(self.machine(), 0);
        let process = Rc::new(Process { pid, core: core.into(), inbox, links: RefCell::default() });
        self.process.replace(Some(process.clone()));
        self.lives.set(self.lives.get() + 1);
        pid.detach(self.clone().run(process, arrivals));
    }

    /// Each sector of a write that is under way reaches the disk, or does not, or is left as garbage.
    pub fn cut_power(&self) {
        let Some(process) = self.process.take() else { return };
        process.pid.kill();
        process.links.take();
        let Some(Write { offset, bytes }) = self.writing.take() else { return };
        world().trace.count("keepers: writes torn");
        let (dice, mut image) = (&world().dice, self.image.borrow_mut());
        for (old, new) in image[offset as usize..].chunks_mut(SECTOR).zip(bytes.chunks(SECTOR)) {
            match dice.below(5) {
                0 => old.fill(dice.any() as u8),
                1 => {}
                _ => old.copy_from_slice(new),
            }
        }
    }

    pub fn copy_of_disk(&self) -> Vec<u8> {
        self.image.borrow().clone()
    }

    /// It is left dead, as by the next two.
    pub fn replace_disk(&self, image: Vec<u8>) {
        self.cut_power();
        self.image.replace(image);
    }

    pub fn empty_disk(&self) {
        let bytes = self.image.borrow().len();
        self.replace_disk(vec![0; bytes]);
    }

    /// Flips a bit in one of the last two writes that were synced.
    pub fn rot_disk(&self) {
        self.cut_power();
        let dice = &world().dice;
        let at = dice.pick(&self.written.get()) + dice.below(40) as usize;
        self.image.borrow_mut()[at] ^= 1 << dice.below(8);
    }

    /// Stalls nest.
    pub fn stall_disk(&self, is_stalled: bool) {
        self.stalls.set(if is_stalled { self.stalls.get() + 1 } else { self.stalls.get() - 1 });
        world().rules.stir();
    }

    /// The operator's word that it has missed nothing.
    pub fn found(&self, file_system: u64) {
        let order = Arrival::Message(Link(0), ToKeeper::Found { file_system, replaces: None });
        if let Some(process) = &*self.process.borrow() {
            drop(process.inbox.unbounded_send(order));
        }
    }

    /// Its replies go to `inputs`. `None` while it is dead.
    pub(super) fn connect(
        &self,
        from: Pid,
        inputs: &mpsc::UnboundedSender<Input>,
    ) -> Option<Connection> {
        let process = self.process.borrow().clone()?;
        let link = Link(process.links.borrow().len() as u64 + 1);
        let (inbox, listener) = (process.inbox.clone(), Listener(self.name(), inputs.clone()));
        let (inlet, _) = Net::pipe(from, self.machine(), move |message| {
            drop(inbox.unbounded_send(Arrival::Message(link, message)))
        });
        let (back, _) = Net::pipe(process.pid, from.machine(), move |message| {
            let Listener(name, inputs) = &listener;
            drop(inputs.unbounded_send(Input::Keeper { from: name.clone(), message }))
        });
        process.links.borrow_mut().insert(link, back);
        Some(Connection { keeper: process.pid, inlet })
    }

    async fn run(
        self: Rc<Self>,
        process: Rc<Process>,
        mut arrivals: mpsc::UnboundedReceiver<Arrival>,
    ) {
        let mut effects = Vec::new();
        while let Some(first) = arrivals.next().await {
            let mut core = process.core.borrow_mut();
            for arrival in
                [first].into_iter().chain(std::iter::from_fn(|| arrivals.try_recv().ok()))
            {
                match arrival {
                    Arrival::Message(link, message) => core.heard(link, message, &mut effects),
                    Arrival::Synced => core.synced(&mut effects),
                }
            }
            core.poll(&mut effects);
            core.check_invariants();
            for effect in effects.drain(..) {
                match effect {
                    Effect::Send { link, message } => {
                        process
                            .links
                            .borrow()
                            .get(&link)
                            .map(|it| it.send(message, verdict_on_a_lossy_link()));
                    }
                    Effect::Write(write) => {
                        self.writing.replace(Some(write));
                        process.pid.detach(self.clone().sync(process.inbox.clone()));
                    }
                }
            }
        }
    }

    async fn sync(self: Rc<Self>, inbox: mpsc::UnboundedSender<Arrival>) {
        sleep(SYNC + world().dice.up_to(4 * SYNC)).await;
        Rules::until(|| self.stalls.get() == 0).await;
        let Write { offset, bytes } = self.writing.take().expect("one write is under way");
        self.image.borrow_mut()[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
        self.written.set([self.written.get()[1], offset as usize]);
        drop(inbox.unbounded_send(Arrival::Synced));
    }
}

impl Connection {
    pub fn is_open(&self) -> bool {
        self.keeper.is_alive()
    }

    pub fn send(&self, traffic: Traffic, message: ToKeeper) {
        let verdict = match world().rules.judge(traffic) {
            Verdict::Pass => verdict_on_a_lossy_link(),
            verdict => verdict,
        };
        self.inlet.send(message, verdict);
    }
}

/// A queue that is full drops what it is given.
fn verdict_on_a_lossy_link() -> Verdict {
    let world = world();
    if world.dice.chance(world.net.weather.get().lossy / 4.0) {
        Verdict::Lose
    } else {
        Verdict::Pass
    }
}
