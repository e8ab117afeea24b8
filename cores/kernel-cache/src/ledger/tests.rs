//! One rule at a time. `tests/model` tries them together, against a model of the kernel.

use baton_protocol::Name;

use super::*;
use crate::recall::Chore;
use crate::timing::LONG_NAME_TIMEOUT;

const LEASE: Duration = Duration::from_secs(2);
const NOW: Tick = Tick(1_000_000_000);
const ROOT: NodeId = NodeId::ROOT;

fn ledger(naming: Naming) -> Ledger {
    let mut ledger = Ledger::rooted_at(baton_protocol::Id::ROOT);
    ledger.naming = naming;
    ledger
}

fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

fn leased<T>(value: T) -> Leased<T> {
    Leased { value, valid_for: LEASE }
}

fn file(ino: u64) -> Entry {
    Entry { id: Id::ROOT.file(Ino(ino)), ino: Ino(ino), kind: Kind::File }
}

fn directory(ino: u64) -> Entry {
    Entry { id: Id::ROOT.subdirectory(ino as _, Ino(ino)), ino: Ino(ino), kind: Kind::Directory }
}

fn revoke(ledger: &mut Ledger, text: &str) -> Recall {
    ledger.revoke(vec![Stale::Name(Id::ROOT, name(text))], NOW)
}

fn absent(ledger: &mut Ledger, text: &str) -> Duration {
    let context = ledger.begin(ROOT, 7, NOW).unwrap();
    ledger.tell_absent(&context, &leased(name(text)), NOW)
}

fn tell(ledger: &mut Ledger, occasion: Occasion, text: &str, entry: Entry) -> Terms {
    let context = ledger.begin(ROOT, 7, NOW).unwrap();
    let found = Found { name: name(text), entry: leased(entry), attr: leased(Arc::default()) };
    ledger.tell_entry(&context, occasion, &found, NOW)
}

fn look_up(ledger: &mut Ledger, text: &str, entry: Entry) -> Terms {
    tell(ledger, Occasion::Lookup, text, entry)
}

fn gate_timeout(ledger: &mut Ledger) -> Duration {
    let context = ledger.begin(ROOT, 8, NOW).unwrap();
    ledger.promise_attrs(&context, (ROOT, &Inode::default()), true, LEASE, NOW)
}

fn drop_names(ledger: &mut Ledger) -> Vec<Name> {
    let (names, oldest) = ledger.with_name_gate(ROOT, NameGate::start_drop).flatten().unwrap();
    ledger.with_name_gate(ROOT, |gate| gate.end_drop(oldest));
    names
}

#[test]
fn a_revocation_takes_back_its_own_name_and_no_other() {
    let mut ledger = ledger(Naming::Long);
    assert_eq!(absent(&mut ledger, "a"), LONG_NAME_TIMEOUT);
    absent(&mut ledger, "b");

    assert_eq!(revoke(&mut ledger, "never asked for"), Recall::default());
    assert!(revoke(&mut ledger, "a").gates.contains(&ROOT));
    assert_eq!(drop_names(&mut ledger), [name("a")]);
}

#[test]
fn a_revalidation_gets_no_timeout() {
    let mut long = ledger(Naming::Long);
    assert_eq!(look_up(&mut long, "a", file(2)).name_timeout, LONG_NAME_TIMEOUT);
    let again = [(); 3].map(|()| look_up(&mut long, "a", file(2)));
    assert!(again.iter().all(|terms| terms.name_timeout.is_zero()));
    assert_eq!(again.map(|terms| terms.chore), [None, None, Some(Chore::RenewNames(ROOT))]);
    assert_eq!(tell(&mut long, Occasion::Renewal, "a", file(2)).name_timeout, LONG_NAME_TIMEOUT);
}

#[test]
fn a_name_that_no_notice_could_take_back_gets_no_timeout() {
    let mut ledger = ledger(Naming::Uncached);
    assert!(look_up(&mut ledger, "d", directory(2)).name_timeout.is_zero());
    assert!(absent(&mut ledger, "a").is_zero());
}

