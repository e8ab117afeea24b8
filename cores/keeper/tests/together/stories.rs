//! One course of events each. A story that guards a defence is also played without it, and must then lose an answer.

use std::time::Duration;

use baton_keeper::log::{Finding, Wait};
use baton_keeper::voucher::{Verdict, Voucher};
use baton_keeper::{Doubt, Index, ToKeeper};
use baton_log::{Event, Log};
use baton_protocol::Level;
use baton_protocol::sabotage::{Defence, without};

use crate::objects::judge;
use crate::world::{FILE_SYSTEM, LIMITS, Node, SHARD, TAKEN_BACK, World, name};

/// In this world a message takes a millisecond, and so do a sync and each way to the store.
const ROUND_TRIP_AND_SYNC: Duration = Duration::from_millis(4);

fn serving(keepers: usize) -> (World, usize) {
    let mut world = World::new(1, keepers);
    let server = world.start_server();
    world.run(50);
    assert!(world.servers[&server].is_serving);
    world.longest_wait = Duration::ZERO;
    (world, server)
}

/// Appends a record, and waits for its answer.
fn write(world: &mut World, server: usize) {
    assert!(world.append(server, 40));
    for _ in 0..500 {
        world.step();
        if world.servers[&server].unshown.is_empty() {
            return;
        }
    }
    panic!("no answer: {:?}", world.servers[&server].log.status());
}

fn take_over(world: &mut World) -> usize {
    let server = world.start_server();
    world.run(200);
    server
}

fn restart(world: &mut World, keeper: usize) {
    world.kill_keeper(keeper);
    world.start_keeper(keeper);
}

fn waits(world: &World, server: usize) -> Option<Wait> {
    world.servers[&server].log.status().waits
}

fn has_stopped_for(world: &World, server: usize, words: &str) -> bool {
    matches!(&world.servers[&server].stopped, Some(Event::Damaged { why, .. }) if why.contains(words))
}

fn needs(defence: Defence, story: fn()) {
    story();
    let panic =
        without(defence, || std::panic::catch_unwind(story)).expect_err("the defence is idle");
    let why = panic.downcast_ref::<String>().cloned().unwrap_or_default();
    assert!(why.contains(TAKEN_BACK), "{why}");
}

#[test]
fn a_spare_replaces_a_member_that_is_slow_and_never_late() {
    let (mut world, server) = serving(4);
    world.list(&[0, 1, 2, 3]);
    let write_for_a_while = |world: &mut World| (0..300).for_each(|_| write(world, server));
    write_for_a_while(&mut world);
    let first = world.servers[&server].log.status();
    assert_eq!((first.members, first.segments), ([0, 1, 2].map(name).into(), 1));
    world.lags.insert(1, LIMITS.late - ROUND_TRIP_AND_SYNC - Duration::from_millis(1));
    write_for_a_while(&mut world);
    world.longest_wait = Duration::ZERO;
    write_for_a_while(&mut world);
    assert_eq!(world.longest_wait, ROUND_TRIP_AND_SYNC);
    assert_eq!(world.servers[&server].log.status().segments, 2);
}

#[test]
fn a_stall_of_all_disks_leaves_no_member_out() {
    let (mut world, server) = serving(3);
    world.stalled.extend(0..3);
    assert!(world.append(server, 40));
    world.run(3 * LIMITS.late.as_millis() as u64);
    world.stalled.clear();
    world.run(10);
    world.longest_wait = Duration::ZERO;
    (0..20).for_each(|_| write(&mut world, server));
    let segments = world.servers[&server].log.status().segments;
    assert_eq!((world.longest_wait, segments), (ROUND_TRIP_AND_SYNC, 1));
}

#[test]
fn two_old_disks_lose_nothing_that_the_third_has_however_slow_that_is() {
    let (mut world, server) = serving(3);
    let older = [0, 1].map(|it| world.keepers[it].image.clone());
    world.frozen.insert(Node::Store);
    (0..3).for_each(|_| write(&mut world, server));
    world.servers.clear();
    world.frozen.clear();
    older.into_iter().enumerate().for_each(|(keeper, disk)| world.swap_disk(keeper, disk));
    restart(&mut world, 2);
    world.lags.insert(2, LIMITS.late);
    let successor = take_over(&mut world);
    write(&mut world, successor);
}

