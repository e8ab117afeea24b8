//! One rule at a time. `tests/model` tries them together, against a model of the kernel.

use super::*;

const LEASE: Duration = Duration::from_secs(2);
const NOW: Tick = Tick(1_000_000_000);

fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

fn revoke(ledger: &mut Ledger, text: &str) -> Recall {
    ledger.revoke(vec![Stale::Name(Id::ROOT, name(text))], NOW)
}

fn promise(ledger: &mut Ledger, text: &str, kind: Option<Kind>) -> Duration {
    let context = ledger.begin(NodeId::ROOT, 7, NOW).unwrap();
    ledger.promise_name(&context, (&name(text), kind), LEASE, NOW)
}

#[test]
fn a_revocation_takes_back_its_own_name_and_waits_for_the_thread_that_was_told() {
    let mut ledger = Ledger::new();
    assert_eq!(promise(&mut ledger, "a", None), NAME_TIMEOUT);
    promise(&mut ledger, "b", None);

    let recall = revoke(&mut ledger, "a");
    assert_eq!(recall.names[&NodeId::ROOT], [name("a")]);
    assert_eq!(Vec::from_iter(recall.threads), [(7, NOW)]);
    assert_eq!(revoke(&mut ledger, "never asked for"), Recall::default());
}

#[test]
fn a_name_that_cannot_be_taken_back_is_waited_for_from_when_its_thread_has_run() {
    let mut ledger = Ledger::new();
    promise(&mut ledger, "a", Some(Kind::Directory));

    let (recall, late) = (revoke(&mut ledger, "a"), NOW + 2 * MARGIN);
    assert_eq!(recall.names_time_out_at(Some(late)), late + NAME_IS_GONE_IN);
    assert!(recall.names_time_out_at(None) > NOW + TAKEN_IN_WITHIN + NAME_TIMEOUT);
}

#[test]
fn an_answer_overtaken_by_its_revocation_is_not_cached() {
    let mut ledger = Ledger::new();
    let context = ledger.begin(NodeId::ROOT, 7, NOW).unwrap();
    revoke(&mut ledger, "a");
    let kind = Some(Kind::Directory);
    let mut timeout = |text| ledger.promise_name(&context, (&name(text), kind), LEASE, NOW);
    assert!(timeout("a").is_zero() && !timeout("b").is_zero());
}

#[test]
fn a_contended_directory_caches_only_its_subdirectories() {
    let mut ledger = Ledger::new();
    revoke(&mut ledger, "another frame.exr");
    assert!(promise(&mut ledger, "frame.exr", Some(Kind::File)).is_zero());
    assert!(!promise(&mut ledger, "logs", Some(Kind::Directory)).is_zero());
}

#[test]
fn our_own_change_first_clears_the_names_that_it_could_run_into() {
    let (mut ledger, dirs) = (Ledger::new(), &[NodeId::ROOT]);
    promise(&mut ledger, "absent", None);
    let in_the_way = ledger.begin_change((dirs, &[]), true, NOW).unwrap();
    assert_eq!(in_the_way.names[&NodeId::ROOT], [name("absent")]);
    assert!(promise(&mut ledger, "absent", None).is_zero());

    ledger.cleared(dirs);
    assert_eq!(ledger.begin_change((dirs, &[]), true, NOW), None);
}

#[test]
fn nothing_is_left_once_promises_run_out_and_the_kernel_forgets() {
    let mut ledger = Ledger::new();
    let entry = Entry { id: Id::ROOT.file(Ino(9)), ino: Ino(9), kind: Kind::File };
    let (context, inode) = (ledger.begin(NodeId::ROOT, 7, NOW).unwrap(), Inode::default());
    let node = ledger.remember(entry, &inode);
    ledger.promise_attrs(&context, (node, &inode), false, LEASE, NOW);
    promise(&mut ledger, "a", Some(Kind::File));
    assert!(ledger.revoke_all().attrs.contains(&node));

    ledger.sweep(NOW + LEASE + MARGIN);
    assert_eq!(ledger.revoke_all(), Recall::default());
    ledger.forget(node, 1);
    assert_eq!((ledger.nodes.len(), ledger.by_id.len(), ledger.live.len()), (1, 1, 0));
}

#[test]
fn a_revoked_long_name_shuts_its_gate_until_it_is_dropped_and_no_other_name_is() {
    let (mut ledger, root) = (Ledger::new(), NodeId::ROOT);
    let gate_timeout = |ledger: &mut Ledger| {
        let context = ledger.begin(root, 8, NOW).unwrap();
        ledger.promise_attrs(&context, (root, &Inode::default()), true, LEASE, NOW)
    };
    ledger.allow_long_names();
    assert_eq!(promise(&mut ledger, "a", None), LONG_NAME_TIMEOUT);
    promise(&mut ledger, "b", None);

    let recall = revoke(&mut ledger, "a");
    assert!(recall.names.is_empty() && recall.attrs.contains(&root));
    assert!(gate_timeout(&mut ledger).is_zero());
    let doubt = ledger.arrive_at_gate(root).unwrap();
    let doubtful = ledger.start_drop(root).unwrap();
    assert_eq!(doubtful.names, [name("a")]);

    // A walk does not wait for a doubt that arose after it had arrived.
    revoke(&mut ledger, "b");
    ledger.end_drop(doubtful);
    assert!(!ledger.is_shut_by(root, doubt) && gate_timeout(&mut ledger).is_zero());
    let doubtful = ledger.start_drop(root).unwrap();
    ledger.end_drop(doubtful);
    assert!(!ledger.has_long_names(root) && !gate_timeout(&mut ledger).is_zero());
}

#[test]
fn a_kernel_that_forgets_the_surplus_keeps_the_ledger_bounded() {
    let mut ledger = Ledger::new();
    for ino in (2..100_000).map(Ino) {
        ledger.remember(Entry { id: Id::ROOT.file(ino), ino, kind: Kind::File }, &Inode::default());
        ledger.surplus(100, 10).into_iter().for_each(|node| ledger.forget(node, 1));
        assert!(ledger.nodes.len() <= 100 && ledger.by_age.len() <= 200);
    }
    ledger.check_invariants();
}
