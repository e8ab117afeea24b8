//! Reads and writes as futures. No thread waits for one.
//!
//! librados owns an operation's [`Pending`] from submission to callback, so a future can be dropped
//! at any time without freeing memory that is still being written to.
//!
//! A short log record is kept in an attribute of an empty object. BlueStore then commits it with
//! one flush of its disk instead of two, and allocates nothing that trimming must free.

use std::ffi::{CStr, CString, c_int, c_void};
use std::io;
use std::ptr::{null, null_mut};

use tokio::sync::oneshot;

use super::ffi::{CREATE_EXCLUSIVE, Handle, Librados};
use super::pool::{Pool, check};
use crate::key;

/// It counts only while the object is empty.
const BODY: &CStr = c"body";
const ATTRIBUTE_MAX: usize = 4 << 10;

#[derive(Default)]
pub struct Outcome {
    pub version: u64,
    /// Of the whole object, after a read.
    pub size: u64,
    pub body: Vec<u8>,
    attribute: Option<Vec<u8>>,
}

pub enum Write<'a> {
    Replace(&'a [u8]),
    Create(&'a [u8]),
    Swap { version: u64, body: &'a [u8] },
    Remove,
}

struct Pending {
    api: &'static Librados,
    outcome: Outcome,
    bytes_read: usize,
    attributes: Attributes,
    reply: oneshot::Sender<io::Result<Outcome>>,
}

/// Null unless they were asked for.
struct Attributes(&'static Librados, Handle);

impl Attributes {
    /// Only once the read has succeeded.
    unsafe fn body(&mut self) -> Option<Vec<u8>> {
        let (mut name, mut value, mut len) = (null(), null(), 0);
        // SAFETY: a name and its value are valid until the next call, and the last name is null.
        unsafe {
            while !self.1.is_null()
                && (self.0.getxattrs_next)(self.1, &mut name, &mut value, &mut len) == 0
                && !name.is_null()
            {
                if CStr::from_ptr(name) == BODY && len > 0 {
                    return Some(std::slice::from_raw_parts(value.cast(), len).to_vec());
                }
            }
        }
        None
    }
}

impl Drop for Attributes {
    fn drop(&mut self) {
        if !self.1.is_null() {
            // SAFETY: the operation that fills it has ended, or never started.
            unsafe { (self.0.getxattrs_end)(self.1) }
        }
    }
}

impl Pool {
    /// Reads up to `len` bytes, and the size of the same state of the object.
    pub async fn read(
        &self,
        key: &str,
        offset: u64,
        len: usize,
        flags: c_int,
    ) -> io::Result<Outcome> {
        let (api, name) = (self.api, CString::new(key)?);
        // SAFETY: everything that librados writes to is inside `pending`.
        let read = self.submit(key, Vec::with_capacity(len), |io, completion, pending| unsafe {
            let op = (api.create_read_op)();
            (api.read_op_stat)(op, &raw mut (*pending).outcome.size, null_mut(), null_mut());
            // To RADOS, a length of zero means everything.
            if len > 0 {
                let buffer = (*pending).outcome.body.as_mut_ptr().cast();
                let filled = &raw mut (*pending).bytes_read;
                (api.read_op_read)(op, offset, len, buffer, filled, null_mut());
            }
            if key::is_log(key) {
                (api.read_op_getxattrs)(op, &raw mut (*pending).attributes.1, null_mut());
            }
            let code = (api.aio_read_op_operate)(op, io, completion, name.as_ptr(), flags);
            (api.release_read_op)(op);
            code
        });
        let mut outcome = read.await?;
        if let (0, Some(whole)) = (outcome.size, outcome.attribute.take()) {
            outcome.size = whole.len() as u64;
            outcome.body = whole.into_iter().skip(offset as usize).take(len).collect();
        }
        Ok(outcome)
    }

    /// Returns the object's new version.
    pub async fn write(&self, key: &str, write: Write<'_>, flags: c_int) -> io::Result<u64> {
        let (api, name) = (self.api, CString::new(key)?);
        // SAFETY: librados copies the name and the body before it returns.
        let outcome = self.submit(key, Vec::new(), |io, completion, _| unsafe {
            let op = (api.create_write_op)();
            let is_new = matches!(write, Write::Create(_));
            let fill = |body: &[u8]| {
                if !key::is_log(key) || body.len() > ATTRIBUTE_MAX {
                    return (api.write_op_write_full)(op, body.as_ptr().cast(), body.len());
                }
                (api.write_op_setxattr)(op, BODY.as_ptr(), body.as_ptr().cast(), body.len());
                if !is_new {
                    (api.write_op_truncate)(op, 0);
                }
            };
            match write {
                Write::Replace(body) => fill(body),
                Write::Create(body) => {
                    (api.write_op_create)(op, CREATE_EXCLUSIVE, null());
                    fill(body);
                }
                Write::Swap { version, body } => {
                    (api.write_op_assert_exists)(op);
                    (api.write_op_assert_version)(op, version);
                    fill(body);
                }
                Write::Remove => (api.write_op_remove)(op),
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
        // SAFETY: the callback frees the completion and `pending`. It runs exactly once if the
        // operation starts, and otherwise never.
        unsafe {
            let io = self.context_for(key)?;
            let attributes = Attributes(self.api, null_mut());
            let pending = Pending { api: self.api, outcome, bytes_read: 0, attributes, reply };
            let pending = Box::into_raw(Box::new(pending));
            let mut completion = null_mut();
            let made = (self.api.aio_create_completion2)(pending.cast(), done, &mut completion);
            check(made).expect("making a completion only allocates");
            if let Err(error) = check(start(io, completion, pending)) {
                (self.api.aio_release)(completion);
                drop(Box::from_raw(pending));
                return Err(error);
            }
        }
        replied.await.map_err(io::Error::other)?
    }
}

unsafe extern "C" fn done(completion: Handle, pending: *mut c_void) {
    // SAFETY: `submit` gave us `pending`, and librados has filled `bytes_read` bytes of the body.
    unsafe {
        let Pending { api, mut outcome, bytes_read, mut attributes, reply } =
            *Box::from_raw(pending.cast());
        let result = check((api.aio_get_return_value)(completion)).map(|()| {
            assert!(bytes_read <= outcome.body.capacity());
            outcome.body.set_len(bytes_read);
            outcome.attribute = attributes.body();
            outcome.version = (api.aio_get_version)(completion);
            outcome
        });
        (api.aio_release)(completion);
        let _ = reply.send(result);
    }
}