/// The power fails with answered records on no disk but the keepers', and copies of those are put back. So many
/// drains lie between the copies and that. Returns the successor.
fn restore_all_disks(drains: usize) -> (World, usize) {
    let (mut world, server) = serving(3);
    let older = [0, 1, 2].map(|it| world.keepers[it].image.clone());
    for _ in 0..drains {
        write(&mut world, server);
        world.run(2 * LIMITS.drain.as_millis() as u64);
    }
    world.frozen.insert(Node::Store);
    write(&mut world, server);
    world.servers.clear();
    world.frozen.clear();
    older.into_iter().enumerate().for_each(|(keeper, disk)| world.swap_disk(keeper, disk));
    let successor = take_over(&mut world);
    (world, successor)
}

#[test]
fn three_old_disks_are_known_for_that_and_close_no_segment() {
    let (world, successor) = restore_all_disks(2);
    assert_eq!(waits(&world, successor), Some(Wait::Closing { silent: Vec::new() }));
}

/// Every byte is then as if the power had failed when the copies were made.
#[test]
fn three_disks_that_are_no_older_than_the_index_lose_an_answer() {
    baton_known_bugs::expect_failure("L1701", TAKEN_BACK, || drop(restore_all_disks(0)));
}

#[test]
fn an_answer_takes_one_round_trip_and_one_sync_even_while_the_store_stalls() {
    let (mut world, server) = serving(3);
    world.frozen.insert(Node::Store);
    (0..50).for_each(|_| write(&mut world, server));
    assert_eq!(world.longest_wait, ROUND_TRIP_AND_SYNC);
    world.run(LIMITS.undrained_time.as_millis() as u64);
    assert!(!world.append(server, 40), "the log has run too far ahead of its drain");
    world.frozen.clear();
    world.run(10);
    write(&mut world, server);
}

#[test]
fn a_frozen_member_costs_its_lateness_and_one_drain() {
    for (keepers, members) in [(3, 0), (4, 3)] {
        let (mut world, server) = serving(keepers);
        world.list(&Vec::from_iter(0..keepers));
        world.run(50);
        world.frozen.insert(Node::Keeper(1));
        (0..100).for_each(|_| write(&mut world, server));
        // A run, the swap, and its note.
        assert!(
            world.longest_wait <= LIMITS.late + 2 * ROUND_TRIP_AND_SYNC,
            "{:?}",
            world.longest_wait
        );
        assert_eq!(world.servers[&server].log.status().members.len(), members);
        world.frozen.clear();
        world.run(100);
        assert_eq!(world.servers[&server].log.status().members.len(), 3);
    }
}

#[test]
fn a_member_that_keeps_failing_is_tried_ever_more_seldom() {
    let (mut world, server) = serving(3);
    let mut segments_in_a_second = || {
        let before = world.servers[&server].log.status().segments;
        for _ in 0..50 {
            assert!(world.append(server, 20_000), "no ring has room for it");
            world.run(20);
        }
        world.servers[&server].log.status().segments - before
    };
    assert!(segments_in_a_second() >= 5);
    assert!(segments_in_a_second() <= 2);
}

#[test]
fn a_full_ring_sends_a_record_through_the_store() {
    let (mut world, server) = serving(3);
    assert!(world.append(server, 20_000));
    world.run(15);
    assert!(world.servers[&server].unshown.is_empty());
    world.servers.clear();
    let next = take_over(&mut world);
    assert!(world.servers[&next].is_serving);
}

#[test]
fn without_most_keepers_an_owner_carries_on_and_a_takeover_waits() {
    let (mut world, server) = serving(3);
    (0..2).for_each(|it| world.kill_keeper(it));
    (0..5).for_each(|_| write(&mut world, server));
    assert!(world.servers[&server].log.status().is_unvouched);
    world.start_keeper(0);
    world.run(100);
    assert!(!world.servers[&server].log.status().is_unvouched);

    world.servers.clear();
    world.frozen.insert(Node::Keeper(0));
    let next = take_over(&mut world);
    let doubt = Doubt { silent: vec![name(0), name(1)], ..Doubt::default() };
    assert_eq!(waits(&world, next), Some(Wait::Vouching(doubt)));
    world.frozen.clear();
    world.run(50);
    assert!(world.servers[&next].is_serving, "the owner had caught the restarted keeper up");
}

