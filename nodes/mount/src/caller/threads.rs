//! What `/proc` says of the application threads that wait for us.

/// The fields of `/proc/TID/stat` that follow the command's name, which may itself hold anything.
fn stat_field(thread: u32, number: usize) -> Option<String> {
    let stat = std::fs::read_to_string(format!("/proc/{thread}/task/{thread}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.to_owned())
}

/// Whether the thread has been killed or is exiting. `None` if we cannot see it.
pub fn is_dying(thread: u32) -> Option<bool> {
    const FLAGS: usize = 9;
    const PF_EXITING: u64 = 4;
    const PENDING_SIGNALS: usize = 31;
    let has_bit =
        |field, bit: u64| Some(stat_field(thread, field)?.parse::<u64>().ok()? & bit != 0);
    // The kernel turns every fatal signal into a pending `SIGKILL`.
    Some(has_bit(PENDING_SIGNALS, 1 << (libc::SIGKILL - 1))? || has_bit(FLAGS, PF_EXITING)?)
}
