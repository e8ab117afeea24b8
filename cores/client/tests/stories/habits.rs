use baton_client_core::{Access, Write};
use baton_protocol::{Machine, Op, Origin, Outcome, Timestamp, Token};

use crate::story::*;

fn mount() -> Story {
    Story::with(|config| config.origin = Some(Origin { machine: Machine(1), place: 1 }))
}

/// Answers until the client asks no more, and returns the marks, flushes and releases.
fn serve(story: &mut Story, size: &mut u64) -> Vec<String> {
    let mut changes = Vec::new();
    loop {
        for block in std::mem::take(&mut story.uploads) {
            story.act(|core| core.uploaded(frame().id, block, Ok(Default::default())));
        }
        let Some((_, request)) = story.requests().pop() else { return changes };
        let outcome = match &request.op {
            Op::Acquire { .. } => {
                Outcome::Held { token: Token(request.seq.0), grant: Some(BUFFERING) }
            }
            Op::Mark { mark, .. } => {
                let is_wide = mark.bytes.iter().any(|it| it.end == u64::MAX);
                changes.push(if is_wide { "wide mark" } else { "exact mark" }.into());
                Outcome::Marked
            }
            Op::Flush(flush) => {
                changes.push("flush".into());
                *size = flush.extents.iter().map(|it| it.end()).fold(*size, u64::max);
                let (size, mtime) = (*size, Timestamp(1));
                Outcome::Flushed { offset: 0, size, mtime, data_version: size, watched: false }
            }
            Op::Release { .. } => {
                changes.push("release".into());
                Outcome::Done
            }
            other => panic!("unexpected: {other:?}"),
        };
        story.reply(A, &request, outcome, vec![frame_fact(*size, *size)]);
    }
}

/// Fills the empty frame with writes of these lengths, and syncs and closes it. A bar stands for the rest that follows.
fn make_file(story: &mut Story, lengths: &[u64]) -> String {
    let handle = story.act(|core| core.open(frame().id, Access::Write));
    let (mut changes, mut size, mut offset) = (Vec::new(), 0, 0);
    for length in lengths {
        let write = Write::At(offset, vec![1; *length as usize].into());
        let ticket = story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
        assert_eq!(story.outcome(ticket).filter(|_| offset == 0), None);
        changes.extend(serve(story, &mut size));
        assert_eq!(story.outcome(ticket), Some(Ok(offset)));
        offset += length;
    }
    story.begin(|core, ticket| core.flush_and_wait(ticket, frame().id));
    changes.extend(serve(story, &mut size));
    story.act(|core| core.close(handle));
    changes.extend(serve(story, &mut size));
    changes.push("|".into());
    story.wait(130);
    changes.extend(serve(story, &mut size));
    assert_eq!(size, offset);
    changes.join(", ")
}

#[test]
fn a_stream_that_follows_another_waits_for_one_mark() {
    let story = &mut mount();
    assert_eq!(make_file(story, &[4096; 3]), "exact mark, wide mark, flush, release, |");
    assert_eq!(make_file(story, &[4096; 3]), "wide mark, flush, release, |");
    assert_eq!(make_file(story, &[4000]), "exact mark, flush, release, |");
    assert_eq!(make_file(story, &[4096]), "wide mark, flush, release, |");
    assert_eq!(make_file(story, &[4096]), "exact mark, flush, release, |");
}

#[test]
fn one_of_many_small_files_is_committed_in_place_of_its_mark() {
    let story = &mut mount();
    for _ in 0..32 {
        assert!(make_file(story, &[10]).starts_with("exact mark, flush"));
    }
    assert_eq!(make_file(story, &[10]), "flush, |, release");
    assert_eq!(make_file(story, &[100]), "exact mark, flush, |, release");
    // Logs end the habit.
    assert_eq!(make_file(story, &[10; 2]), "flush, exact mark, flush, |, release");
    make_file(story, &[10; 2]);
    assert_eq!(make_file(story, &[10]), "exact mark, flush, |, release");
}

#[test]
fn one_of_a_series_of_files_is_not_committed_just_ahead_of_the_next_create() {
    let story = &mut mount();
    // Returns what is committed at the close, and what a moment later.
    let mut close_a_file = |pause| {
        let (handle, size) = (story.act(|core| core.open(frame().id, Access::Write)), &mut 0);
        let write = Write::At(0, vec![1; 10].into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
        serve(story, size);
        story.act(|core| core.close(handle));
        let at_once = serve(story, size).join(", ");
        story.wait(pause);
        [at_once, serve(story, size).join(", ")]
    };
    for _ in 0..32 {
        assert_eq!(close_a_file(1), ["flush", ""]);
    }
    assert_eq!(close_a_file(16), ["", "flush"]);
    assert_eq!(close_a_file(16), ["flush", ""]);
}
