//! Lists a pool slice by slice. A slice is a range of the hashes of names, so it stays the same whatever
//! happens to the pool.

use std::io;
use std::ptr::null;

use futures::{StreamExt, TryStreamExt, stream};

use super::ffi::{Handle, ListItem};
use super::pool::{Pool, check};
use super::{LIST_BATCH, TALLY, segments};
use crate::backend::{failure, on_a_thread};
use crate::{Share, Stop, Tour};

const SLICES: usize = 1024;

pub fn tour(pool: &'static Pool, prefix: &str, from: &str, share: Share) -> Tour {
    let prefix = prefix.to_owned();
    let stops_in = move |number: usize| {
        let batches = stream::try_unfold(Slice::new(pool, number), |mut slice| {
            on_a_thread(move || Ok(slice.next_batch().map_err(failure)?.map(|it| (it, slice))))
        });
        let keys = batches.map_ok(|names| stream::iter(names).map(|it| Ok(Stop::Key(it))));
        keys.try_flatten().chain(stream::iter([Ok(Stop::Mark((number + 1).to_string()))]))
    };
    let is_wanted = move |stop: &Stop| match stop {
        Stop::Key(name) => {
            name.starts_with(&prefix) && name != TALLY && !segments::is_segment(name)
        }
        Stop::Mark(_) => true,
    };
    let slices = (from.parse().unwrap_or(0)..SLICES).filter(move |it| share.has(*it));
    let stops = stream::iter(slices).flat_map(stops_in);
    stops.try_filter(move |stop| std::future::ready(is_wanted(stop))).boxed()
}

/// What is left of one.
struct Slice {
    pool: &'static Pool,
    next: Handle,
    end: Handle,
}

// SAFETY: a cursor belongs to no thread, and `&mut` keeps it to one at a time.
unsafe impl Send for Slice {}

impl Slice {
    fn new(pool: &'static Pool, number: usize) -> Slice {
        let (api, io) = (pool.api, pool.io);
        // SAFETY: the last call writes into two cursors that exist, and keeps none.
        unsafe {
            let [all, mut it] = [(); 2].map(|()| Slice {
                pool,
                next: (api.object_list_begin)(io),
                end: (api.object_list_end)(io),
            });
            (api.object_list_slice)(
                io,
                all.next,
                all.end,
                number,
                SLICES,
                &mut it.next,
                &mut it.end,
            );
            it
        }
    }

    /// `None` at the end.
    fn next_batch(&mut self) -> io::Result<Option<Vec<String>>> {
        let (api, io, start, end) = (self.pool.api, self.pool.io, self.next, self.end);
        let mut items = Vec::<ListItem>::with_capacity(LIST_BATCH);
        // SAFETY: it fills in as many items as it says, and their names are copied before they are freed.
        unsafe {
            if (api.object_list_cursor_cmp)(io, start, end) >= 0 {
                return Ok(None);
            }
            let room = items.as_mut_ptr();
            let count =
                (api.object_list)(io, start, end, LIST_BATCH, null(), 0, room, &mut self.next);
            check(count)?;
            items.set_len(count as usize);
            let bytes = items.iter().map(|it| std::slice::from_raw_parts(it.name, it.name_len));
            let names = bytes.map(|it| String::from_utf8_lossy(it).into_owned()).collect();
            (api.object_list_free)(items.len(), items.as_mut_ptr());
            Ok(Some(names))
        }
    }
}

impl Drop for Slice {
    fn drop(&mut self) {
        for cursor in [self.next, self.end] {
            // SAFETY: it is ours.
            unsafe { (self.pool.api.object_list_cursor_free)(self.pool.io, cursor) }
        }
    }
}
