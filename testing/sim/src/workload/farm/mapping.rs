//! Two clients store into a mapping, while another writes the same bytes.
//!
//! A store changes only the second half of a record, and by what it finds in the first. So if a write
//! gets in between the fetch of the page and its write-back, the halves no longer match.

use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_client::{Access, File, Stale, UpperCache};
use baton_protocol::{Id, Kind};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join, join_all, ready};
use parking_lot::Mutex;

use super::Farm;
use crate::nodes::{Actor, name};
use crate::world::{ms, now, sleep, world};

/// A store sets these bits of the second half.
const STORED: u8 = 0xc0;

/// A kernel that has one page of one file. It stores into it whatever has become of the leases.
struct Mapping {
    this: Weak<Mapping>,
    id: Id,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With the handle through which it was fetched.
    page: Option<([u8; 2], Weak<File>)>,
    is_dirty: bool,
    drops: u64,
    write_backs: usize,
}

impl Mapping {
    /// Fetches the page if need be, and stores into it.
    async fn store(&self, mapper: &Actor, file: &Arc<File>) -> baton_client::Result<()> {
        if self.state.lock().page.is_none() {
            self.until_written_back().await;
            let began = self.state.lock().drops;
            mapper.client.prepare_to_map(self.id).await?;
            file.check_room_for_stores()?;
            let found = file.read(0, 2).await?;
            let mut state = self.state.lock();
            if state.drops != began {
                return Ok(());
            }
            state.page = found[..].try_into().ok().map(|page| (page, Arc::downgrade(file)));
        }
        let state = &mut *self.state.lock();
        if let Some(([first, second], _)) = &mut state.page {
            (*second, state.is_dirty) = (*first | STORED, true);
        }
        Ok(())
    }

    async fn until_written_back(&self) {
        while self.state.lock().write_backs > 0 {
            sleep(ms(5)).await;
        }
    }

    /// Returns the write-back that the drop must wait for, if there is any.
    fn drop_page(&self) -> Option<BoxFuture<'static, ()>> {
        let (this, mut state) = (self.this.upgrade()?, self.state.lock());
        state.drops += 1;
        let dirty = state.page.take().filter(|_| std::mem::take(&mut state.is_dirty));
        state.write_backs += usize::from(dirty.is_some());
        let write_back = async move {
            if let Some((page, file)) = dirty {
                let delay = world().dice.spread(ms(1) / 50, ms(30));
                sleep(delay).await;
                if let Some(file) = file.upgrade() {
                    let page = page.to_vec().into();
                    let is_taken = file.write_back_runs(0, &page, &[const { 1..2 }]).await.is_ok();
                    world().trace.count(if is_taken {
                        "mapping: written back"
                    } else {
                        "mapping: refused"
                    });
                }
                this.state.lock().write_backs -= 1;
            }
            this.until_written_back().await;
        };
        (state.write_backs > 0).then(|| write_back.boxed())
    }
}

impl UpperCache for Mapping {
    /// A dirty page stays for as long as it may.
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        if stale.contains(&Stale::Inode(self.id)) && !self.state.lock().is_dirty {
            drop(self.drop_page());
        }
        ready(()).boxed()
    }

    fn take_pages_back(&self, _: Id) -> BoxFuture<'static, ()> {
        self.drop_page().unwrap_or_else(|| ready(()).boxed())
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
        let id = entry.id;
        let mappers = [(); 2].map(|()| {
            let mapping =
                Arc::new_cyclic(|this| Mapping { this: this.clone(), id, state: Mutex::default() });
            (cluster.client_with(0, |options| options.upper_cache = Some(mapping.clone())), mapping)
        });
        let (writer, pause) = (cluster.client(), cluster.settings.leases.read / 4);
        let mut written = writer.client.open(id, Access::Write);

        let storing = join_all(mappers.iter().map(async |(mapper, mapping)| {
            let mut mapped = Arc::new(mapper.client.open(id, Access::Write));
            while now() < until {
                drop(mapping.store(mapper, &mapped).await);
                sleep(dice.spread(ms(1), pause)).await;
                if mapped.check_generation().is_err() {
                    // What is opened after an expiry has pages of its own.
                    OptionFuture::from(mapping.drop_page()).await;
                    mapped = Arc::new(mapper.client.open(id, Access::Write));
                }
            }
        }));
        let writing = async {
            for value in (1..!STORED).cycle().take_while(|_| now() < until) {
                drop(written.write(0, vec![value; 2].into()).await);
                sleep(dice.spread(ms(1), pause)).await;
                if dice.chance(0.2) {
                    cluster.wish(id.home(), self.any_shard());
                }
                if written.check_generation().is_err() {
                    written = writer.client.open(id, Access::Write);
                }
                if dice.chance(0.3)
                    && let Ok(found) = written.read(0, 2).await
                    && let [first, second] = found[..]
                {
                    assert!(first == second & !STORED, "a mixture: {found:?}");
                }
            }
        };
        join(storing, writing).await;
        drop(written);
        let clients = mappers.iter().map(|(mapper, _)| mapper).chain([&writer]);
        drop(join_all(clients.map(|it| it.client.sync_all())).await);
        // The history knows nothing of these bytes.
        while founder.truncate(id, 0).await.is_err() {
            sleep(pause).await;
        }
    }
}
