//! The checkers themselves, on histories that are written by hand and wrong in one way each.

use std::ops::Range;
use std::time::Duration;

use baton_client::{Error, RenameMode};
use baton_protocol::{Entry, Id, Ino, Kind, Lock, LockKind, LockMode, Machine, Timestamp};
use baton_sim::check;
use baton_sim::history::{Ask, Attr, Call, Cell, History, NEVER, Told, Trouble, Victim};
use baton_sim::nodes::name;
use baton_sim::world::secs;

fn file() -> Id {
    Id::ROOT.file(Ino(2))
}

fn create(dir: Id, text: &str, id: Id) -> (usize, Ask, Told) {
    let entry = Entry { id, ino: Ino(id.serial()), kind: Kind::File };
    (
        0,
        Ask::Create { dir, name: name(text), directory: id.is_directory() },
        Told::Entry(Some(entry)),
    )
}

fn write(client: usize, stamp: u32) -> (usize, Ask, Told) {
    (client, Ask::Write { file: file(), handle: client as u32, cells: 0..1, stamp }, Told::Done)
}

fn sync(client: usize, told: Told) -> (usize, Ask, Told) {
    (client, Ask::Sync { file: file(), handle: client as u32 }, told)
}

fn read(client: usize, stamp: u32) -> (usize, Ask, Told) {
    let cells = Told::Cells(vec![Cell { stamp, index: 0 }]);
    (client, Ask::Read { file: file(), handle: client as u32, cells: 0..1 }, cells)
}

fn stat(cells: u64, mtime: i64) -> (usize, Ask, Told) {
    let attr = Attr { size: cells, mtime: Timestamp(mtime), gid: 0, nlink: 1, parent: None };
    (3, Ask::Stat { file: file() }, Told::Attr(attr))
}

/// The file is created, and then one call follows another.
fn history(calls: impl IntoIterator<Item = (usize, Ask, Told)>) -> History {
    let calls = [create(Id::ROOT, "file", file())].into_iter().chain(calls).zip(0u64..);
    let call = |((client, ask, told), at)| Call {
        generation: 0,
        client,
        ask,
        told,
        start: secs(2 * at),
        end: secs(2 * at + 1),
    };
    History { calls: calls.map(call).collect(), ..History::default() }
}

fn with_dead_writer(mut history: History) -> History {
    history.troubles.push(Trouble { victim: Victim::Client(1), during: secs(3)..NEVER });
    history
}

#[track_caller]
fn is_caught(history: &History, as_what: &str) {
    let violation = check::all(history).expect_err("it passed");
    assert!(violation.what.contains(as_what), "{violation}");
}

#[test]
fn an_inode_number_is_given_out_once_even_if_nothing_was_lost() {
    is_caught(&history([create(Id::ROOT, "other", file())]), "given out twice");
}

#[test]
fn a_call_with_an_unknown_outcome_is_timed_to_its_failure() {
    let failing_after = |wait| {
        let mut history = history([sync(1, Told::Nothing)]);
        history.calls[1].end = NEVER;
        let (call, told) =
            (history.calls[1].clone(), Told::Failed(Error::OutcomeUnknown { is_full: true }));
        history.unknown_outcomes.push(Call { told, end: call.start + wait, ..call });
        history
    };
    check::all(&failing_after(secs(1))).unwrap();
    is_caught(&failing_after(secs(100)), "took too long");
}

#[test]
fn a_stalled_store_is_no_excuse_for_an_unknown_outcome() {
    let mut history = history([]);
    history.troubles.push(Trouble { victim: Victim::Store, during: secs(0)..NEVER });
    assert!(!history.store_said_no(false, &history.calls[0]));
    history.store_refused.push(secs(0)..NEVER);
    assert!(history.store_said_no(false, &history.calls[0]));
    assert!(!history.store_said_no(true, &history.calls[0]));
}

#[test]
fn only_the_unsynced_write_of_a_client_in_trouble_may_go_missing() {
    let unsynced = history([write(1, 1), write(1, 2), read(2, 1)]);
    is_caught(&unsynced, "still answers");
    check::all(&with_dead_writer(unsynced)).unwrap();
    let synced = history([write(1, 1), write(1, 2), sync(1, Told::Done), read(2, 1)]);
    is_caught(&with_dead_writer(synced), "durable");
    let seen_once = history([write(1, 1), write(1, 2), read(2, 2), read(3, 1)]);
    is_caught(&with_dead_writer(seen_once), "durable");
}

#[test]
fn a_write_that_comes_back_over_a_newer_one_is_caught() {
    let mut resent = history([write(1, 1), read(3, 1), write(2, 2), read(3, 2), read(3, 1)]);
    (resent.calls[1].end, resent.calls[1].told) = (NEVER, Told::Nothing);
    is_caught(&resent, "stale read");
}

