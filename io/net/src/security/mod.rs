//! Who is at the other end of a connection, and what they may do.

mod session;

pub use session::SessionSecret;
