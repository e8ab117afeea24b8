//! A thief that tries to keep others waiting for ever, above all for what it may not write.

use std::time::Duration;

use baton_protocol::message::{Cap, Fact, Request, Rights, ToClient, ToShard};
use baton_protocol::permission::Identities;
use baton_protocol::*;
use baton_shard::Limits;

use crate::stage::*;

const POLITE: Client = Client(1);
const THIEF: Client = Client(100);
/// The thief's other session, which caches things and ignores revocations.
const ACCOMPLICE: Client = Client(101);
const SECOND: Duration = Duration::from_secs(1);

fn stage_with(limits: Limits) -> Stage {
    let mut stage = Stage::with(limits);
    let stolen = Rights { credential: 7, ..Rights::confined_to(Identities::all_but_root()) };
    stage.rights.extend((100..1000).map(|it| (Client(it), stolen.clone())));
    stage
}

fn stage() -> Stage {
    stage_with(Limits::default())
}

/// Makes something that everybody may write.
fn open(stage: &mut Stage, dir: Id, called: &str, kind: Kind) -> Entry {
    let entry = stage.make(A, dir, called, kind);
    stage.call_once(A, chmod(entry.id, 0o777));
    entry
}

fn stat(id: Id) -> Op {
    Op::GetAttr { id, whole: false }
}

fn lookup(dir: Id, called: &str) -> Op {
    Op::Lookup { dir, name: name(called), whole: false }
}

fn rename(from: (Id, &str), entry: Entry, to: (Id, &str), replaced: Option<Entry>) -> Rename {
    Rename { replaced, ..Rename::plain((from.0, name(from.1)), entry, (to.0, name(to.1))) }
}

fn is_answered_at_once(stage: &mut Stage, op: Op) -> bool {
    let request = stage.ask(POLITE, A, op);
    stage.reply(POLITE, A, &request).is_some()
}

/// Lets the thief act once a second, and returns how A has answered the polite request by then.
fn outcome_within(
    time: Duration,
    stage: &mut Stage,
    request: &Request,
    mut attack: impl FnMut(&mut Stage, u64),
) -> Option<Result<Outcome, Error>> {
    (0..time.as_secs()).find_map(|second| {
        attack(stage, second);
        stage.pass(SECOND);
        Some(stage.reply(POLITE, A, request)?.outcome)
    })
}

#[test]
fn a_thief_takes_no_turn_for_a_name_that_it_may_not_change() {
    let mut stage = stage();
    let scratch = open(&mut stage, Id::ROOT, "scratch", Kind::Directory).id;
    let own = stage.make(A, scratch, "own", Kind::File);
    let [latest, next] = ["latest", "next"].map(|it| stage.make(A, Id::ROOT, it, Kind::File));
    let steal = rename((scratch, "own"), own, (Id::ROOT, "latest"), None);
    assert_eq!(stage.call(THIEF, A, Op::Rename(steal.into())).outcome, Err(Error::NoAccess));

    let publish = rename((Id::ROOT, "next"), next, (Id::ROOT, "latest"), Some(latest));
    assert!(is_answered_at_once(&mut stage, Op::Rename(publish.into())));
}

#[test]
fn a_thief_maps_only_the_plain_files_that_it_may_write() {
    let mut stage = stage();
    let plate = stage.make(A, Id::ROOT, "plate", Kind::File).id;
    let symlink = open(&mut stage, Id::ROOT, "current", Kind::Symlink).id;
    let index = open(&mut stage, Id::ROOT, "index", Kind::File).id;
    let permit = stage.call(THIEF, A, Op::OpenForWriting { id: index }).outcome;
    let Ok(Outcome::Permitted(permit)) = permit else { panic!("{permit:?}") };
    stage.call_once(A, chmod(index, 0));
    stage.permit = Some(permit);
    let expected = [(plate, Err(Error::NoAccess)), (symlink, Err(Error::Invalid)), (index, Ok(()))];
    for (id, outcome) in expected {
        let op = Op::Acquire { id, token: None, write_to: Some(1), to_keep: true };
        assert_eq!(stage.call(THIEF, A, op).outcome.map(drop), outcome, "{id}");
    }
}

#[test]
fn mappers_that_never_answer_hold_a_reader_up_for_one_write_lease_at_most() {
    let mut stage = stage();
    let id = open(&mut stage, Id::ROOT, "index", Kind::File).id;
    let map = Op::Acquire { id, token: None, write_to: Some(1), to_keep: true };
    stage.call(THIEF, A, map.clone());
    let read = stage.ask(POLITE, A, Op::Layout { id, offset: 0, len: 1, neighbours: false });
    let map = |stage: &mut Stage, second| _ = stage.ask(Client(200 + second), A, map.clone());
    assert!(outcome_within(LEASES.write + SECOND, &mut stage, &read, map).is_some());
}