fn attr_timeout(ledger: &mut Ledger, node: NodeId, inode: &Inode, now: Tick) -> Duration {
    let context = ledger.begin(node, 8, now).unwrap();
    ledger.promise_attrs(&context, (node, inode), true, LEASE, now)
}

#[test]
fn only_a_directorys_attributes_get_a_timeout() {
    let mut ledger = ledger(Naming::Long);
    let nodes =
        [("f", file(2)), ("d", directory(3))].map(|(text, it)| look_up(&mut ledger, text, it).node);
    let timeouts = nodes.map(|node| attr_timeout(&mut ledger, node, &Inode::default(), NOW));
    assert_eq!(timeouts, [Duration::ZERO, (LEASE - MARGIN) / 2]);
}

#[test]
fn a_directorys_change_is_ignored_while_a_timeout_may_run_and_gets_none_until_it_is_stored() {
    let mut ledger = ledger(Naming::Long);
    let (new, later) = (Inode { mode: 0o700, nlink: 3, ..Inode::default() }, NOW + LEASE);
    assert!(!gate_timeout(&mut ledger).is_zero());
    assert!(!ledger.must_be_ignored(ROOT, &Inode::default(), NOW));
    assert!(ledger.outdate(ROOT) && ledger.must_be_ignored(ROOT, &Inode::default(), NOW));
    for (now, is_ignored) in [(NOW, true), (later.earlier_by(MARGIN), true), (later, false)] {
        assert_eq!(ledger.must_be_ignored(ROOT, &new, now), is_ignored);
        assert!(attr_timeout(&mut ledger, ROOT, &new, now).is_zero());
    }
    for is_stored in [false, true] {
        let look = (0..10).find_map(|_| ledger.asked_for_attrs(ROOT, later));
        let Some(Chore::Look(ROOT, version)) = look else { panic!("{look:?}") };
        ledger.has_looked(ROOT, version, is_stored);
        assert_eq!(attr_timeout(&mut ledger, ROOT, &new, later).is_zero(), !is_stored);
    }
}

#[test]
fn only_a_timeout_that_is_seen_to_have_ended_is_not_waited_out() {
    for has_ended in [false, true] {
        let mut ledger = ledger(Naming::Long);
        gate_timeout(&mut ledger);
        assert!(ledger.can_end_timeout(ROOT, NOW) && !ledger.can_end_timeout(ROOT, NOW + LEASE));
        let chores = [(); 2].map(|()| ledger.begin_to_end_timeout(ROOT));
        assert_eq!(chores, [Some(Chore::EndTimeout(ROOT)), None]);
        assert!(gate_timeout(&mut ledger).is_zero());
        ledger.has_tried_to_end_timeout(ROOT, has_ended);
        ledger.outdate(ROOT);
        assert_eq!(ledger.ignores_attrs_until(ROOT, NOW), (!has_ended).then_some(NOW + LEASE));
    }
}

#[test]
fn a_directory_that_is_promised_under_one_name_has_a_stand_in_under_another() {
    let mut ledger = ledger(Naming::Long);
    look_up(&mut ledger, "old", directory(2));
    revoke(&mut ledger, "old");
    let stand_in = look_up(&mut ledger, "new", directory(2));
    assert!(stand_in.name_timeout.is_zero());
    assert_eq!(ledger.stands_in_for(stand_in.node), Some(NodeId(2)));
    drop_names(&mut ledger);
    assert_eq!(look_up(&mut ledger, "new", directory(2)).node, NodeId(2));
}

#[test]
fn an_answer_overtaken_by_its_revocation_is_not_cached() {
    let mut ledger = ledger(Naming::Long);
    let context = ledger.begin(ROOT, 7, NOW).unwrap();
    revoke(&mut ledger, "a");
    let mut timeout = |text, ino| {
        let (entry, attr) = (leased(directory(ino)), leased(Arc::default()));
        let found = Found { name: name(text), entry, attr };
        ledger.tell_entry(&context, Occasion::Lookup, &found, NOW).name_timeout
    };
    assert!(timeout("a", 2).is_zero() && !timeout("b", 3).is_zero());
}

