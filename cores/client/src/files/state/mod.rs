//! The parts that a file's state is made of. None of them knows the file that it belongs to.

pub(super) mod buffer;
pub(super) mod copy;
pub(super) mod hold;
pub(super) mod kept;
pub(super) mod loan;
pub(super) mod locks;
pub(super) mod marking;
pub(super) mod shown;
pub(super) mod watch;
pub(super) mod write;
