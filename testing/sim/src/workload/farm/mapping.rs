//! One client stores into a mapping, while another writes the same bytes.
//!
//! A store changes only the second half of a record, and by what it finds in the first. So if a write
//! gets in between the fetch of the page and its write-back, the halves no longer match.

use std::rc::Rc;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use baton_client::{Access, File, Stale, Storing, UpperCache};
use baton_protocol::{Id, Kind, Tick};
use futures::FutureExt;
use futures::future::{BoxFuture, join, ready};
use parking_lot::Mutex;

use super::Farm;
use crate::nodes::{Actor, name};
use crate::world::{Pid, ms, now, sleep, world};

/// A store sets these bits of the second half.
const STORED: u8 = 0xc0;

/// A kernel that has one page of one file.
struct Mapping {
    this: Weak<Mapping>,
    id: Id,
    owner: OnceLock<(Pid, Weak<File>)>,
    state: Mutex<State>,
    /// No page is fetched while it is being written back.
    page_lock: futures::lock::Mutex<()>,
}

#[derive(Default)]
struct State {
    page: Option<[u8; 2]>,
    is_dirty: bool,
    revocations: u64,
    write_backs: usize,
    /// When the lease ends that covers the page. Nothing is promised of a write-back that is later.
    covered_until: Tick,
    /// Whether the last write-back was. One that is in time mends what an earlier one has mixed.
    was_late: bool,
    late_ones: u64,
}

impl Mapping {
    /// Fetches the page if need be, and stores into it.
    async fn store(&self, mapper: &Actor, file: &File) -> baton_client::Result<()> {
        if self.state.lock().page.is_none() {
            drop(self.page_lock.lock().await);
            let began = self.state.lock().revocations;
            mapper.client.prepare_to_map(self.id).await;
            file.check_room_for_stores()?;
            let found = file.read(0, 2).await?;
            let mut state = self.state.lock();
            if state.revocations != began || state.write_backs > 0 {
                return Ok(());
            }
            (state.page, state.covered_until) = (found[..].try_into().ok(), Tick(0));
        }
        let asked = mapper.pid.now().tick;
        let valid_for = match file.is_cached() {
            true => file.attr().now_or_never().and_then(Result::ok).map(|it| it.valid_for),
            false => None,
        };
        let state = &mut *self.state.lock();
        match (&mut state.page, valid_for) {
            (Some([first, second]), Some(valid_for)) => {
                *second = *first | STORED;
                state.is_dirty = true;
                state.covered_until = state.covered_until.max(asked + valid_for);
            }
            _ if !state.is_dirty => state.page = None,
            _ => {}
        }
        Ok(())
    }

    async fn write_back(self: Arc<Self>, page: Option<[u8; 2]>, covered_until: Tick) {
        let (pid, file) = self.owner.get().expect("it has had a page");
        let _locked = self.page_lock.lock().await;
        if let Some((page, file)) = page.zip(file.upgrade()) {
            let delay = world().dice.spread(ms(1) / 50, ms(30));
            sleep(delay).await;
            drop(file.write_back_runs(0, &page.to_vec().into(), &[const { 1..2 }]).await);
            let is_late = pid.now().tick >= covered_until;
            world().trace.count(if is_late { "mapping: late" } else { "mapping: written back" });
            let mut state = self.state.lock();
            state.was_late = is_late;
            state.late_ones += u64::from(is_late);
        }
        self.state.lock().write_backs -= 1;
    }
}

impl UpperCache for Mapping {
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, Vec<Storing>> {
        let (mut state, mut storing) = (self.state.lock(), Vec::new());
        if stale.contains(&Stale::Inode(self.id)) {
            state.revocations += 1;
            let dirty = state.page.take().filter(|_| std::mem::take(&mut state.is_dirty));
            if dirty.is_some() || state.write_backs > 0 {
                state.write_backs += 1;
                let this = self.this.upgrade().expect("it is in use");
                let dropped = this.write_back(dirty, state.covered_until).boxed();
                storing.push(Storing { file: self.id, dropped });
            }
        }
        ready(storing).boxed()
    }
}

impl Farm {
    pub(super) async fn store_and_write(self: Rc<Farm>, until: Duration) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        // To draw for it would change what every other seed does.
        if world().seed % 7 != 3 {
            return;
        }
        let (founder, dir) = (cluster.client(), self.any_dir());
        let Ok(entry) = founder.create(dir, &name("mapped"), Kind::File).await else { return };
        let (id, owner, state, page_lock) =
            (entry.id, OnceLock::new(), Mutex::default(), Default::default());
        let mapping =
            Arc::new_cyclic(|this| Mapping { this: this.clone(), id, owner, state, page_lock });
        let mapper = cluster.client_with(0, |options| options.upper_cache = Some(mapping.clone()));
        let (writer, pause) = (cluster.client(), cluster.settings.leases.read / 4);
        let mapped = Arc::new(mapper.client.open(id, Access::Write));
        mapping.owner.get_or_init(|| (mapper.pid, Arc::downgrade(&mapped)));
        let written = writer.client.open(id, Access::Write);

        let storing = async {
            while now() < until {
                drop(mapping.store(&mapper, &mapped).await);
                sleep(dice.spread(ms(1), pause)).await;
            }
        };
        let writing = async {
            for value in (1..!STORED).cycle().take_while(|_| now() < until) {
                drop(written.write(0, vec![value; 2].into()).await);
                sleep(dice.spread(ms(1), pause)).await;
                if dice.chance(0.2) {
                    cluster.wish(id.home(), self.any_shard());
                }
                let (was_late, late_ones) = {
                    let state = mapping.state.lock();
                    (state.was_late, state.late_ones)
                };
                if dice.chance(0.3)
                    && let Ok(found) = written.read(0, 2).await
                    && let [first, second] = found[..]
                {
                    let state = mapping.state.lock();
                    let is_excused =
                        was_late || state.late_ones > late_ones || state.write_backs > 0;
                    assert!(first == second & !STORED || is_excused, "a mixture: {found:?}");
                }
            }
        };
        join(storing, writing).await;
        drop((mapped, written));
        drop(join(mapper.client.sync_all(), writer.client.sync_all()).await);
        // The history knows nothing of these bytes.
        while founder.truncate(id, 0).await.is_err() {
            sleep(pause).await;
        }
    }
}