#[test]
fn a_directory_that_we_are_changing_caches_only_its_subdirectories() {
    let mut ledger = ledger(Naming::Long);
    let (change, _) = ledger.begin_change(vec![(ROOT, name("another frame.exr"))], 7);
    ledger.end_change(change, NOW);
    assert!(look_up(&mut ledger, "frame.exr", file(2)).name_timeout.is_zero());
    assert!(!look_up(&mut ledger, "logs", directory(3)).name_timeout.is_zero());
}

#[test]
fn our_own_change_first_takes_back_the_names_that_it_changes() {
    let (mut ledger, place) = (ledger(Naming::Long), || vec![(ROOT, name("absent"))]);
    absent(&mut ledger, "absent");
    let (change, recall) = ledger.begin_change(place(), 7);
    assert!(recall.gates.contains(&ROOT) && absent(&mut ledger, "absent").is_zero());

    ledger.end_change(change, NOW);
    assert_eq!(drop_names(&mut ledger), [name("absent")]);
    assert!(absent(&mut ledger, "absent").is_zero());
    assert_eq!(ledger.begin_change(place(), 7).1, Recall::default());
}

#[test]
fn nothing_is_left_once_promises_run_out_and_the_kernel_forgets() {
    let mut ledger = ledger(Naming::Long);
    let node = look_up(&mut ledger, "a", directory(9)).node;
    attr_timeout(&mut ledger, node, &Inode::default(), NOW);
    assert!(ledger.revoke_all().attrs.contains(&node));
    drop_names(&mut ledger);

    ledger.sweep(NOW + LEASE + MARGIN);
    assert_eq!(ledger.revoke_all(), Recall::default());
    ledger.forget(node, 1);
    assert_eq!((ledger.nodes.len(), ledger.by_id.len(), ledger.live.iter().count()), (1, 1, 0));
    assert!(ledger.gate(ROOT).is_none());
}

#[test]
fn a_revoked_long_name_shuts_its_gate_until_it_is_dropped_and_no_other_name_is() {
    let mut ledger = ledger(Naming::Long);
    assert_eq!(absent(&mut ledger, "a"), LONG_NAME_TIMEOUT);
    absent(&mut ledger, "b");

    let recall = revoke(&mut ledger, "a");
    assert!(recall.gates.contains(&ROOT));
    assert!(gate_timeout(&mut ledger).is_zero());
    let revocation = ledger.last_revocation;
    let (names, oldest) = ledger.with_name_gate(ROOT, NameGate::start_drop).flatten().unwrap();
    assert_eq!((names, ledger.gate(ROOT).unwrap().bars(revocation)), (vec![name("a")], true));

    // A walk does not wait for a revocation that arose after it had arrived.
    revoke(&mut ledger, "b");
    ledger.with_name_gate(ROOT, |gate| gate.end_drop(oldest));
    assert!(!ledger.gate(ROOT).unwrap().bars(revocation));
    assert!(gate_timeout(&mut ledger).is_zero());
    drop_names(&mut ledger);
    assert!(ledger.gate(ROOT).is_none() && !gate_timeout(&mut ledger).is_zero());
}

#[test]
fn a_kernel_that_forgets_the_surplus_keeps_the_ledger_bounded() {
    let mut ledger = Ledger::rooted_at(baton_protocol::Id::ROOT);
    for ino in (2..100_000).map(Ino) {
        ledger.remember(Entry { id: Id::ROOT.file(ino), ino, kind: Kind::File }, &Inode::default());
        ledger.surplus(100, 10).into_iter().for_each(|node| ledger.forget(node, 1));
        assert!(ledger.nodes.len() <= 100 && ledger.by_age.len() <= 200);
    }
    ledger.check_invariants();
}
