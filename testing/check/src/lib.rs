//! An independent check of batonfs's promises, written from its documents and not from its code.
//!
//! [`load`] makes calls and records them, [`faults`] runs a cluster and mistreats it, and [`judge`]
//! holds the resulting [`history`] against each [`promise`].

pub mod faults;
pub mod history;
pub mod judge;
pub mod load;
pub mod promise;