#[test]
fn after_a_power_cut_it_takes_all_keepers_or_an_operator() {
    let (mut world, server) = serving(3);
    write(&mut world, server);
    world.servers.clear();
    (0..2).for_each(|it| restart(&mut world, it));
    world.kill_keeper(2);
    let next = take_over(&mut world);
    let why = "too few keepers vouch for the store; no answer from k2; not caught up since a restart: k0, k1";
    assert_eq!(waits(&world, next).unwrap().to_string(), why);
    (0..2).for_each(|it| world.found(it));
    world.run(100);
    assert!(world.servers[&next].is_serving);
}

#[test]
fn two_lost_disks_lose_nothing() {
    let (mut world, server) = serving(3);
    write(&mut world, server);
    world.servers.clear();
    (0..2).for_each(|it| world.empty_disk(it));
    let next = take_over(&mut world);
    assert!(matches!(waits(&world, next), Some(Wait::Vouching(doubt)) if doubt.empty.len() == 2));
    (0..2).for_each(|it| world.found(it));
    world.run(100);
    assert!(world.servers[&next].is_serving);
}

#[test]
fn after_a_clean_stop_no_keepers_disk_is_needed() {
    let (mut world, server) = serving(3);
    write(&mut world, server);
    world.servers.get_mut(&server).unwrap().log.end_segments();
    write(&mut world, server);
    world.run(10);
    world.servers.clear();
    for keeper in 0..3 {
        world.empty_disk(keeper);
        world.found(keeper);
    }
    let next = take_over(&mut world);
    write(&mut world, next);
}

#[test]
fn founding_keepers_gives_no_record_up() {
    let (mut world, server) = serving(3);
    write(&mut world, server);
    world.servers.clear();
    for keeper in 0..3 {
        world.empty_disk(keeper);
        world.found(keeper);
    }
    let next = take_over(&mut world);
    assert_eq!(waits(&world, next), Some(Wait::Closing { silent: Vec::new() }));
}

#[test]
fn all_keepers_can_be_replaced_and_the_old_ones_still_refuse_an_old_store() {
    let (mut world, server) = serving(6);
    let backup = world.store.clone();
    world.list(&[3, 4, 5]);
    (0..30).for_each(|_| write(&mut world, server));
    assert_eq!(world.index().keepers, [3, 4, 5].map(name));
    world.servers.clear();
    world.frozen.extend((0..3).map(Node::Keeper));
    let next = take_over(&mut world);
    assert!(world.servers[&next].is_serving);

    world.servers.clear();
    (world.store, world.frozen) = (backup, (3..6).map(Node::Keeper).collect());
    let last = take_over(&mut world);
    assert!(has_stopped_for(&world, last, "gone back"));
}

#[test]
fn an_adopted_log_needs_none_of_its_former_keepers() {
    let (mut world, server) = serving(6);
    write(&mut world, server);
    world.run(50);
    world.servers.clear();
    let adopted = world.index().adopted(1).seal(SHARD, Level::NEWEST);
    world.store.objects.get_mut(&Index::key(SHARD)).unwrap().0 = adopted;
    (0..3).for_each(|it| world.kill_keeper(it));
    world.list(&[3, 4, 5]);
    let next = take_over(&mut world);
    assert!(matches!(waits(&world, next), Some(Wait::Vouching(doubt)) if doubt.empty.len() == 3));
    (3..6).for_each(|it| world.found(it));
    world.run(100);
    write(&mut world, next);
}

#[test]
fn an_owner_stops_at_its_next_drain_if_the_store_goes_back() {
    let (mut world, server) = serving(3);
    let backup = world.store.clone();
    write(&mut world, server);
    world.run(50);
    world.store = backup;
    write(&mut world, server);
    world.run(50);
    assert!(has_stopped_for(&world, server, "gone back"));
}

#[test]
fn a_missing_index_or_run_is_never_consent() {
    for (prefix, words) in [("index/", "gone back"), ("run/", "missing")] {
        let (mut world, server) = serving(3);
        (0..30).for_each(|_| write(&mut world, server));
        world.servers.clear();
        world.run(10);
        world.store.objects.retain(|key, _| !key.starts_with(prefix));
        let next = take_over(&mut world);
        assert!(has_stopped_for(&world, next, words));
    }
}

