//! Looks for what is wrong before any call meets it, and raises problems for operators. It mends nothing.

pub mod keeper_watch;
pub mod patrol;