#[test]
fn sizes_and_times_that_go_the_wrong_way_are_caught() {
    let truncate = (2, Ask::Truncate { file: file(), size: 0 }, Told::Done);
    let utimens = (2, Ask::Utimens { file: file(), mtime: Timestamp(3) }, Told::Done);
    check::all(&history([write(1, 1), stat(1, 5), truncate.clone(), utimens.clone(), stat(0, 3)]))
        .unwrap();
    is_caught(&history([write(1, 1), stat(0, 5)]), "size is less");
    is_caught(&history([write(1, 1), truncate, stat(1, 5)]), "truncate was undone");
    is_caught(&history([write(1, 1), utimens, stat(1, 5)]), "utimensat was undone");
    is_caught(&history([stat(0, 5), stat(0, 4)]), "mtime went backward");
    is_caught(&history([stat(0, 5), write(1, 1), stat(1, 5)]), "did not raise mtime");
}

#[test]
fn a_loss_or_a_wait_that_no_fault_explains_is_caught() {
    is_caught(&history([sync(1, Told::Failed(Error::Lost))]), "lost its write lease");
    let mut slow = history([sync(1, Told::Done)]);
    slow.calls[1].end = secs(60);
    is_caught(&slow, "too long");
    slow.troubles.push(Trouble { victim: Victim::Service, during: secs(3)..secs(58) });
    check::all(&slow).unwrap();
}

/// Clients 1 and 2 are mounts of one machine.
fn with_neighbours(history: History) -> History {
    History { machines: [(1, Machine(7)), (2, Machine(7))].into(), ..history }
}

#[test]
fn a_sync_may_wait_for_a_neighbour_only_if_that_has_an_unsynced_write() {
    let slow_sync_after = |calls: Vec<_>| {
        let mut history = with_neighbours(history(calls.into_iter().chain([sync(2, Told::Done)])));
        history.calls.last_mut().unwrap().end += history.leases.write;
        history
    };
    check::all(&slow_sync_after(vec![write(1, 1)])).unwrap();
    for calls in [vec![], vec![write(3, 1)], vec![write(1, 1), sync(1, Told::Done)]] {
        is_caught(&slow_sync_after(calls), "took too long");
    }
}

#[test]
fn a_rename_may_fail_for_a_neighbours_loss_only_if_it_would_move_that_file() {
    let fails = |from| {
        let (from, to) = ((Id::ROOT, name(from)), (Id::ROOT, name("published")));
        let rename = Ask::Rename { from, to, mode: RenameMode::Replace };
        let other = create(Id::ROOT, "other", Id::ROOT.file(Ino(3)));
        let calls = [write(1, 1), other, (2, rename, Told::Failed(Error::Lost))];
        History { evicted: [1].into(), ..with_neighbours(history(calls)) }
    };
    check::all(&fails("file")).unwrap();
    is_caught(&fails("other"), "lost its write lease");
}

#[test]
fn two_holders_of_one_lock_are_caught() {
    let lock = |client: usize| {
        let lock = Lock {
            kind: LockKind::Flock,
            mode: LockMode::Exclusive,
            owner: client as u64,
            pid: 1,
            first: 0,
            last: 0,
        };
        (client, Ask::Lock { file: file(), handle: client as u32, lock }, Told::Done)
    };
    is_caught(&history([lock(1), lock(2)]), "conflicting locks");
}

#[test]
fn two_renames_that_make_a_cycle_are_caught_even_if_they_overlap() {
    let [a, b] = [3, 4].map(|serial| Id::ROOT.subdirectory(serial, Ino(9)));
    let rename = |text, into| {
        (
            1,
            Ask::Rename {
                from: (Id::ROOT, name(text)),
                to: (into, name(text)),
                mode: RenameMode::Replace,
            },
            Told::Done,
        )
    };
    let mut cycle = history([
        create(Id::ROOT, "a", a),
        create(Id::ROOT, "b", b),
        rename("a", b),
        rename("b", a),
    ]);
    cycle.calls[3].end = secs(10);
    is_caught(&cycle, "no order");
    (cycle.calls[3].end, cycle.calls[3].told) = (NEVER, Told::Nothing);
    check::all(&cycle).unwrap();
}

fn lookup(client: usize, text: &str, found: Option<Id>) -> (usize, Ask, Told) {
    let entry = found.map(|id| Entry { id, ino: Ino(id.serial()), kind: Kind::File });
    (client, Ask::Lookup { dir: Id::ROOT, name: name(text) }, Told::Entry(entry))
}