#[test]
fn a_quiet_log_makes_runs_too() {
    let (mut world, server) = serving(3);
    write(&mut world, server);
    world.run(LIMITS.tail_time.as_millis() as u64);
    assert_eq!(world.index().runs, []);
    write(&mut world, server);
    world.run(50);
    assert_eq!(world.index().runs[0].positions, 0..2);
}

#[test]
fn a_checkpoint_lets_the_runs_go() {
    let (mut world, server) = serving(3);
    (0..50).for_each(|_| write(&mut world, server));
    world.run(50);
    assert!(world.store.objects.len() > 3);
    world.checkpoint(server);
    world.run(20);
    assert_eq!(world.store.objects.len(), 1);
}

#[test]
fn the_owner_of_a_replaced_file_system_stops() {
    let (mut world, server) = serving(3);
    for keeper in &mut world.keepers[1..] {
        keeper.call(ToKeeper::Found { file_system: 8, replaces: Some(FILE_SYSTEM) });
    }
    world.append(server, 40);
    world.run(10);
    assert!(has_stopped_for(&world, server, "another file system"));
    assert_eq!(world.servers[&server].unshown.len(), 1);
}

/// The successor's swap is slow, and the old owner appends meanwhile.
fn race_with_a_successor(meanwhile: fn(&mut World)) {
    let (mut world, old) = serving(3);
    let next = world.start_server();
    world.run(6);
    world.frozen.insert(Node::Store);
    world.run(5);
    meanwhile(&mut world);
    world.append(old, 40);
    world.run(8);
    world.frozen.clear();
    world.run(200);
    assert!(world.servers[&next].is_serving);
    assert_eq!(world.servers[&old].stopped, Some(Event::Deposed));
}

#[test]
fn a_sealed_member_commits_nothing_more() {
    needs(Defence::SealsRefuseRecords, || race_with_a_successor(|_| {}));
}

#[test]
fn a_restart_does_not_undo_a_seal() {
    needs(Defence::RecordsNameALife, || {
        race_with_a_successor(|world| (0..3).for_each(|it| restart(world, it)))
    });
}

#[test]
fn an_answer_through_the_store_waits_for_its_note() {
    needs(Defence::AnswersWaitForNotes, || {
        let (mut world, server) = serving(3);
        let backup = world.store.clone();
        world.cut.extend((0..3).map(|keeper| (server, keeper)));
        world.append(server, 40);
        world.run(30);
        world.servers.clear();
        world.store = backup;
        take_over(&mut world);
    });
}

/// Keepers 0 and 1 note an answer that keeper 2 misses. Then the store goes back, and keeper 0 forgets.
fn go_back_with_keeper_0(forget: fn(&mut World, Vec<u8>)) -> World {
    let (mut world, server) = serving(3);
    let (store, disk) = (world.store.clone(), world.keepers[0].image.clone());
    world.cut.extend((0..3).map(|keeper| (server, keeper)));
    world.append(server, 40);
    world.run(5);
    world.cut = [(server, 2)].into();
    world.run(100);
    assert!(world.servers[&server].unshown.is_empty());
    world.servers.clear();
    world.store = store;
    forget(&mut world, disk);
    world
}

#[test]
fn an_old_disk_does_not_vouch_while_another_keeper_is_away() {
    needs(Defence::RestartedKeepersDoNotVouch, || {
        let mut world = go_back_with_keeper_0(|world, disk| world.swap_disk(0, disk));
        world.frozen.insert(Node::Keeper(1));
        let next = take_over(&mut world);
        assert!(matches!(waits(&world, next), Some(Wait::Vouching(_))));
        world.frozen.clear();
        world.run(20);
        assert!(has_stopped_for(&world, next, "gone back"));
    });
}

#[test]
fn empty_disks_do_not_vouch() {
    needs(Defence::EmptyDisksDoNotVouch, || {
        let mut world =
            go_back_with_keeper_0(|world, _| (0..2).for_each(|it| world.empty_disk(it)));
        let next = take_over(&mut world);
        assert!(matches!(waits(&world, next), Some(Wait::Vouching(_))));
    });
}

