//! The part of `rados/librados.h` that we call, looked up at run time so that `baton` builds and
//! runs on machines without Ceph.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::sync::OnceLock;

use libloading::Library;

/// Every `rados_*_t` is an opaque pointer.
pub type Handle = *mut c_void;
pub type Callback = unsafe extern "C" fn(completion: Handle, argument: *mut c_void);
type Text = *const c_char;

pub const CREATE_IF_ABSENT: c_int = 0;
pub const CREATE_EXCLUSIVE: c_int = 1;
pub const EQUALS: u8 = 1;
/// On a full pool, fail instead of waiting for room.
pub const FULL_TRY: c_int = 64;
/// On a full pool, write into the margin that Ceph keeps for metadata servers.
const FULL_FORCE: c_int = 128;
/// For metadata and deletions. A daemon that is past its fail-safe ratio drops a write without an
/// answer unless it has `FULL_TRY`, and blocks can take it there before the pool is marked full.
pub const EVEN_IF_FULL: c_int = FULL_FORCE | FULL_TRY;

#[repr(C)]
pub struct ListItem {
    pub name_len: usize,
    pub name: *const u8,
    /// The same two for its namespace, and for its locator.
    _rest: [usize; 4],
}

macro_rules! functions {
    ($(fn $name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Librados {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _loaded: Library,
        }

        fn load() -> Result<Librados, libloading::Error> {
            // SAFETY: version 2 of the library has these signatures, and is never unloaded.
            unsafe {
                let library = Library::new("librados.so.2")?;
                Ok(Librados {
                    $($name: *library.get(concat!("rados_", stringify!($name)).as_bytes())?,)*
                    _loaded: library,
                })
            }
        }
    };
}

functions! {
    fn create(*mut Handle, Text) -> c_int;
    fn conf_read_file(Handle, Text) -> c_int;
    fn conf_parse_env(Handle, Text) -> c_int;
    fn conf_set(Handle, Text, Text) -> c_int;
    fn connect(Handle) -> c_int;
    fn shutdown(Handle);
    fn cluster_fsid(Handle, *mut c_char, usize) -> c_int;
    fn mon_command(
        Handle, *const Text, usize, Text, usize, *mut *mut c_char, *mut usize, *mut *mut c_char,
        *mut usize
    ) -> c_int;
    fn buffer_free(*mut c_char);

    fn pool_lookup(Handle, Text) -> i64;
    fn ioctx_create2(Handle, i64, *mut Handle) -> c_int;
    fn ioctx_get_pool_name(Handle, *mut c_char, c_uint) -> c_int;
    fn ioctx_set_namespace(Handle, Text);
    fn ioctx_locator_set_key(Handle, Text);
    fn nobjects_list_open(Handle, *mut Handle) -> c_int;
    fn nobjects_list_next(Handle, *mut Text, *mut Text, *mut Text) -> c_int;
    fn nobjects_list_close(Handle);
    fn object_list_begin(Handle) -> Handle;
    fn object_list_end(Handle) -> Handle;
    fn object_list_slice(Handle, Handle, Handle, usize, usize, *mut Handle, *mut Handle);
    fn object_list(Handle, Handle, Handle, usize, Text, usize, *mut ListItem, *mut Handle) -> c_int;
    fn object_list_free(usize, *mut ListItem);
    fn object_list_cursor_cmp(Handle, Handle, Handle) -> c_int;
    fn object_list_cursor_free(Handle, Handle);

    fn aio_create_completion2(*mut c_void, Callback, *mut Handle) -> c_int;
    fn aio_get_return_value(Handle) -> c_int;
    fn aio_get_version(Handle) -> u64;
    fn aio_cancel(Handle, Handle) -> c_int;
    fn aio_release(Handle);

    fn create_write_op() -> Handle;
    fn write_op_create(Handle, c_int, Text);
    fn write_op_assert_exists(Handle);
    fn write_op_assert_version(Handle, u64);
    fn write_op_write_full(Handle, Text, usize);
    fn write_op_append(Handle, Text, usize);
    fn write_op_omap_cmp(Handle, Text, u8, Text, usize, *mut c_int);
    fn write_op_omap_set(Handle, *const Text, *const Text, *const usize, usize);
    fn write_op_omap_rm_keys(Handle, *const Text, usize);
    fn write_op_remove(Handle);
    fn aio_write_op_operate(Handle, Handle, Handle, Text, *mut c_void, c_int) -> c_int;
    fn release_write_op(Handle);

    fn create_read_op() -> Handle;
    fn read_op_stat(Handle, *mut u64, *mut c_void, *mut c_int);
    fn read_op_read(Handle, u64, usize, *mut c_char, *mut usize, *mut c_int);
    fn read_op_omap_get_vals_by_keys(Handle, *const Text, usize, *mut Handle, *mut c_int);
    fn read_op_omap_get_vals2(Handle, Text, Text, u64, *mut Handle, *mut u8, *mut c_int);
    fn omap_get_next(Handle, *mut Text, *mut Text, *mut usize) -> c_int;
    fn omap_get_end(Handle);
    fn aio_read_op_operate(Handle, Handle, Handle, Text, c_int) -> c_int;
    fn release_read_op(Handle);
}

pub fn librados() -> Result<&'static Librados, String> {
    static LOADED: OnceLock<Result<Librados, String>> = OnceLock::new();
    let loaded = LOADED.get_or_init(|| {
        load().map_err(|error| format!("cannot load librados ({error}): install librados2"))
    });
    loaded.as_ref().map_err(String::clone)
}

/// Ends the process. Once a RADOS store has been opened, returning from `main` is not safe: librados
/// then destroys its globals while its threads still use them, and one busy client in thirty crashed.
pub fn exit(code: u8) -> ! {
    _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: it takes no pointer, and does not return.
    unsafe { libc::_exit(code.into()) }
}
