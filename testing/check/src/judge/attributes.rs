//! Size and mtime of files that nobody backdates.

use super::latest::Latest;
use super::trouble::Trouble;
use super::{Case, Verdict};
use crate::history::{Call, Op, Reply, Time};
use crate::promise::Promise;

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let files = case.group(|call| match *call {
        Call::Stat(file) | Call::Write(file, _) | Call::Append(file) => Some(file),
        Call::Truncate(file) | Call::TruncatePath(file) => Some(file),
        _ => None,
    });
    for (file, ops) in files {
        let stat = |&op: &&'h Op| match op.reply {
            Some(Reply::Attributes { size, mtime }) => Some((op, size, mtime)),
            _ => None,
        };
        let public =
            || ops.iter().filter_map(stat).filter(|(op, ..)| !case.fates.is_private(op, file));
        let cuts =
            ops.iter().filter(|op| matches!(op.call, Call::Truncate(_) | Call::TruncatePath(_)));
        let cuts = Latest::new(cuts.map(|&op| (op.begin, made_by(op, &case.trouble), ())));
        // When the last truncate was over, of those that had begun by the end of this `stat`.
        let era = |op: &Op| cuts.before(op.end + 1).map_or(0, |(over, ())| over);
        let uncut = public().filter(|(op, ..)| era(op) < op.begin);
        let sizes = Latest::new(uncut.map(|(op, size, _)| (op.end, (era(op), size), op)));
        let mtimes = Latest::new(public().map(|(op, _, mtime)| (op.end, mtime, op)));
        let writes = ops.iter().filter(|op| matches!(op.call, Call::Write(..) | Call::Append(_)));
        let commits = Latest::new(writes.map(|&op| (case.fates.of(op).synced_by(), op.begin, op)));
        for (op, size, mtime) in ops.iter().filter_map(stat) {
            verdict.count(Promise::Monotonic);
            if let Some((_, earlier)) =
                sizes.before(op.begin).filter(|&(was, _)| (era(op), size) < was)
            {
                verdict.broken(Promise::Monotonic, "the size went backward", &[earlier, op]);
            } else if let Some((_, earlier)) =
                mtimes.before(op.begin).filter(|&(was, _)| mtime < was)
            {
                verdict.broken(Promise::Monotonic, "mtime went backward", &[earlier, op]);
            } else if let Some((begun, write)) = commits.before(op.begin)
                && let Some((_, earlier)) = mtimes.before(begun).filter(|&(was, _)| mtime == was)
            {
                verdict.broken(
                    Promise::Monotonic,
                    "a synced write did not raise mtime",
                    &[earlier, write, op],
                );
            }
        }
    }
}

/// A change that the store has refused may wait at its server until that can write its log again.
fn made_by(change: &Op, trouble: &Trouble) -> Time {
    let is_refused = !change.done() && trouble.refusals(change.begin, change.end).next().is_some();
    let calm = if is_refused { trouble.calm_after(change.end) } else { change.end };
    calm.max(trouble.void_by(change))
}