#[test]
fn a_former_owner_catches_no_keeper_up() {
    needs(Defence::CatchingUpTakesAFreshLook, || {
        let (mut world, old) = serving(3);
        let backup = world.store.clone();
        world.cut.extend([(old, 1), (old + 1, 2)]);
        let next = take_over(&mut world);
        write(&mut world, next);
        world.servers.remove(&next);
        world.empty_disk(0);
        world.frozen.insert(Node::Store);
        let former = world.servers.get_mut(&old).unwrap();
        former.log.link_broke(world.now, &name(0));
        former.wake_at = Some(world.now);
        world.run(50);
        world.servers.clear();
        world.frozen.clear();
        world.run(5);
        world.store = backup;
        world.kill_keeper(1);
        let last = take_over(&mut world);
        assert!(matches!(waits(&world, last), Some(Wait::Vouching(_))));
    });
}

#[test]
fn a_store_that_goes_back_during_a_takeover_is_found_out() {
    needs(Defence::KeepersRefuseForks, || {
        let (mut world, old) = serving(3);
        world.list(&[0, 1]);
        world.run(100);
        let next = world.start_server();
        world.run(2);
        let backup = world.store.clone();
        world.run(2);
        world.frozen.insert(Node::Server(next));
        world.run(2);
        write(&mut world, old);
        assert!(world.servers[&old].log.progress().drained > 1);
        world.servers.remove(&old);
        world.store = backup;
        world.frozen.clear();
        world.run(100);
        assert!(has_stopped_for(&world, next, "gone back"));
        let last = take_over(&mut world);
        assert!(has_stopped_for(&world, last, "gone back"));
    });
}

#[test]
fn a_record_waits_for_its_sync() {
    needs(Defence::KeepersSyncFirst, || {
        let (mut world, server) = serving(3);
        world.stalled.extend(0..3);
        world.append(server, 40);
        world.run(2);
        world.append(server, 40);
        world.run(5);
        world.servers.clear();
        (0..3).for_each(|it| restart(&mut world, it));
        world.stalled.clear();
        let next = take_over(&mut world);
        assert!(world.servers[&next].is_serving);
    });
}

/// The design that answers after two syncs of three loses this record.
#[test]
fn a_record_waits_for_all_members() {
    needs(Defence::AllMembersSync, || {
        let (mut world, server) = serving(3);
        let disk = world.keepers[0].image.clone();
        world.cut.insert((server, 2));
        world.append(server, 40);
        world.run(5);
        world.servers.clear();
        world.swap_disk(0, disk);
        world.found(0);
        world.frozen.insert(Node::Keeper(1));
        let next = take_over(&mut world);
        assert!(world.servers[&next].is_serving);
    });
}

/// After a power cut, the first two members to answer a successor have an old disk and an empty one.
fn close_after_a_power_cut() {
    let (mut world, server) = serving(3);
    let old = world.keepers[0].image.clone();
    write(&mut world, server);
    world.servers.clear();
    (0..3).for_each(|it| restart(&mut world, it));
    world.swap_disk(0, old);
    world.empty_disk(1);
    (0..2).for_each(|it| world.found(it));
    world.frozen.insert(Node::Keeper(2));
    let next = take_over(&mut world);
    assert_eq!(waits(&world, next), Some(Wait::Closing { silent: vec![name(2)] }));
    world.frozen.clear();
    world.run(100);
    assert!(world.servers[&next].is_serving);
}

#[test]
fn one_restarted_member_cannot_close_a_segment() {
    needs(Defence::OneRestartedMemberCannotClose, close_after_a_power_cut);
}

#[test]
fn an_empty_disk_is_no_second_member() {
    needs(Defence::SegmentsNameDisks, close_after_a_power_cut);
}

#[test]
fn a_repair_restores_what_the_store_has_lost_and_what_was_answered_since() {
    for restarts in [false, true] {
        let (mut world, first) = serving(3);
        assert_eq!(world.repair(), Finding::Sound);
        let backup = world.store.clone();
        world.frozen.insert(Node::Keeper(0));
        (0..2).for_each(|_| write(&mut world, first));
        world.frozen.clear();
        world.run(50);
        world.servers.clear();
        let second = take_over(&mut world);
        write(&mut world, second);
        world.run(50);
        world.store = backup;
        write(&mut world, second);
        world.run(50);
        assert!(has_stopped_for(&world, second, "gone back"));
        world.kill_keeper(0);
        assert!(matches!(world.repair(), Finding::Waiting(_)));
        world.empty_disk(0);
        (1..3).filter(|_| restarts).for_each(|it| restart(&mut world, it));
        assert_eq!(world.repair(), Finding::Repaired { term: 3 });
        let last = take_over(&mut world);
        write(&mut world, last);
    }
}