#[test]
fn a_rename_that_is_made_up_hides_no_directory() {
    let mut stage = stage();
    let decoy = stage.make(A, Id::ROOT, "decoy", Kind::Directory);
    let scratch = open(&mut stage, Id::ROOT, "scratch", Kind::Directory).id;
    let own = stage.make(A, scratch, "own", Kind::Directory);
    stage.hand_over(scratch, A, B);
    stage.call(ACCOMPLICE, A, stat(decoy.id));
    stage.call(ACCOMPLICE, B, stat(own.id));

    let moved = rename((scratch, "a"), Entry::ROOT, (scratch, "b"), Some(decoy));
    let exchanged = rename((scratch, "own"), own, (scratch, "b"), Some(Entry::ROOT));
    for lie in [moved, Rename { exchange: true, ..exchanged }] {
        let request = stage.ask(THIEF, B, Op::Rename(lie.into()));
        assert!(is_answered_at_once(&mut stage, stat(Id::ROOT)));
        assert_eq!(stage.reply(THIEF, B, &request).unwrap().outcome, Err(Error::Raced));
        assert_eq!(stage.take(POLITE, A, crate::leases::revocation), None);
    }
}

#[test]
fn a_row_of_slow_links_hides_a_file_for_one_write_lease() {
    let mut stage = stage();
    let plates = stage.make(A, Id::ROOT, "plates", Kind::Directory).id;
    let entry = open(&mut stage, plates, "plate", Kind::File);
    let dir = open(&mut stage, Id::ROOT, "scratch", Kind::Directory).id;
    stage.hand_over(dir, A, B);
    for called in (0..40).map(|it| it.to_string()) {
        stage.call(ACCOMPLICE, B, lookup(dir, &called));
        stage.ask(THIEF, B, Op::Link { dir, name: name(&called), entry, grounds: None });
    }
    let read = stage.ask(POLITE, A, stat(entry.id));
    let renew = |stage: &mut Stage, nonce| stage.send(ACCOMPLICE, B, ToShard::Renew { nonce });
    let outcome = outcome_within(LEASES.write + 2 * LEASES.read, &mut stage, &read, renew);
    assert_eq!(outcome, Some(Ok(Outcome::Done)));
}

#[test]
fn a_thief_hides_no_file_that_it_may_not_write_by_linking_to_it() {
    for kind in [Kind::File, Kind::Symlink] {
        let mut stage = stage();
        let software = stage.make(A, Id::ROOT, "software", Kind::Directory).id;
        let entry = stage.make(A, software, "renderer", kind);
        stage.call_once(A, chmod(entry.id, if kind == Kind::File { 0o755 } else { 0o777 }));
        let dir = open(&mut stage, Id::ROOT, "scratch", Kind::Directory).id;
        stage.hand_over(dir, A, B);
        stage.call(ACCOMPLICE, B, lookup(dir, "link"));
        let link = stage.ask(THIEF, B, Op::Link { dir, name: name("link"), entry, grounds: None });
        assert!(is_answered_at_once(&mut stage, stat(entry.id)));
        assert_eq!(stage.await_reply(THIEF, B, &link).0.outcome, Err(Error::Denied));
    }
}

/// The victim comes first in the order of ids, then the name that is slow, and then the new name.
#[test]
fn a_thief_hides_nothing_by_saying_that_its_rename_replaces_it() {
    for kind in [Kind::File, Kind::Directory] {
        for (is_named_there, mode) in [(false, 0o777), (true, 0o755), (true, 0o1777)] {
            let mut stage = stage();
            let software = stage.make(A, Id::ROOT, "software", Kind::Directory).id;
            let victim = stage.make(A, software, "victim", kind);
            let [from, to] =
                ["from", "to"].map(|it| open(&mut stage, Id::ROOT, it, Kind::Directory).id);
            assert!(victim.id < from && from < to);
            let own = open(&mut stage, from, "own", kind);
            let ancestry = [software, from, to].map(|it| (it, Id::ROOT)).to_vec();
            if is_named_there {
                let plain = rename((software, "victim"), victim, (to, "name"), None);
                let put = Rename { ancestry: ancestry.clone(), ..plain };
                stage.call_once(A, Op::Rename(put.into()));
            }
            stage.call_once(A, chmod(to, mode));
            stage.hand_over(to, A, B);
            stage.pass(LEASES.read * 2);
            stage.call(ACCOMPLICE, A, lookup(from, "own"));

            let plain = rename((from, "own"), own, (to, "name"), Some(victim));
            let steal = stage.ask(THIEF, A, Op::Rename(Rename { ancestry, ..plain }.into()));
            assert!(is_answered_at_once(&mut stage, stat(victim.id)), "{kind:?} {mode:o}");
            assert!(stage.await_reply(THIEF, A, &steal).0.outcome.is_err());
        }
    }
}

