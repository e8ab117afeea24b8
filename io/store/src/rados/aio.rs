//! Reads and writes as futures. No thread waits for one.
//!
//! librados owns an operation's [`Pending`] from submission to callback, so a future can be dropped
//! at any time without freeing memory that is still being written to. That cancels the operation, so
//! that librados does not send it again. A daemon that has it may still carry it out.

use std::ffi::{CStr, CString, c_int, c_void};
use std::io;
use std::ptr::{null, null_mut};

use tokio::sync::oneshot;

use super::ffi::{CREATE_EXCLUSIVE, CREATE_IF_ABSENT, EQUALS, Handle, Librados};
use super::pool::{Pool, check};

#[derive(Default)]
pub struct Outcome {
    pub version: u64,
    /// Of the whole object, after a read.
    pub size: u64,
    pub body: Vec<u8>,
    /// Those of the object's entries (its "omap") that were asked for, in order.
    pub entries: Vec<(String, Vec<u8>)>,
}

pub enum Write<'a> {
    Replace(&'a [u8]),
    Create(&'a [u8]),
    Append(&'a [u8]),
    Swap {
        version: u64,
        body: &'a [u8],
    },
    Remove,
    RemoveVersion(u64),
    /// Creates the object if need be. With `is_new` it fails with `ECANCELED` if the entry is
    /// there, and not empty.
    SetEntry {
        name: &'a CStr,
        value: &'a [u8],
        is_new: bool,
    },
    RemoveEntries(&'a [CString]),
}

pub enum Entries<'a> {
    Named(&'a CStr),
    After { name: &'a CStr, at_most: u64 },
}

struct Pending {
    api: &'static Librados,
    outcome: Outcome,
    bytes_read: usize,
    cursor: Cursor,
    reply: oneshot::Sender<io::Result<Outcome>>,
}

/// An operation that librados has been given.
struct Submitted {
    api: &'static Librados,
    io: Handle,
    completion: Handle,
    has_ended: bool,
}

// SAFETY: librados allows both handles to be used from any thread.
unsafe impl Send for Submitted {}

impl Submitted {
    fn ended(mut self) {
        self.has_ended = true;
    }
}

impl Drop for Submitted {
    fn drop(&mut self) {
        // SAFETY: a pool is never dropped once it has been used, and librados keeps a reference of
        // its own to the completion until the callback has returned.
        unsafe {
            if !self.has_ended {
                (self.api.aio_cancel)(self.io, self.completion);
            }
            (self.api.aio_release)(self.completion);
        }
    }
}

/// Over an object's entries.
struct Cursor {
    api: &'static Librados,
    /// Null unless they were asked for.
    handle: Handle,
    code: c_int,
}

impl Cursor {
    /// Only once the operation has succeeded.
    unsafe fn collect(&mut self) -> io::Result<Vec<(String, Vec<u8>)>> {
        check(self.code)?;
        let (mut entries, mut name, mut value, mut len) = (Vec::new(), null(), null(), 0);
        // SAFETY: a name and its value are valid as long as the cursor, and the last name is null.
        unsafe {
            while !self.handle.is_null() {
                check((self.api.omap_get_next)(self.handle, &mut name, &mut value, &mut len))?;
                if name.is_null() {
                    break;
                }
                let value =
                    if len > 0 { std::slice::from_raw_parts(value.cast(), len) } else { &[] };
                entries.push((CStr::from_ptr(name).to_string_lossy().into_owned(), value.to_vec()));
            }
        }
        Ok(entries)
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        if !self.handle.is_null() {
            // SAFETY: the operation that fills it has ended, or never started.
            unsafe { (self.api.omap_get_end)(self.handle) }
        }
    }
}

impl Pool {
    /// Reads up to `len` bytes, and the size of the same state of the object.
    pub async fn read(&self, key: &str, offset: u64, len: usize) -> io::Result<Outcome> {
        let (api, name) = (self.api, CString::new(key)?);
        // SAFETY: everything that librados writes to is inside `pending`.
        self.submit(key, Vec::with_capacity(len), |io, completion, pending| unsafe {
            let op = (api.create_read_op)();
            (api.read_op_stat)(op, &raw mut (*pending).outcome.size, null_mut(), null_mut());
            // To RADOS, a length of zero means everything.
            if len > 0 {
                let buffer = (*pending).outcome.body.as_mut_ptr().cast();
                let filled = &raw mut (*pending).bytes_read;
                (api.read_op_read)(op, offset, len, buffer, filled, null_mut());
            }
            let code = (api.aio_read_op_operate)(op, io, completion, name.as_ptr(), 0);
            (api.release_read_op)(op);
            code
        })
        .await
    }

    pub async fn read_entries(&self, key: &str, which: Entries<'_>) -> io::Result<Outcome> {
        let (api, object) = (self.api, CString::new(key)?);
        // SAFETY: librados copies the names, and all that it writes to is inside `pending`.
        self.submit(key, Vec::new(), |io, completion, pending| unsafe {
            let op = (api.create_read_op)();
            let cursor = &raw mut (*pending).cursor.handle;
            let code = &raw mut (*pending).cursor.code;
            match which {
                Entries::Named(name) => {
                    (api.read_op_omap_get_vals_by_keys)(op, &name.as_ptr(), 1, cursor, code);
                }
                Entries::After { name, at_most } => {
                    let (after, prefix, more) = (name.as_ptr(), c"".as_ptr(), null_mut());
                    (api.read_op_omap_get_vals2)(op, after, prefix, at_most, cursor, more, code);
                }
            }
            let code = (api.aio_read_op_operate)(op, io, completion, object.as_ptr(), 0);
            (api.release_read_op)(op);
            code
        })
        .await
    }

    /// Returns the object's new version.
    pub async fn write(&self, key: &str, write: Write<'_>, flags: c_int) -> io::Result<u64> {
        let (api, name) = (self.api, CString::new(key)?);
        // SAFETY: librados copies the name and the body before it returns.
        let outcome = self.submit(key, Vec::new(), |io, completion, _| unsafe {
            let op = (api.create_write_op)();
            let fill =
                |body: &[u8]| (api.write_op_write_full)(op, body.as_ptr().cast(), body.len());
            match write {
                Write::Replace(body) => fill(body),
                Write::Create(body) => {
                    (api.write_op_create)(op, CREATE_EXCLUSIVE, null());
                    fill(body);
                }
                Write::Append(body) => (api.write_op_append)(op, body.as_ptr().cast(), body.len()),
                Write::Swap { version, body } => {
                    (api.write_op_assert_exists)(op);
                    (api.write_op_assert_version)(op, version);
                    fill(body);
                }
                Write::Remove => (api.write_op_remove)(op),
                Write::RemoveVersion(version) => {
                    (api.write_op_assert_exists)(op);
                    (api.write_op_assert_version)(op, version);
                    (api.write_op_remove)(op);
                }
                Write::SetEntry { name, value, is_new } => {
                    let name = name.as_ptr();
                    (api.write_op_create)(op, CREATE_IF_ABSENT, null());
                    if is_new {
                        (api.write_op_omap_cmp)(op, name, EQUALS, c"".as_ptr(), 0, null_mut());
                    }
                    (api.write_op_omap_set)(op, &name, &value.as_ptr().cast(), &value.len(), 1);
                }
                Write::RemoveEntries(names) => {
                    let names: Vec<_> = names.iter().map(|name| name.as_ptr()).collect();
                    (api.write_op_assert_exists)(op);
                    (api.write_op_omap_rm_keys)(op, names.as_ptr(), names.len());
                }
            }
            let name = name.as_ptr();
            let code = (api.aio_write_op_operate)(op, io, completion, name, null_mut(), flags);
            (api.release_write_op)(op);
            code
        });
        Ok(outcome.await?.version)
    }

    async fn submit(
        &self,
        key: &str,
        body: Vec<u8>,
        start: impl FnOnce(Handle, Handle, *mut Pending) -> c_int,
    ) -> io::Result<Outcome> {
        let (reply, replied) = oneshot::channel();
        let outcome = Outcome { body, ..Outcome::default() };
        // SAFETY: the callback frees `pending`. It runs exactly once if the operation starts, and
        // otherwise never.
        let submitted = unsafe {
            let io = self.context_for(key)?;
            let cursor = Cursor { api: self.api, handle: null_mut(), code: 0 };
            let pending = Pending { api: self.api, outcome, bytes_read: 0, cursor, reply };
            let pending = Box::into_raw(Box::new(pending));
            let mut completion = null_mut();
            let made = (self.api.aio_create_completion2)(pending.cast(), done, &mut completion);
            check(made).expect("making a completion only allocates");
            if let Err(error) = check(start(io, completion, pending)) {
                (self.api.aio_release)(completion);
                drop(Box::from_raw(pending));
                return Err(error);
            }
            Submitted { api: self.api, io, completion, has_ended: false }
        };
        let outcome = replied.await;
        submitted.ended();
        match outcome.map_err(io::Error::other)? {
            // librados gives the same error for a missing pool, which must not pass for an empty one.
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.is_gone() => {
                Err(io::Error::new(io::ErrorKind::PermissionDenied, "the pool has been deleted"))
            }
            outcome => outcome,
        }
    }
}

unsafe extern "C" fn done(completion: Handle, pending: *mut c_void) {
    // SAFETY: `submit` gave us `pending`, and librados has filled `bytes_read` bytes of the body.
    unsafe {
        let Pending { api, mut outcome, bytes_read, mut cursor, reply } =
            *Box::from_raw(pending.cast());
        let result = check((api.aio_get_return_value)(completion)).and_then(|()| {
            assert!(bytes_read <= outcome.body.capacity());
            outcome.body.set_len(bytes_read);
            outcome.entries = cursor.collect()?;
            outcome.version = (api.aio_get_version)(completion);
            Ok(outcome)
        });
        let _ = reply.send(result);
    }
}
