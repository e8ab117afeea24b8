//! The stored forms of the types that are also sent, and that change with the wire. These never do:
//! a struct stays as it is, and an enum only gains variants at its end. `docs/format.md` has the rules,
//! and `testing/formats` holds every stored type to them.
//!
//! A field that is stored in such a form says `#[serde(with = "baton_protocol::stored")]`.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{Damaged, decode_stored_start, encode};
use crate::{Entry, Extent, Grant, Id, Ino, Kind, Name, Timestamp, Token};

/// What a key of a page can hold.
pub trait Value: Serialize + DeserializeOwned {
    fn store(&self) -> Vec<u8> {
        encode(self)
    }

    fn load(bytes: &[u8]) -> Result<Self, Damaged> {
        Self::load_with_tail(bytes).map(|(value, _)| value)
    }

    /// In a volume with snapshots, a value is followed by when it was written.
    fn load_with_tail(bytes: &[u8]) -> Result<(Self, &[u8]), Damaged> {
        decode_stored_start(bytes)
    }
}

impl Value for u64 {}
impl Value for Extent {}
impl Value for (Name, Entry) {}
impl Value for Id {}
impl Value for (Id, crate::BlockId) {}

impl Value for crate::Inode {
    fn store(&self) -> Vec<u8> {
        #[derive(Serialize)]
        struct Borrowed<'a>(#[serde(with = "InodeFields")] &'a crate::Inode);
        encode(&Borrowed(self))
    }

    fn load_with_tail(bytes: &[u8]) -> Result<(Self, &[u8]), Damaged> {
        decode_stored_start(bytes).map(|(Inode(inode), tail)| (inode, tail))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Inode(#[serde(with = "InodeFields")] crate::Inode);

/// It is only a description, so nothing is copied on the way to or from a page.
#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Inode")]
struct InodeFields {
    ino: Ino,
    kind: Kind,
    mode: u16,
    uid: u32,
    gid: u32,
    nlink: u32,
    rdev: u32,
    size: u64,
    stored: u64,
    is_freeing: bool,
    atime: Timestamp,
    mtime: Timestamp,
    ctime: Timestamp,
    data_version: u64,
    parent: Option<Id>,
    target: Bytes,
    xattrs: Vec<(Bytes, Bytes)>,
}

/// A small value that is stored as another type.
pub trait Frozen {
    type Form: Serialize + DeserializeOwned;

    fn freeze(&self) -> Self::Form;
    fn thaw(form: Self::Form) -> Self;
}

pub fn serialize<T: Frozen, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    value.freeze().serialize(serializer)
}

pub fn deserialize<'de, T: Frozen, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::Form::deserialize(deserializer).map(T::thaw)
}

impl Frozen for () {
    type Form = ();

    fn freeze(&self) {}
    fn thaw((): ()) {}
}

impl<T: Frozen> Frozen for Option<T> {
    type Form = Option<T::Form>;

    fn freeze(&self) -> Self::Form {
        self.as_ref().map(T::freeze)
    }

    fn thaw(form: Self::Form) -> Self {
        form.map(T::thaw)
    }
}

impl<T: Frozen, E: Frozen> Frozen for Result<T, E> {
    type Form = Result<T::Form, E::Form>;

    fn freeze(&self) -> Self::Form {
        self.as_ref().map(T::freeze).map_err(E::freeze)
    }

    fn thaw(form: Self::Form) -> Self {
        form.map(T::thaw).map_err(E::thaw)
    }
}

/// Keeps the number of a variant that was never stored.
#[derive(Serialize, Deserialize)]
pub enum Never {}

/// Defines the stored form of the enum with the same name. `else` says what becomes of its other variants.
macro_rules! frozen {
    (
        enum $name:ident {
            $($variant:ident $({ $($field:ident: $type:ty),* })? $([$($unused:ident),*])?,)*
        } else { $($other:pat => $instead:expr,)* }
    ) => {
        #[derive(Serialize, Deserialize)]
        pub enum $name {
            $($variant $({ $($field: $type),* })?, $($($unused(Never),)*)?)*
        }

        impl Frozen for crate::$name {
            type Form = $name;

            fn freeze(&self) -> $name {
                match *self {
                    $(Self::$variant $({ $($field),* })? => $name::$variant $({ $($field),* })?,)*
                    $($other => $instead,)*
                }
            }

            fn thaw(form: $name) -> Self {
                match form {
                    $($name::$variant $({ $($field),* })? => Self::$variant $({ $($field),* })?,)*
                }
            }
        }
    };
}

frozen! {
    enum Outcome {
        Done,
        Created { entry: Entry, grant: Option<Grant> },
        Held { token: Token, grant: Option<Grant> },
        Flushed { offset: u64, size: u64, mtime: Timestamp, data_version: u64, watched: bool }
        [Unused4, Unused5, Unused6, Unused7, Unused8, Unused9, Unused10, Unused11, Unused12],
        Truncated { size: u64 },
        Removed,
        // From level 16 on.
        Marked,
    } else {
        _ => unreachable!("only the outcome of a change is stored"),
    }
}

// A new error that no level-12 store may hold goes under `else`, with the one to store in its place.
frozen! {
    enum Error {
        NotFound, Exists, NotDirectory, IsDirectory, NotEmpty, Stale, Invalid, NameTooLong,
        NameCollides, NoAttribute, TooLarge, ReadOnly, Denied, NoAccess, Locked, Raced, Delegated,
        TooDeep, Expired, Overdue, PastGrant, Corrupt, Forgotten, MoveRefused, NoSpace, Quarantined,
        Withdrawn, TooManyHolds, Kept { is_full: bool }, Truncated, OverQuota, OtherVolume,
        IsVolume, NoSnapshot, HasSnapshots,
    } else {}
}