#[test]
fn a_rename_that_passes_its_trial_is_carried_out_once() {
    let mut stage = stage();
    let [from, to] = ["from", "to"].map(|it| open(&mut stage, Id::ROOT, it, Kind::Directory).id);
    stage.hand_over(to, A, B);
    let mut replaced = None;
    for _ in 0..3 {
        let entry = stage.make(A, from, "draft", Kind::File);
        let publish = rename((from, "draft"), entry, (to, "latest"), replaced);
        let request = stage.ask(THIEF, A, Op::Rename(publish.into()));
        assert_eq!(stage.await_reply(THIEF, A, &request).0.outcome, Ok(Outcome::Done));
        let facts = stage.call_once(B, lookup(to, "latest")).facts;
        assert!(
            facts.iter().any(|it| matches!(it, Fact::Name { entry: Some(it), .. } if *it == entry))
        );
        replaced = Some(entry);
    }
    [A, B].into_iter().for_each(|shard| stage.check_invariants(shard));
}

#[test]
fn a_slow_rename_lets_go_of_a_directory_that_somebody_wants_to_change() {
    let mut stage = stage();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let (dirs, own) = two_scratches(&mut stage, 1);
    stage.paused = vec![B];
    stage.ask(THIEF, A, move_over(dirs, (&own, 0), &[(shot, Id::ROOT)]));
    let change = stage.ask(POLITE, A, chmod(shot, 0o700));
    assert_eq!(stage.reply(POLITE, A, &change), None);
    stage.pass(LEASES.read);
    assert_eq!(stage.reply(POLITE, A, &change).map(|it| it.outcome), Some(Ok(Outcome::Done)));
}

/// Two directories that a thief may write, of which the second is B's, and so many in the first.
fn two_scratches(stage: &mut Stage, count: usize) -> ([Id; 2], Vec<Entry>) {
    let dirs = ["from", "to"].map(|called| open(stage, Id::ROOT, called, Kind::Directory).id);
    let own = (0..count).map(|it| open(stage, dirs[0], &it.to_string(), Kind::Directory)).collect();
    stage.hand_over(dirs[1], A, B);
    (dirs, own)
}

fn move_over([from, to]: [Id; 2], (own, number): (&[Entry], u64), extra: &[(Id, Id)]) -> Op {
    let called = number.to_string();
    let plain = rename((from, &called), own[number as usize], (to, &called), None);
    let ancestry = [&[(from, Id::ROOT), (to, Id::ROOT)], extra].concat();
    Op::Rename(Box::new(Rename { ancestry, ..plain }))
}

#[test]
fn renames_that_overlap_do_not_hold_a_directory_still_for_ever() {
    let mut stage = stage();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let (dirs, own) = two_scratches(&mut stage, 10);
    let attack = |stage: &mut Stage, number: u64| {
        stage.call(ACCOMPLICE, B, lookup(dirs[1], &number.to_string()));
        stage.ask(THIEF, A, move_over(dirs, (&own, number), &[(shot, Id::ROOT)]));
    };
    attack(&mut stage, 9);
    let change = stage.ask(POLITE, A, chmod(shot, 0o700));
    assert_eq!(stage.reply(POLITE, A, &change), None);
    let outcome = outcome_within(2 * LEASES.read, &mut stage, &change, attack);
    assert_eq!(outcome, Some(Ok(Outcome::Done)));
}

#[test]
fn transactions_are_bounded_by_credential_also_when_their_links_are_gone() {
    let mut stage = stage();
    let (dirs, own) = two_scratches(&mut stage, 20);
    let made_up = (1..4000).map(|it| (dirs[1].subdirectory(it, Ino(it)), dirs[1]));
    let made_up = Vec::from_iter(made_up);
    stage.paused = vec![B];
    for number in 1..20 {
        stage.ask(THIEF, A, move_over(dirs, (&own, number), &made_up));
        stage.break_link(THIEF, A);
    }
    assert_eq!(stage.status(A).transactions_in_flight, 9);
    stage.ask(POLITE, A, move_over(dirs, (&own, 0), &[]));
    assert_eq!(stage.status(A).transactions_in_flight, 10);
    stage.check_invariants(A);
}

