//! The kernel stack of a thread that wants a processor.
//!
//! Linux shows none of a thread that has one. So we take that processor for a moment, and look from there.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::processes::{field, read_about};

/// Innermost function first. `None` if the thread has run while we looked, or we may not look.
///
/// It blocks, and can wait for an `execve` of that thread.
fn stack(thread: u32) -> Option<String> {
    const PROCESSOR: usize = 39;
    let look = || {
        let first = read_about(thread, "stack").filter(|it| !it.is_empty())?;
        read_about(thread, "stack").filter(|second| *second == first)
    };
    look().or_else(|| {
        let (ours, mut theirs) = (sched_getaffinity(None).ok()?, CpuSet::new());
        let stat = read_about(thread, "stat")?;
        let processor = field(&stat, PROCESSOR)?.parse().ok();
        theirs.set(processor.filter(|it| *it < CpuSet::MAX_CPU)?);
        sched_setaffinity(None, &theirs).ok()?;
        let stack = look();
        let _ = sched_setaffinity(None, &ours);
        stack
    })
}

/// Whether the thread is seen in its program, or on its way back there. Blocks as [`stack`] does.
pub fn is_between_calls(thread: u32) -> bool {
    stack(thread).is_some_and(|it| shows_no_call(&it))
}

/// For a thread that has just been seen asleep. It has woken if it shows no place. This waits for no `execve`.
pub fn may_wait_for_fuse(thread: u32) -> bool {
    let is_of_a_caller = |place: &str| place.contains("fuse_") && !place.contains("fuse_dev_");
    read_about(thread, "wchan")
        .is_some_and(|it| it == "0" || it.contains("request_wait_answer") || is_of_a_caller(&it))
}

fn shows_no_call(stack: &str) -> bool {
    // Nothing lies beyond an interrupt of a program. The last is that of arm64.
    let outermost = stack.lines().next_back().unwrap_or_default();
    ["asm_sysvec_", "asm_common_interrupt", "el0t_64_irq"].iter().any(|it| outermost.contains(it))
        || stack.contains("exit_to_user_mode")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupt_shows_no_call_only_if_it_has_not_hit_one() {
        let interrupt = "[<0>] irqentry_exit+0x159\n[<0>] asm_sysvec_apic_timer_interrupt+0x16\n";
        let call = "[<0>] do_syscall_64+0x22f\n[<0>] entry_SYSCALL_64_after_hwframe+0x76\n";
        assert!(shows_no_call(interrupt));
        assert!(shows_no_call(&format!("[<0>] exit_to_user_mode_loop+0x66\n{call}")));
        assert!(!shows_no_call(&format!("{interrupt}[<0>] __x64_sys_rename+0x4\n{call}")));
        assert!(!shows_no_call(call) && !shows_no_call(""));
    }
}
