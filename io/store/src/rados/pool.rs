//! A connection to one pool, and the calls on it that block.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_int};
use std::io;
use std::ptr::{null, null_mut};
use std::sync::Mutex;

use super::ffi::{Handle, Librados, librados};
use crate::url::PoolUrl;
use crate::{OpenError, key};

/// Set after the site's `ceph.conf` and before `CEPH_ARGS`, which can therefore override them.
const OPTIONS: [(&CStr, &CStr); 7] = [
    // Ask the monitors early whether a silent daemon has been marked down. By default a frozen one
    // stalls a log for 15 s.
    (c"objecter_tick_interval", c"0.25"),
    (c"objecter_timeout", c"1"),
    // By default librados waits for ever.
    (c"client_mount_timeout", c"10"),
    (c"rados_mon_op_timeout", c"10"),
    // Only listings and reads of blocks wait so long. We give all else up sooner.
    (c"rados_osd_op_timeout", c"600"),
    // At its own limits librados blocks the caller, which is a runtime's thread. Lanes do not.
    (c"objecter_inflight_ops", c"0"),
    (c"objecter_inflight_op_bytes", c"0"),
];

/// Lives as long as the process, so that no operation can outlive it, and is shared by every store
/// handle with the same URL.
pub struct Pool {
    pub api: &'static Librados,
    cluster: Handle,
    /// Unlike its name, this stays when the pool is renamed.
    pub id: i64,
    namespace: CString,
    pub io: Handle,
    /// One for each shard whose log this process has touched.
    logs: Mutex<BTreeMap<String, Handle>>,
}

// SAFETY: librados allows its handles to be used from any number of threads, once set up.
unsafe impl Send for Pool {}
unsafe impl Sync for Pool {}