#[test]
fn a_repair_writes_nothing_once_the_keepers_have_had_to_drop_a_record() {
    let (mut world, server) = serving(3);
    let backup = world.store.clone();
    (0..500).for_each(|_| write(&mut world, server));
    world.servers.clear();
    world.run(10);
    world.store = backup.clone();
    assert_eq!(world.repair(), Finding::Impossible("no keeper has its record 1 any more".into()));
    assert_eq!(world.store.objects, backup.objects);
}

#[test]
fn a_repair_takes_no_record_that_a_successor_has_replaced() {
    needs(Defence::OnlyStoredRecordsAreSalvaged, || {
        let (mut world, first) = serving(3);
        let backup = world.store.clone();
        let disks = Vec::from_iter(world.keepers.iter().map(|it| it.image.clone()));
        world.cut.extend([(first, 1), (first, 2), (first + 1, 0)]);
        world.append(first, 40);
        world.run(3);
        world.servers.clear();
        take_over(&mut world);
        world.cut.clear();
        world.run(100);
        world.servers.clear();
        world.store = backup;
        (1..3).for_each(|it| world.swap_disk(it, disks[it].clone()));
        let finding = world.repair();
        take_over(&mut world);
        assert!(matches!(finding, Finding::Impossible(_)), "no keeper has the fence any more");
    });
}

#[test]
fn former_keepers_repair_nothing() {
    needs(Defence::RepairsNeedTheSameKeepers, || {
        let (mut world, server) = serving(6);
        let backup = world.store.clone();
        world.list(&[3, 4, 5]);
        world.run(200);
        write(&mut world, server);
        world.servers.clear();
        world.store = backup;
        world.list(&[0, 1, 2]);
        let finding = world.repair();
        take_over(&mut world);
        assert_eq!(finding, Finding::Impossible("the log has gone on with other keepers".into()));
    });
}

#[test]
fn a_second_successor_does_not_hide_the_fork_of_the_first() {
    needs(Defence::SuccessorsNoteAFirstSwap, || {
        let (mut world, old) = serving(3);
        world.list(&[0, 1]);
        world.run(100);
        let backup = world.store.clone();
        let first = old + 1;
        // The old owner's swap is stored and then lost, and the owner sleeps on its answer.
        world.append(old, 40);
        world.run(2);
        world.frozen.insert(Node::Server(old));
        world.store = backup;
        assert_eq!(world.start_server(), first);
        while world.index().stamp.writer.term == 1 {
            world.step();
        }
        world.servers.remove(&first);
        let second = world.start_server();
        world.run(4);
        world.frozen = [Node::Server(second)].into();
        world.run(10);
        assert!(world.servers[&old].unshown.is_empty());
        world.servers.remove(&old);
        world.frozen.clear();
        world.run(100);
        assert!(has_stopped_for(&world, second, "gone back"));
    });
}

/// Most keepers would accept the successor's swap, since only one has noted the one that the store has lost.
#[test]
fn a_member_that_has_dropped_records_does_not_close_an_older_index() {
    needs(Defence::KeepersVouchForTheStore, || {
        let (mut world, old) = serving(3);
        write(&mut world, old);
        let backup = world.store.clone();
        world.servers.remove(&old);
        let first = world.start_server();
        world.run(7);
        world.cut.extend([(first, 1), (first, 2)]);
        world.run(40);
        world.servers.clear();
        world.store = backup;
        let next = world.start_server();
        world.run(5);
        world.cut.extend([(next, 1), (next, 2)]);
        world.run(2);
        world.cut = [(next, 0)].into();
        world.run(200);
        assert!(has_stopped_for(&world, next, "gone back"));
    });
}

#[test]
fn a_repair_does_not_build_on_a_former_owners_late_swap() {
    needs(Defence::RepairsCompareTheLastRecord, || {
        let (mut world, old) = serving(3);
        let backup = world.store.clone();
        world.cut.extend((0..3).map(|keeper| (old, keeper)));
        world.append(old, 40);
        world.frozen.insert(Node::Server(old));
        take_over(&mut world);
        let last = take_over(&mut world);
        write(&mut world, last);
        world.servers.retain(|server, _| *server == old);
        world.store = backup;
        world.frozen.clear();
        world.run(40);
        assert_eq!(world.index().stamp.end, 2, "the former owner has drained its record");
        world.servers.clear();
        let finding = world.repair();
        take_over(&mut world);
        assert!(matches!(finding, Finding::Impossible(why) if why.contains("different courses")));
    });
}