#[test]
fn capabilities_are_bounded_when_a_thief_keeps_its_own_from_being_the_coldest() {
    let mut stage = stage_with(Limits { capabilities: 100, ..Limits::default() });
    let [decoy, hoard] = ["a", "b"].map(|it| stage.make(A, Id::ROOT, it, Kind::Directory).id);
    for round in 0..100 {
        stage.ask(THIEF, A, lookup(decoy, "name"));
        (0..100).for_each(|it| _ = stage.ask(THIEF, A, lookup(hoard, &format!("{round}.{it}"))));
        stage.pass(Duration::from_millis(10));
        assert!(stage.status(A).capabilities < 5000);
    }
}

/// A listing's capability covers every file that was born in its directory, also those that it omits.
#[test]
fn a_reader_that_keeps_asking_for_a_listing_delays_a_change_of_a_file_beyond_it_once() {
    let mut stage = stage();
    let [drafts, shot] = ["a", "b"].map(|it| stage.make(A, Id::ROOT, it, Kind::Directory).id);
    let mut publish = |number: u32| {
        let writer = Client(10 + u64::from(number) / 1000);
        let handled =
            vec![Cap::Name(drafts, name("draft").hashed()), Cap::Times(drafts), Cap::Times(shot)];
        let request = stage.ask_handling(
            writer,
            A,
            create(drafts, "draft", Kind::File, false),
            handled.clone(),
        );
        let entry = created(stage.await_reply(writer, A, &request).0);
        let publish = rename((drafts, "draft"), entry, (shot, &number.to_string()), None);
        let handled = [handled, vec![Cap::Inode(entry.id)]].concat();
        let request = stage.ask_handling(writer, A, Op::Rename(publish.into()), handled);
        stage.await_reply(writer, A, &request).0.outcome.unwrap();
        entry.id
    };
    let last = (0..4100).fold(drafts, |_, number| publish(number));
    stage.pass(LEASES.read * 2);
    let list = |stage: &mut Stage, _| {
        let reply = stage.call(THIEF, A, Op::GetAttr { id: drafts, whole: true });
        assert!(reply.facts.iter().any(|it| matches!(it, Fact::Listing { .. })));
    };
    list(&mut stage, 0);
    let change = stage.ask(POLITE, A, chmod(last, 0o600));
    assert_eq!(outcome_within(2 * LEASES.read, &mut stage, &change, list), Some(Ok(Outcome::Done)));
}

fn is_asked_to_catch_up(stage: &mut Stage, client: Client) -> Option<u64> {
    stage.take(client, A, |message| match message {
        ToClient::CatchUp { nonce, .. } => Some(*nonce),
        _ => None,
    })
}

#[test]
fn a_thief_that_says_it_watches_everything_keeps_no_other_watcher_from_being_told() {
    let mut stage = stage();
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    for number in 0..1 << 18 {
        stage.send(THIEF, A, ToShard::Watching { id: Id::ROOT.file(Ino(1 << 30 | number)) });
    }
    stage.send(POLITE, A, ToShard::Watching { id });
    stage.ask(Client(2), A, Op::CatchUp { id });
    assert!(is_asked_to_catch_up(&mut stage, POLITE).is_some());
}

#[test]
fn requests_that_walk_a_crowd_of_holders_are_not_all_tried_again_in_one_turn() {
    let mut stage = stage_with(Limits { keys_per_turn: 1024, ..Limits::default() });
    let files = Vec::from_iter((0..20).map(|it| Id::ROOT.file(Ino(1 << 30 | it))));
    let crowd = || (200..800).map(Client);
    for &id in &files {
        crowd().for_each(|client| stage.send(client, A, ToShard::Watching { id }));
    }
    let requests = Vec::from_iter(files.iter().map(|&id| stage.ask(THIEF, A, Op::CatchUp { id })));
    stage.pass(SECOND / 8);
    let answer_all = |stage: &mut Stage, client| {
        for &id in &files {
            stage.send(client, A, ToShard::CaughtUp { id, nonce: u64::MAX });
        }
    };
    crowd().skip(1).for_each(|client| answer_all(&mut stage, client));
    // The last answers all come in one turn.
    stage.paused.push(A);
    crowd().take(1).for_each(|client| answer_all(&mut stage, client));
    stage.paused.clear();
    stage.send(THIEF, A, ToShard::Renew { nonce: 0 });
    let answered =
        |stage: &mut Stage| requests.iter().flat_map(|it| stage.reply(THIEF, A, it)).count();
    let at_once = answered(&mut stage);
    assert!(at_once < 10, "{at_once}");
    stage.pass(SECOND / 4);
    assert_eq!(at_once + answered(&mut stage), 20);
}