impl Pool {
    pub fn shared(url: &PoolUrl) -> Result<&'static Self, OpenError> {
        static POOLS: Mutex<BTreeMap<PoolUrl, &'static Pool>> = Mutex::new(BTreeMap::new());
        let pools = || POOLS.lock().expect("nothing panics under this lock");
        if let Some(pool) = pools().get(url) {
            return Ok(pool);
        }
        let pool = Self::connect(url)?;
        Ok(pools().entry(url.clone()).or_insert_with(|| Box::leak(Box::new(pool))))
    }

    fn connect(url: &PoolUrl) -> Result<Self, OpenError> {
        let explain = |why: String, error: io::Error| OpenError {
            why: format!("{url}: {why}"),
            may_pass: error.kind() == io::ErrorKind::TimedOut,
        };
        let mut pool =
            Self::configure(url).map_err(|why| OpenError::new(format!("{url}: {why}")))?;
        // SAFETY: the handle has been made and configured.
        check(unsafe { (pool.api.connect)(pool.cluster) }).map_err(|error| {
            let why = format!(
                "cannot reach Ceph ({error}): check that `ceph status` works here for this user, \
                 with the same CEPH_ID, and that this user can read its keyring"
            );
            explain(why, error)
        })?;
        pool.open(&url.pool).map_err(|error| {
            let advice = format!("make it with `ceph osd pool create {}`", url.pool);
            explain(format!("cannot open the pool ({error}): {advice}"), error)
        })?;
        Ok(pool)
    }

    fn configure(url: &PoolUrl) -> Result<Self, String> {
        let api = librados()?;
        let text = |text: &str| CString::new(text).map_err(|error| error.to_string());
        let pointer = |text: &Option<CString>| text.as_deref().map_or(null(), CStr::as_ptr);
        let namespace = text(&url.namespace)?;
        let conf = url.conf.as_deref().map(text).transpose()?;
        url.conf.as_deref().map(super::conf::check_environment).transpose()?;
        let user = std::env::var("CEPH_ID").ok().as_deref().map(text).transpose()?;

        let mut pool = Self {
            api,
            cluster: null_mut(),
            id: 0,
            namespace,
            io: null_mut(),
            logs: Mutex::default(),
        };
        // SAFETY: every string outlives its call, and each handle is made before it is used.
        unsafe {
            check((api.create)(&mut pool.cluster, pointer(&user)))
                .map_err(|error| format!("cannot start librados: {error}"))?;
            check((api.conf_read_file)(pool.cluster, pointer(&conf))).map_err(|error| {
                format!("cannot read ceph.conf ({error}): set CEPH_CONF to its path")
            })?;
            for (option, value) in OPTIONS {
                check((api.conf_set)(pool.cluster, option.as_ptr(), value.as_ptr()))
                    .map_err(|error| format!("librados refuses {option:?}: {error}"))?;
            }
            check((api.conf_parse_env)(pool.cluster, null()))
                .map_err(|error| format!("cannot use CEPH_ARGS: {error}"))?;
        }
        Ok(pool)
    }

    fn open(&mut self, name: &str) -> io::Result<()> {
        let name = CString::new(name)?;
        // SAFETY: the cluster is connected, and the string outlives the call.
        self.id = unsafe { (self.api.pool_lookup)(self.cluster, name.as_ptr()) };
        check(self.id.min(0) as _)?;
        self.io = self.context()?;
        Ok(())
    }

    fn context(&self) -> io::Result<Handle> {
        let mut io = null_mut();
        // SAFETY: the cluster is connected, and librados copies the strings.
        unsafe {
            check((self.api.ioctx_create2)(self.cluster, self.id, &mut io))?;
            (self.api.ioctx_set_namespace)(io, self.namespace.as_ptr());
        }
        Ok(io)
    }

    /// Each log stays in one placement group. One that was spread over all of them would wait for
    /// any daemon of the pool that freezes, and so would every other log.
    pub fn context_for(&self, key: &str) -> io::Result<Handle> {
        let Some(log) = key::log_of(key) else { return Ok(self.io) };
        let mut logs = self.logs.lock().expect("nothing panics under this lock");
        if let Some(io) = logs.get(log) {
            return Ok(*io);
        }
        let (locator, io) = (CString::new(log)?, self.context()?);
        // SAFETY: no other thread has the handle yet, and librados copies the string.
        unsafe { (self.api.ioctx_locator_set_key)(io, locator.as_ptr()) };
        logs.insert(log.into(), io);
        Ok(io)
    }

    /// A pool keeps its number when it is renamed, and no other pool of its cluster ever gets it.
    pub fn site(&self) -> String {
        let mut cluster = [0_u8; 64];
        // SAFETY: the pool is open, and librados writes no more than the length that it is given.
        unsafe {
            (self.api.cluster_fsid)(self.cluster, cluster.as_mut_ptr().cast(), cluster.len())
        };
        let cluster = CStr::from_bytes_until_nul(&cluster).unwrap_or_default().to_string_lossy();
        let namespace = self.namespace.to_string_lossy();
        let slash = if namespace.is_empty() { "" } else { "/" };
        format!("pool {}{slash}{namespace} of Ceph cluster {cluster}", self.id)
    }

    /// Looks only at our copy of the cluster's map, unless the pool is missing from it.
    pub fn is_gone(&self) -> bool {
        let mut name = [0; 256];
        // SAFETY: librados writes no more than the length that it is given.
        let code = unsafe { (self.api.ioctx_get_pool_name)(self.io, name.as_mut_ptr(), 256) };
        code < 0 && code != -libc::ERANGE
    }

    /// The output of `ceph df detail --format json`.
    pub fn df(&self) -> io::Result<Vec<u8>> {
        let command = [cr#"{"prefix": "df", "detail": "detail", "format": "json"}"#.as_ptr()];
        let (mut output, mut len) = (null_mut(), 0);
        // SAFETY: librados allocates `len` bytes at `output`, which we copy and give back.
        unsafe {
            let code = (self.api.mon_command)(
                self.cluster,
                command.as_ptr(),
                1,
                null(),
                0,
                &mut output,
                &mut len,
                null_mut(),
                null_mut(),
            );
            let mut json = Vec::new();
            if !output.is_null() {
                json.extend(std::slice::from_raw_parts(output.cast::<u8>(), len));
                (self.api.buffer_free)(output);
            }
            check(code).map(|()| json)
        }
    }

    pub fn names(&'static self) -> io::Result<Names> {
        let mut cursor = null_mut();
        // SAFETY: the pool outlives the cursor.
        check(unsafe { (self.api.nobjects_list_open)(self.io, &mut cursor) })?;
        Ok(Names { api: self.api, cursor })
    }
}

/// Only a pool that never carried an operation is dropped.
impl Drop for Pool {
    fn drop(&mut self) {
        if !self.cluster.is_null() {
            // SAFETY: nothing else holds the handle.
            unsafe { (self.api.shutdown)(self.cluster) }
        }
    }
}

/// The names of all objects in the namespace.
pub struct Names {
    api: &'static Librados,
    cursor: Handle,
}

// SAFETY: a cursor belongs to no thread, and `&mut` keeps it to one at a time.
unsafe impl Send for Names {}

impl Iterator for Names {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut name = null();
        // SAFETY: the name is valid until the next call on the cursor, and is copied before.
        unsafe {
            let code =
                (self.api.nobjects_list_next)(self.cursor, &mut name, null_mut(), null_mut());
            (code != -libc::ENOENT)
                .then(|| check(code).map(|()| CStr::from_ptr(name).to_string_lossy().into_owned()))
        }
    }
}

impl Drop for Names {
    fn drop(&mut self) {
        // SAFETY: the cursor is open.
        unsafe { (self.api.nobjects_list_close)(self.cursor) }
    }
}

pub fn check(code: c_int) -> io::Result<()> {
    if code < 0 { Err(io::Error::from_raw_os_error(-code)) } else { Ok(()) }
}