#[test]
fn changes_that_never_returned_do_not_keep_a_wrong_answer_from_being_caught() {
    let abandoned = (10..70).map(|it| create(Id::ROOT, &format!("f{it}"), Id::ROOT.file(Ino(it))));
    let mut history = history(abandoned.chain([lookup(1, "file", None)]));
    for call in &mut history.calls[1..61] {
        (call.end, call.told) = (NEVER, Told::Nothing);
    }
    is_caught(&history, "no order");
}

#[test]
fn one_file_that_any_of_many_abandoned_creates_may_have_made_is_explained() {
    let foundling = Id::ROOT.file(Ino(99));
    let abandoned = (10..50).map(|it| create(Id::ROOT, &format!("f{it}"), Id::ROOT.file(Ino(it))));
    let mut history = history(abandoned.chain([lookup(1, "f30", Some(foundling))]));
    for call in &mut history.calls[1..41] {
        (call.end, call.told) = (NEVER, Told::Nothing);
    }
    check::all(&history).unwrap();
}

#[test]
fn a_change_with_an_unknown_outcome_is_made_by_the_time_that_the_store_recovers_or_never() {
    let remove = Ask::Remove { dir: Id::ROOT, name: name("file"), directory: false };
    let cases = [
        (remove, lookup(3, "file", Some(file())), lookup(3, "file", None), "no order"),
        (Ask::Truncate { file: file(), size: 0 }, stat(1, 5), stat(0, 6), "size went backward"),
    ];
    for (change, unmade, made, symptom) in cases {
        let seen_until = |recovery, last| {
            let calls =
                [write(2, 1), sync(2, Told::Done), (1, change.clone(), Told::Nothing)].into_iter();
            let mut history = history(calls.chain(vec![unmade.clone(); 6]).chain([last]));
            let told = Told::Failed(Error::OutcomeUnknown { is_full: true });
            history.unknown_outcomes.push(Call { told, ..history.calls[3].clone() });
            history.calls[3].end = NEVER;
            history.troubles.push(Trouble { victim: Victim::Room, during: secs(0)..recovery });
            history
        };
        check::all(&seen_until(secs(4), unmade.clone())).unwrap();
        check::all(&seen_until(secs(20), made.clone())).unwrap();
        is_caught(&seen_until(secs(4), made), symptom);
    }
}

#[test]
fn a_rename_of_a_writer_that_dies_stays_and_vouches_for_its_file() {
    let ending_as = |text| {
        let (from, to) = ((Id::ROOT, name("file")), (Id::ROOT, name("published")));
        let entry = Entry { id: file(), ino: Ino(2), kind: Kind::File };
        with_dead_writer(history([
            write(1, 1),
            write(1, 2),
            (1, Ask::Rename { from, to, mode: RenameMode::Replace }, Told::Done),
            read(2, 1),
            stat(1, 5),
            (2, Ask::List { dir: Id::ROOT }, Told::Names(vec![(name(text), entry)])),
        ]))
    };
    is_caught(&ending_as("published"), "durable");
    check::all(&ending_as("file")).unwrap_err();
}

/// Client 1 creates a file, and is in trouble during `silence`.
fn after_a_create(
    silence: Range<Duration>,
    calls: impl IntoIterator<Item = (usize, Ask, Told)>,
) -> History {
    let (_, ask, told) = create(Id::ROOT, "new", Id::ROOT.file(Ino(3)));
    let mut history = history([(1, ask, told)].into_iter().chain(calls));
    history.troubles.push(Trouble { victim: Victim::Client(1), during: silence });
    history
}

#[test]
fn neither_silence_nor_expiry_excuses_a_create_that_is_missed() {
    let missed =
        |client| (client, Ask::Lookup { dir: Id::ROOT, name: name("new") }, Told::Entry(None));
    let rival = || create(Id::ROOT, "new", Id::ROOT.file(Ino(4)));
    let (brief, for_good) = (|| secs(3)..secs(6), || secs(3)..NEVER);
    let late_rival = |silence, calls: Vec<_>| {
        let mut history = after_a_create(silence, calls.into_iter().chain([rival()]));
        history.calls.last_mut().unwrap().end = secs(25);
        history
    };

    is_caught(&after_a_create(brief(), [missed(2)]), "no order");
    is_caught(&after_a_create(brief(), [missed(1)]), "no order");
    is_caught(&after_a_create(secs(10)..NEVER, [missed(2)]), "no order");

    is_caught(&late_rival(for_good(), vec![]), "no order");
    is_caught(&late_rival(brief(), vec![]), "no order");
    is_caught(&after_a_create(for_good(), [rival()]), "no order");
    is_caught(&late_rival(for_good(), vec![(1, Ask::SyncAll, Told::Done)]), "no order");
}
