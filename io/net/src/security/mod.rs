//! Who is at the other end of a connection, and what they may do. See `docs/security.md`.
//!
//! A cluster's [`Authority`] issues [`Credential`]s. A caller shows one in a TLS handshake, and a
//! server's [`Admission`] checks it then and on every later read.

mod admission;
mod authority;
mod credential;
mod keys;
mod local;
mod register;
mod role;
pub mod secret_file;
mod session;

pub use admission::{Admission, Answered, Applicant};
pub use authority::{Authority, AuthorityError, Issued};
pub use credential::{Credential, Serials, VARIABLE};
pub use role::Role;
pub use session::SessionSecret;

pub(crate) use keys::explain;
pub(crate) use role::{ANY_SERVER, keeper_dns_name};
