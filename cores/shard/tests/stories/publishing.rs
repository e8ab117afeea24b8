//! A directory of versions, whose symlink a crowd follows.

use baton_protocol::message::Fact;
use baton_protocol::*;

use crate::stage::*;

const LATECOMER: Client = Client(1);

fn look_up(stage: &mut Stage, client: Client, dir: Id, called: &str) -> Vec<Fact> {
    stage.call(client, A, Op::Lookup { dir, name: name(called), whole: true }).facts
}

fn listed(facts: &[Fact]) -> Vec<Id> {
    let dir = |fact: &Fact| if let Fact::Listing { dir, .. } = fact { Some(*dir) } else { None };
    facts.iter().filter_map(dir).collect()
}

/// Returns the directory and its version.
fn published() -> (Stage, Id, Id) {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "asset", Kind::Directory).id;
    let version = stage.make(A, dir, "v1", Kind::Directory).id;
    stage.make(A, version, "model", Kind::File);
    let new = NewInode { kind: Kind::Symlink, target: "v1".into(), ..NewInode::default() };
    stage.call_once(A, Op::Create { dir, name: name("latest"), new, write: false });
    (100..120).for_each(|it| _ = look_up(&mut stage, Client(it), dir, "latest"));
    stage.pass(LEASES.read / 2);
    (100..104).for_each(|it| _ = look_up(&mut stage, Client(it), version, "model"));
    (stage, dir, version)
}

#[test]
fn one_lookup_leads_into_the_version_and_the_next_version_waits_for_no_reader() {
    let (mut stage, dir, version) = published();
    let facts = look_up(&mut stage, LATECOMER, dir, "latest");
    assert!(facts.iter().any(|it| matches!(it, Fact::Name { name: it, .. } if *it == name("v1"))));
    assert_eq!(listed(&facts), [version]);

    let next = stage.ask(Client(2), A, create(dir, "v2", Kind::Directory, false));
    assert!(stage.reply(Client(2), A, &next).is_some());
}

#[test]
fn it_is_listed_for_whoever_reads_it_and_once_it_is_searched() {
    let (mut stage, dir, _) = published();
    let list = Op::ReadDir { dir, after: NameHash(0) };
    assert!(listed(&stage.call(Client(2), A, list).facts).contains(&dir));
    let mut search = (0..10).map(|it| look_up(&mut stage, LATECOMER, dir, &format!("module{it}")));
    assert!(search.any(|facts| listed(&facts).contains(&dir)));
}

#[test]
fn a_crowd_behind_an_install_gets_listings_until_a_change_has_disturbed_it() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "bin", Kind::Directory).id;
    let is_listed_behind_a_crowd = |stage: &mut Stage, made: [&str; 2], latecomer| {
        made.into_iter().for_each(|it| _ = stage.make(A, dir, it, Kind::File));
        (100..120).for_each(|it| _ = look_up(stage, Client(it), dir, "tool"));
        stage.pass(LEASES.read / 2);
        listed(&look_up(stage, latecomer, dir, "tool")) == [dir]
    };
    assert!(is_listed_behind_a_crowd(&mut stage, ["tool", "manual"], Client(1)));
    (100..120).for_each(|it| _ = look_up(&mut stage, Client(it), dir, "manual"));
    stage.pass(LEASES.read);
    assert!(!is_listed_behind_a_crowd(&mut stage, ["patch", "notes"], Client(2)));
}

#[test]
fn a_move_changes_neither_what_an_install_gets_nor_what_a_publish_does() {
    let (mut stage, asset, _) = published();
    let bin = stage.make(A, Id::ROOT, "bin", Kind::Directory).id;
    ["tool", "manual"].into_iter().for_each(|it| _ = stage.make(A, bin, it, Kind::File));
    (100..120).for_each(|it| _ = look_up(&mut stage, Client(it), bin, "tool"));
    stage.pass(LEASES.read / 2);
    for (dir, sought, is_listed) in [(asset, "latest", false), (bin, "tool", true)] {
        stage.hand_over(dir, A, B);
        let lookup = Op::Lookup { dir, name: name(sought), whole: true };
        assert_eq!(listed(&stage.call(LATECOMER, B, lookup).facts).contains(&dir), is_listed);
    }
}

#[test]
fn a_long_listing_that_changes_keep_spoiling_is_seldom_made_for_a_lookup() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "logs", Kind::Directory).id;
    let logs = Vec::from_iter((0..1000).map(|it| stage.make(A, dir, &it.to_string(), Kind::File)));
    stage.pass(LEASES.read);
    let is_listed_after_a_change = |stage: &mut Stage, number: usize| {
        stage.call_once(A, chmod(logs[number].id, 0o600)).outcome.unwrap();
        listed(&stage.call_once(A, Op::Lookup { dir, name: name("0"), whole: true }).facts) == [dir]
    };
    assert_eq!((0..50).filter(|it| is_listed_after_a_change(&mut stage, *it)).count(), 1);
    assert_eq!(listed(&stage.call_once(A, Op::ReadDir { dir, after: NameHash(0) }).facts), [dir]);
    stage.pass(LEASES.read / 8);
    assert!(is_listed_after_a_change(&mut stage, 50));
}
