//! Where in the kernel a sleeping thread is. This is the mount's one reader of kernel stacks.
//!
//! It knows functions by name, so the mount first tries it on a thread of its own.

use baton_kernel_cache::duties::Position;

use super::processes::read_about;

/// The thread's kernel stack, innermost function first. That of a running thread may be cut short.
fn stack_of_sleeper(thread: u32) -> Result<String, Position> {
    let read = |file| read_about(thread, file).ok_or(Position::Unknown);
    let (first, stat, second) = (read("stack")?, read("stat")?, read("stack")?);
    // The state follows the command's name, which may itself hold anything.
    let is_running = stat.rsplit_once(") ").is_none_or(|(_, rest)| rest.starts_with('R'));
    if is_running || first != second { Err(Position::Running) } else { Ok(first) }
}

/// For a thread that has asked for a directory's attributes.
pub fn position(thread: u32) -> Position {
    stack_of_sleeper(thread).map_or_else(|position| position, |stack| position_in(&stack))
}

/// Overlay file systems and the NFS server look up single names, with the lock or without it.
fn position_in(stack: &str) -> Position {
    let looks_up_one = stack.contains("lookup_one") || stack.contains("lookup_noperm");
    if stack.contains("link_path_walk") || (looks_up_one && stack.contains("_unlocked")) {
        Position::Walking
    } else if stack.contains("fuse_") && !looks_up_one {
        Position::Elsewhere
    } else {
        Position::Unknown
    }
}

/// Whether a program has asked for the change that the thread is waiting for. The kernel's own truncate,
/// after a write that has failed, does not come this way.
pub fn changes_attributes(thread: u32) -> bool {
    stack_of_sleeper(thread).is_ok_and(|stack| stack.contains("notify_change"))
}

/// Whether a walk has found no name in the kernel's cache, and is waiting for the lock to ask us.
pub fn waits_to_look_up(thread: u32) -> bool {
    stack_of_sleeper(thread).is_ok_and(|stack| is_before_lookup(&stack))
}

/// For a walk that has the lock and has asked us. Whether [`waits_to_look_up`] would have known it
/// before that, by the functions that it was in already. `None` while it is running.
pub fn would_have_shown_its_wait(thread: u32) -> Option<bool> {
    let stack = match stack_of_sleeper(thread) {
        Err(Position::Running) => return None,
        stack => stack.unwrap_or_default(),
    };
    let outer = ["fuse_", "__lookup_slow"]
        .iter()
        .fold(&*stack, |stack, inner| stack.rsplit(inner).next().unwrap_or(stack));
    Some(is_before_lookup(outer))
}

fn is_before_lookup(stack: &str) -> bool {
    (stack.contains("lookup_slow") || stack.contains("walk_component")) && !stack.contains("fuse_")
}