fn count_logs(world: &mut World, count: u64) {
    let mut voucher = Voucher::of_logs(FILE_SYSTEM, 1, (0..3).map(name).collect());
    assert_eq!(judge(world, &mut voucher, count), Verdict::Vouched);
}

#[test]
fn a_new_log_needs_only_most_keepers_however_often_they_have_restarted() {
    let mut world = World::new(1, 3);
    (0..3).for_each(|it| restart(&mut world, it));
    count_logs(&mut world, 0);
    world.kill_keeper(0);
    let server = take_over(&mut world);
    write(&mut world, server);
}

#[test]
fn the_count_of_logs_vouches_for_none_that_existed() {
    needs(Defence::OnlyLaterLogsNeedNoCatchingUp, || {
        let mut world = go_back_with_keeper_0(|world, disk| world.swap_disk(0, disk));
        count_logs(&mut world, 1);
        world.frozen.insert(Node::Keeper(1));
        let next = take_over(&mut world);
        assert!(matches!(waits(&world, next), Some(Wait::Vouching(_))));
    });
}

/// Writes for ten times as long as the log may be ahead of the store. Returns how many records it had no room for.
fn refusals_while_unavailable(world: &mut World, server: usize, keys: fn(&str) -> bool) -> usize {
    world.is_unavailable = keys;
    let is_refused = |_: &u128| {
        world.run(10);
        !world.append(server, 40)
    };
    let refusals = (0..LIMITS.undrained_time.as_millis()).filter(is_refused).count();
    world.is_unavailable = |_| false;
    world.run(100);
    refusals
}

fn in_one_group_of_eight(key: &str) -> bool {
    key.starts_with("run/") && key.bytes().map(usize::from).sum::<usize>() % 8 == 0
}

#[test]
fn a_log_goes_on_while_the_store_keeps_some_of_its_runs_waiting() {
    let (mut world, server) = serving(3);
    assert_eq!(refusals_while_unavailable(&mut world, server, in_one_group_of_eight), 0);

    let named = world.index().runs;
    assert!(named.iter().any(|it| it.nonce != named[0].nonce), "no run was late");
    let stored = world.store.objects.keys().filter(|it| it.starts_with("run/"));
    assert_eq!(stored.count(), named.len(), "the late copies have been deleted");
    let end = world.servers[&server].next;
    let successor = take_over(&mut world);
    assert!(world.servers[&successor].is_serving && world.servers[&successor].next == end + 1);
}

#[test]
fn a_log_goes_on_while_the_store_keeps_its_index_waiting() {
    let (mut world, server) = serving(3);
    let refusals = refusals_while_unavailable(&mut world, server, |key| key.starts_with("index/"));
    write(&mut world, server);
    baton_known_bugs::expect_failure("H1860", "it has taken no records", || {
        assert!(refusals == 0, "it has taken no records");
    });
}

/// Without three members, each drain begins as the last one ends.
#[test]
fn a_log_that_is_never_idle_replaces_a_dead_keeper() {
    for lag in [Duration::ZERO, 2 * LIMITS.late, 3 * LIMITS.repeat / 2] {
        let (mut world, server) = serving(4);
        world.list(&[0, 1, 2]);
        world.run(50);
        world.kill_keeper(0);
        world.lags.insert(3, lag);
        let work = |world: &mut World| {
            for _ in 0..500 {
                world.append(server, 40);
                world.step();
            }
        };
        work(&mut world);
        world.list(&[1, 2, 3]);
        work(&mut world);
        assert_eq!(world.index().keepers, [1, 2, 3].map(name), "with a lag of {lag:?}");
    }
}

#[test]
fn a_new_keeper_that_is_dead_holds_up_no_commit() {
    let (mut world, server) = serving(4);
    world.list(&[0, 1, 2]);
    world.run(50);
    [0, 3].into_iter().for_each(|it| world.kill_keeper(it));
    world.list(&[0, 1, 2, 3]);
    world.run(50);
    world.longest_wait = Duration::ZERO;
    for _ in 0..500 {
        world.append(server, 40);
        world.step();
    }
    assert!(world.longest_wait < 2 * LIMITS.late, "{:?}", world.longest_wait);
}
