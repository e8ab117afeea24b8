//! Early answers. Most stories are told twice: as they stand, and with the rule that they are about
//! switched off, when an answer must go wrong.

#![cfg(debug_assertions)]

use std::cell::RefCell;
use std::rc::Rc;

use baton_client::{Access, Error};
use baton_protocol::message::{Deadline, Reply, ToClient, ToShard};
use baton_protocol::sabotage::Defence;
use baton_protocol::store::StoreOp;
use baton_protocol::witness::Order;
use baton_protocol::{Entry, Kind, Lock, LockKind, LockMode, Op, Outcome};
use baton_shard::{Event, Input};
use baton_sim::faults::{Fault, both_ways};
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Gate, Machine, Rule, Task, Traffic, ms, secs, sleep, within};

use crate::defences::needs_with;
use crate::stage::*;

/// The servers that run shard [`A`], that witness it, and that have nothing to do with it.
const OWNER: usize = 1;
const WITNESSES: [usize; 2] = [2, 3];
const SPARE: usize = 4;
const GONE: &str = "an answered change is gone";

fn five_servers() -> Settings {
    Settings { servers: 5, witnesses: true, ..Settings::default() }
}

fn needs(defence: Defence, symptom: &str, story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    needs_with(five_servers(), defence, symptom, story);
}

fn witnesses(stage: &Stage) -> Vec<usize> {
    stage.cluster.host(A).status().witnesses.iter().map(|it| it.0.into()).collect()
}

/// Or the note of the end, which carries the same record.
fn is_append_by(server: usize) -> impl Fn(Traffic) -> bool + Copy {
    move |traffic| {
        matches!(traffic, Traffic::Store { by, op: StoreOp::Put { key, .. } }
            if by == Machine::Server(server) && (key.starts_with("log/1/") || key.starts_with("end/1")))
    }
}

fn is_from_owner_to(servers: &'static [usize]) -> impl Fn(Traffic) -> bool {
    move |traffic| {
        matches!(traffic, Traffic::ToWitness { by: Machine::Server(OWNER), to: Machine::Server(to), .. }
            if servers.contains(&to))
    }
}

/// A client that is linked to shard [`A`] already. The story's faults may keep it waiting.
async fn client(stage: &Stage) -> Actor {
    assert_eq!((stage.server_of(A), witnesses(stage)), (OWNER, WITNESSES.into()));
    drop(stage.cluster.trouble(Victim::Service));
    let client = stage.cluster.client();
    client.stat(stage.file).await.unwrap();
    client
}

/// Makes a name in the shot, which must be answered although no append of the owner's gets through.
async fn make_early(stage: &Stage, client: &Actor, kind: Kind) -> (Entry, Rule) {
    let (no_appends, new) = (Rule::lose(is_append_by(OWNER)), name("new"));
    let made = within(ms(10), client.create(stage.shot, &new, kind)).await;
    (made.expect("the answer waited for the store").unwrap(), no_appends)
}

/// Gives the owner a moment in which it might answer a create that it should not.
async fn begin_to_make(stage: &Stage, client: &Actor) -> Task<()> {
    let shot = stage.shot;
    let making = client.spawn(async move |client| {
        client.create(shot, &name("new"), Kind::File).await.unwrap();
    });
    sleep(ms(10)).await;
    making
}

async fn assert_it_survives(stage: &Stage) {
    sleep(secs(5)).await;
    let found = stage.cluster.client().lookup(stage.shot, &name("new")).await.unwrap();
    assert!(found.is_some(), "{GONE}");
}

fn kill(stage: &Stage, servers: impl IntoIterator<Item = usize>) -> Fault {
    Fault::all(servers.into_iter().map(|server| stage.cluster.kill_server(server)))
}

/// Returns once the shot is served again, with witnesses.
async fn lose_all_three(stage: &Stage, no_appends: Rule) {
    kill(stage, [OWNER, WITNESSES[0], WITNESSES[1]]).heal();
    drop(no_appends);
    sleep(secs(8)).await;
    assert_eq!((stage.cluster.host(A).status().blind_fences, witnesses(stage).len()), (1, 2));
}

#[test]
fn a_client_that_has_been_away_for_many_blind_fences_reports_no_loss_of_what_was_stored() {
    let tell = |fences| {
        let ending = run(0, false, five_servers(), async move |stage| {
            let client = client(&stage).await;
            let (appends, new) = (Gate::default(), name("new"));
            let slow = Rule::hold(&appends, is_append_by(OWNER));
            client.create(stage.shot, &new, Kind::File).await.unwrap();
            let away = stage.cluster.pause_client(&client);
            drop(slow);
            appends.open();
            sleep(secs(1)).await;
            for _ in 0..fences {
                kill(&stage, 0..5).heal();
                sleep(secs(8)).await;
            }
            assert_it_survives(&stage).await;
            away.heal();
            let synced = client.client.sync_all().await;
            assert!(synced.is_ok(), "nothing is lost, and the sync gave {synced:?}");
        });
        ending.result.unwrap();
    };
    tell(2);
    baton_known_bugs::expect_failure("K43", "nothing is lost, and the sync gave", || tell(66));
}

/// The hold would outlive its right to buffer, so nothing would tell the writer (W218).
#[test]
fn no_write_is_buffered_under_an_old_hold_until_the_store_has_that_right() {
    needs(Defence::UpgradesWaitForTheStore, "stale read", async |stage| {
        let writer = client(&stage).await;
        let file = writer.open(stage.file, Access::Write);
        let (kind, mode) = (LockKind::Range, LockMode::Shared);
        file.lock(Lock { kind, mode, owner: 1, pid: 1, first: 0, last: 0 }, false).await.unwrap();
        let (no_appends, flushes) = (Rule::lose(is_append_by(OWNER)), Gate::default());
        let _slow = Rule::hold(&flushes, sent_by(&writer, None, is_flush));
        let outage = async {
            sleep(ms(10)).await;
            kill(&stage, [OWNER, WITNESSES[0], WITNESSES[1]]).heal();
            drop(no_appends);
            Fault::new(move || flushes.open()).heal_after(secs(6));
            stage.cluster.client().truncate(stage.file, 0).await.unwrap();
        };
        futures::join!(file.write(0..4), outage).0.unwrap();
        _ = file.sync().await;
        stage.cluster.client().open(stage.file, Access::Read).read(0..4).await.unwrap();
    });
}

/// Its client would have forgotten a hold that the successor still knows.
#[test]
fn no_hold_comes_back_when_three_servers_die_just_after_it_was_given_up() {
    for is_directory in [false, true] {
        tell_with(five_servers(), async move |stage| {
            let other = client(&stage).await;
            let holder = stage.cluster.client_with(0, |options| options.buffer_names = true);
            let dir = holder.create(stage.shot, &name("take"), Kind::Directory).await.unwrap().id;
            let file = holder.open(stage.file, Access::Write);
            file.write(0..1).await.and(file.sync().await).unwrap();
            let no_appends = Rule::lose(is_append_by(OWNER));
            let releases = Tally::of(sent_by(
                &holder,
                Some(A),
                |it| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Release { .. })),
            ));
            match is_directory {
                true => drop(other.spawn(async move |it| it.list(dir).await)),
                false => drop(file),
            }
            sleep(ms(150)).await;
            assert!(releases.get() > 0);
            lose_all_three(&stage, no_appends).await;
            let took = match is_directory {
                true => timed(other.create(dir, &name("new"), Kind::File)).await,
                false => stage.publish().await,
            };
            assert!(took < ONE_LEASE, "it waited {took:?} for a hold that was given up");
        });
    }
}

#[test]
fn losing_the_owner_and_either_witness_changes_no_answer() {
    for witness in WITNESSES {
        needs(Defence::SuccessorSeals, GONE, async move |stage| {
            let client = client(&stage).await;
            let (_, no_appends) = make_early(&stage, &client, Kind::Directory).await;
            kill(&stage, [OWNER, witness]).heal_after(secs(4));
            drop(no_appends);
            assert_it_survives(&stage).await;
            client.sync_all().await.unwrap();
        });
    }
}

#[test]
fn one_witness_is_not_enough() {
    needs(Defence::BothWitnessesHold, GONE, async |stage| {
        let client = client(&stage).await;
        let deaf = [Rule::lose(is_append_by(OWNER)), Rule::lose(is_from_owner_to(&WITNESSES[..1]))];
        let making = begin_to_make(&stage, &client).await;
        kill(&stage, [OWNER, WITNESSES[1]]).heal_after(secs(4));
        drop(deaf);
        making.await;
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_witness_that_has_restarted_empty_cannot_be_sealed() {
    needs(Defence::RestartedWitnessesDoNotCount, GONE, async |stage| {
        let (client, slow) = (client(&stage).await, Gate::default());
        let (_, no_appends) = make_early(&stage, &client, Kind::File).await;
        kill(&stage, [WITNESSES[0]]).heal();
        kill(&stage, [OWNER]).heal_after(secs(4));
        drop(no_appends);
        // The server that has restarted also seals the witnesses of its own shard.
        let _the_other_is_slow = Rule::hold(&slow, |traffic| {
            matches!(traffic, Traffic::ToWitness { to, message, .. }
                if to == Machine::Server(WITNESSES[1]) && message.shard == A && message.order == Order::Seal)
        });
        slow.reached().await;
        sleep(ms(200)).await;
        slow.open();
        assert_it_survives(&stage).await;
    });
}

#[test]
fn new_witnesses_count_only_once_the_log_names_them() {
    needs(Defence::NewWitnessesWaitForTheLog, GONE, async |stage| {
        let (client, watched) = (client(&stage).await, stage.clone());
        let cut = Rule::lose(is_from_owner_to(&WITNESSES));
        let unnamed =
            Rule::lose(move |it| is_append_by(OWNER)(it) && witnesses(&watched) != WITNESSES);
        while witnesses(&stage) == WITNESSES {
            sleep(ms(1)).await;
        }
        let making = begin_to_make(&stage, &client).await;
        drop((cut, unnamed));
        kill(&stage, [OWNER]).heal_after(secs(4));
        making.await;
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_sealed_witness_lets_the_old_owner_answer_nothing_more() {
    needs(Defence::SealedWitnessesRefuse, GONE, async |stage| {
        let (client, fence) = (client(&stage).await, Gate::default());
        let by_owner =
            |it: Traffic| matches!(it, Traffic::Store { by: Machine::Server(OWNER), .. });
        let (unaware, _slow) = (Rule::lose(by_owner), Rule::hold(&fence, is_append_by(SPARE)));
        stage.cluster.start_rival(A, SPARE);
        fence.reached().await;
        let making = begin_to_make(&stage, &client).await;
        fence.open();
        sleep(ms(100)).await;
        drop(unaware);
        making.await;
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_successor_without_witnesses_gives_a_live_owner_time_to_store_its_answers() {
    needs(Defence::BlindFencesWait, GONE, async |stage| {
        let (client, appends) = (client(&stage).await, Gate::default());
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        drop(make_early(&stage, &client, Kind::File).await);
        kill(&stage, WITNESSES).heal_after(secs(4));
        stage.cluster.start_rival(A, SPARE);
        sleep(ms(1500)).await;
        appends.open();
        assert_it_survives(&stage).await;
        client.sync_all().await.unwrap();
    });
}

#[test]
fn a_live_owner_has_time_to_store_its_answers_although_both_witnesses_have_restarted() {
    needs(Defence::BlindFencesWait, GONE, async |stage| {
        let (client, appends) = (client(&stage).await, Gate::default());
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        drop(make_early(&stage, &client, Kind::File).await);
        kill(&stage, WITNESSES).heal();
        stage.cluster.start_rival(A, SPARE);
        sleep(ms(900)).await;
        appends.open();
        assert_it_survives(&stage).await;
        client.sync_all().await.unwrap();
    });
}

/// The writer's read lease is counted only from when the successor serves.
#[test]
fn after_a_power_cut_the_file_of_a_writer_that_died_in_it_is_read_within_the_bound() {
    tell_with(five_servers(), async |stage| {
        let ((writer, file), _) = (stage.writer(), client(&stage).await);
        file.write(0..1).await.unwrap();
        file.sync().await.unwrap();
        stage.cluster.kill_client(&writer);
        let cut = kill(&stage, 0..5);
        sleep(secs(40)).await;
        cut.heal();
        let took = timed(stage.cluster.client().stat(stage.file)).await;
        assert!(READ_LEASE < took && took < ms(3500), "{took:?}");
    });
}

#[test]
fn a_deposed_owner_stores_its_answers_before_it_stops() {
    needs(Defence::DeposedOwnersStoreTheirTail, GONE, async |stage| {
        let (client, owner) = (client(&stage).await, stage.cluster.host(A));
        drop(make_early(&stage, &client, Kind::File).await);
        kill(&stage, WITNESSES).heal_after(secs(4));
        stage.cluster.start_rival(A, SPARE);
        owner.tell(Input::Deposed);
        assert_it_survives(&stage).await;
    });
}

#[test]
fn early_answers_end_with_the_lease_from_the_claim() {
    needs(Defence::EarlyAnswersNeedTheClaim, GONE, async |stage| {
        let (client, fence) = (client(&stage).await, Gate::default());
        let unaware = Rule::lose(|traffic| match traffic {
            Traffic::Store { by, op } => by == Machine::Server(OWNER) && op.key() == "shard/1",
            Traffic::ToWitness { by, .. } => by == Machine::Server(SPARE),
            _ => false,
        });
        let _slow = Rule::hold(&fence, is_append_by(SPARE));
        stage.cluster.start_rival(A, SPARE);
        fence.reached().await;
        let no_appends = Rule::lose(is_append_by(OWNER));
        let making = begin_to_make(&stage, &client).await;
        fence.open();
        sleep(ms(100)).await;
        drop((unaware, no_appends));
        making.await;
        assert_it_survives(&stage).await;
    });
}

#[test]
fn early_answers_stop_while_the_store_is_far_behind() {
    needs(Defence::EarlyAnswersStayRecent, "answered early", async |stage| {
        let (client, appends, late) = (client(&stage).await, Gate::default(), name("late"));
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        drop(make_early(&stage, &client, Kind::File).await);
        sleep(READ_LEASE / 4).await;
        let made = within(ms(50), client.create(stage.shot, &late, Kind::File)).await;
        assert!(made.is_none(), "it was answered early");
        appends.open();
    });
}

#[test]
fn the_contents_of_a_file_are_never_shown_ahead_of_the_store() {
    needs(Defence::ContentsWaitForTheStore, "answered early", async |stage| {
        let (client, appends, file) = (client(&stage).await, Gate::default(), stage.file);
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        let cutting = client.spawn(async move |client| client.truncate(file, 1).await.unwrap());
        sleep(ms(10)).await;
        let seen = within(ms(50), stage.operator.stat(file)).await;
        assert!(seen.is_none(), "it was answered early");
        appends.open();
        cutting.await;
    });
}

#[test]
fn a_blind_fence_lets_no_inode_number_be_drawn_again() {
    needs(Defence::BlindFencesSkipInodeNumbers, "inode number was given out", async |stage| {
        let client = client(&stage).await;
        lose_all_three(&stage, make_early(&stage, &client, Kind::File).await.1).await;
        client.create(stage.shot, &name("other"), Kind::File).await.unwrap();
    });
}

#[test]
fn nor_the_id_of_a_directory_even_after_a_move() {
    needs(Defence::BlindFencesSkipDirectoryIds, "id was given out twice", async |stage| {
        let client = client(&stage).await;
        lose_all_three(&stage, make_early(&stage, &client, Kind::Directory).await.1).await;
        stage.move_to(ROOT).await;
        assert_eq!(stage.cluster.host(ROOT).status().blind_fences, 0);
        let other = client.create(stage.shot, &name("other"), Kind::Directory).await.unwrap();
        let below = client.create(other.id, &name("below"), Kind::Directory).await.unwrap();
        assert_eq!(below.id, other.id.subdirectory(1, below.ino), "new directories skip nothing");
    });
}

#[test]
fn a_sync_of_any_file_stores_what_its_client_was_answered_at_other_shards() {
    for is_syncfs in [true, false] {
        needs(Defence::SyncsSettleEveryShard, GONE, async move |stage| {
            let client = client(&stage).await;
            let elsewhere = client.create(stage.anchors[0], &name("log"), Kind::File).await;
            let elsewhere = client.open(elsewhere.unwrap().id, Access::Read);
            drop(make_early(&stage, &client, Kind::File).await);
            if is_syncfs { client.sync_all().await } else { elsewhere.sync().await }.unwrap();
            kill(&stage, 0..5).heal();
            assert_it_survives(&stage).await;
        });
    }
}

#[test]
fn a_sync_stores_its_clients_early_answers_beside_its_own_writes() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        let elsewhere = client.create_open(stage.anchors[0], &name("log")).await.unwrap();
        elsewhere.write(0..32).await.unwrap();
        let (appends, new) = (Gate::default(), name("new"));
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        client.create(stage.shot, &new, Kind::File).await.unwrap();
        let (uploads, machine) = (Gate::default(), client.machine());
        let is_upload = move |it: Traffic| matches!(it, Traffic::Store { by, .. } if by == machine);
        let _slow = Rule::hold(&uploads, is_upload);
        let (asked, is_sync) = (Gate::default(), |it: &ToShard| matches!(it, ToShard::Settle(_)));
        let _slow = Rule::hold(&asked, sent_by(&client, Some(A), is_sync));
        let mut syncing = std::pin::pin!(elsewhere.sync());
        for gate in [&uploads, &asked, &appends] {
            assert!(within(ms(50), &mut syncing).await.is_none(), "it has not waited");
            within(ms(1), asked.reached()).await.expect("it asks only after its upload");
            gate.open();
        }
        syncing.await.unwrap();
    });
}

#[test]
fn a_sync_asks_no_shard_to_settle_that_will_answer_its_flush() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        let asked = Tally::of(sent_by(&client, None, |it| matches!(it, ToShard::Settle(_))));
        let file = client.create_open(stage.shot, &name("new")).await.unwrap();
        file.write(0..40).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(asked.get(), 0);
        kill(&stage, 0..5).heal();
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_sync_of_a_directory_stores_what_other_clients_have_done_in_it() {
    needs(Defence::SyncsAskTheOwner, GONE, async |stage| {
        let (client, syncer) = (client(&stage).await, client(&stage).await);
        drop(make_early(&stage, &client, Kind::File).await);
        syncer.client.sync_file(stage.shot).await.unwrap();
        kill(&stage, 0..5).heal();
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_later_early_answer_does_not_hide_a_lost_one() {
    needs(Defence::NewLinksSettleFirst, "a sync hid a lost answer", async |stage| {
        let client = client(&stage).await;
        lose_all_three(&stage, make_early(&stage, &client, Kind::File).await.1).await;
        client.create(stage.shot, &name("other"), Kind::File).await.unwrap();
        drop(client.sync_all().await);
    });
}

#[test]
fn a_lost_name_fails_every_sync_of_its_directory_until_it_is_made_again() {
    tell_with(five_servers(), async |stage| {
        let (client, bystander) = (client(&stage).await, client(&stage).await);
        let open = client.open(stage.file, Access::Read);
        lose_all_three(&stage, make_early(&stage, &client, Kind::File).await.1).await;
        stage.move_to(ROOT).await;
        for _ in 0..2 {
            assert_eq!(client.client.sync_file(stage.shot).await, Err(Error::Lost));
            assert_eq!(client.sync_all().await, Err(Error::Lost));
        }
        assert_eq!((open.sync().await, open.sync().await), (Err(Error::Lost), Ok(())));
        client.create(stage.shot, &name("new"), Kind::File).await.unwrap();
        client.sync_all().await.and(bystander.sync_all().await).unwrap();
        assert_eq!(client.client.stats().lost_answers, 1);
    });
}

#[test]
fn a_stray_copy_of_a_lost_change_does_not_make_it_after_all() {
    for owner in [A, ROOT] {
        tell_with(five_servers(), async move |stage| {
            let (client, sent) = (client(&stage).await, Rc::new(RefCell::new(None)));
            for &anchor in &stage.anchors {
                drop(client.client.getattr(anchor).await);
            }
            let copy = sent.clone();
            let _listening = Rule::watch(move |traffic| {
                if let Traffic::Up { message: message @ ToShard::Request(request), .. } = traffic
                    && matches!(request.op, Op::Create { .. })
                {
                    copy.replace(Some(message.clone()));
                }
            });
            lose_all_three(&stage, make_early(&stage, &client, Kind::File).await.1).await;
            assert_eq!(client.sync_all().await, Err(Error::Lost));
            stage.move_to(owner).await;
            client.stat(stage.file).await.unwrap();
            // Any other change would bring a deadline, and an older call could hold its watermark back.
            stage.cluster.inject(client.number, &ToShard::Deadline(Deadline::UNLIMITED));
            stage.cluster.inject(client.number, &sent.take().unwrap());
            sleep(READ_LEASE).await;
            assert_eq!(stage.operator.lookup(stage.shot, &name("new")).await, Ok(None));
        });
    }
}

#[test]
fn a_buffered_create_that_rests_on_a_lost_removal_is_reported_as_lost() {
    tell_with(Settings { buffer_names: true, ..five_servers() }, async |stage| {
        let (client, new) = (client(&stage).await, name("new"));
        let dir = client.create(stage.shot, &name("unpacked"), Kind::Directory).await.unwrap().id;
        client.create(dir, &new, Kind::File).await.unwrap();
        client.sync_all().await.unwrap();
        let no_appends = Rule::lose(is_append_by(OWNER));
        within(ms(10), client.unlink(dir, &new)).await.expect("it is answered early").unwrap();
        client.create(dir, &new, Kind::File).await.unwrap();
        lose_all_three(&stage, no_appends).await;
        assert_eq!(client.sync_all().await, Err(Error::Lost));
    });
}

#[test]
fn a_client_that_cannot_be_told_to_sync_gets_no_early_answer() {
    tell_with(five_servers(), async |stage| {
        let client = stage.cluster.client_with(0, |options| options.write_through = true);
        client.create(stage.shot, &name("new"), Kind::File).await.unwrap();
        kill(&stage, 0..5).heal();
        assert_it_survives(&stage).await;
    });
}

#[test]
fn a_dead_witness_costs_each_change_only_its_append_and_is_replaced() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        let dead = kill(&stage, [WITNESSES[0]]);
        for number in 0..5 {
            let took =
                timed(client.create(stage.shot, &name(&format!("f{number}")), Kind::File)).await;
            assert!(took < ms(10), "a create took {took:?}");
        }
        sleep(READ_LEASE).await;
        assert_eq!(witnesses(&stage), [WITNESSES[1], SPARE]);
        drop(make_early(&stage, &client, Kind::File).await);
        dead.heal();
    });
}

#[test]
fn changes_in_a_row_share_their_appends() {
    tell_with(five_servers(), async |stage| {
        let (client, appends) = (client(&stage).await, Tally::of(is_append_by(OWNER)));
        for number in 0..100 {
            client.create(stage.shot, &name(&format!("f{number}")), Kind::File).await.unwrap();
        }
        assert!(appends.get() <= 10, "{} appends", appends.get());
    });
}

#[test]
fn an_owner_that_resigns_leaves_nothing_to_seal() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        drop(make_early(&stage, &client, Kind::File).await);
        let is_seal = |it: Traffic| matches!(it, Traffic::ToWitness { message, .. } if message.order == Order::Seal);
        let _unheard = Rule::lose(is_seal);
        stage.cluster.stop_server(OWNER, secs(3)).await.heal();
        assert_it_survives(&stage).await;
        assert_eq!(stage.cluster.count_events(|it| matches!(it, Event::FencedBlind { .. })), 0);
    });
}

/// One server is lost: the owner restarts, and is cut off from its witnesses as it begins to seal.
#[test]
fn a_successor_that_is_cut_off_changes_no_answer() {
    tell_with(five_servers(), async |stage| {
        let (client, cluster, sealing) = (client(&stage).await, &stage.cluster, Gate::default());
        let (_, no_appends) = make_early(&stage, &client, Kind::File).await;
        let (lone, seen) = (Machine::Server(OWNER), sealing.clone());
        let first_seals = Rule::lose(move |traffic| {
            let is_seal = matches!(traffic, Traffic::ToWitness { by, message, .. } if by == lone && message.order == Order::Seal);
            if is_seal {
                seen.hold();
            }
            is_seal
        });
        kill(&stage, [OWNER]).heal();
        drop(no_appends);
        sealing.reached().await;
        let ways = both_ways(lone, WITNESSES.map(Machine::Server));
        let cut =
            cluster.cut_off_server("fault: server cut from peers", Victim::Service, OWNER, ways);
        drop(first_seals);
        cut.lasting(secs(5)).await;
        assert_it_survives(&stage).await;
    });
}

/// The owner restarts, and whichever servers are `stranded` reach neither witness, nor do their seals.
fn strand(stage: &Stage, stranded: &'static [usize], witnesses: &'static [usize]) -> (Fault, Rule) {
    let cut = |&number: &usize| {
        let ways =
            both_ways(Machine::Server(number), witnesses.iter().map(|it| Machine::Server(*it)));
        stage.cluster.cut_off_server("fault: server cut from peers", Victim::Service, number, ways)
    };
    let cuts = Fault::all(stranded.iter().map(cut));
    kill(stage, [OWNER]).heal();
    let is_seal = |it: Traffic| matches!(it, Traffic::ToWitness { message, .. } if message.order == Order::Seal);
    (cuts, Rule::lose(is_seal))
}

/// The successor is part of a majority that has no witness in it.
#[test]
fn a_successor_that_reaches_no_witness_finds_their_deposit() {
    needs(Defence::WitnessesDeposit, GONE, async |stage| {
        let client = client(&stage).await;
        let (_, no_appends) = make_early(&stage, &client, Kind::File).await;
        let (cuts, _no_seals) = strand(&stage, &[OWNER, SPARE], &WITNESSES);
        drop(no_appends);
        assert_it_survives(&stage).await;
        cuts.heal();
        client.sync_all().await.unwrap();
    });
}

/// The two that restart are a majority, and to them the third might as well be dead.
#[test]
fn of_three_servers_two_may_restart_and_be_cut_off_from_the_third() {
    let three_servers = Settings { servers: 3, ..five_servers() };
    needs_with(three_servers, Defence::WitnessesDeposit, GONE, async |stage| {
        drop(stage.cluster.trouble(Victim::Service));
        let client = stage.cluster.client();
        client.stat(stage.file).await.unwrap();
        let (_, no_appends) = make_early(&stage, &client, Kind::File).await;
        kill(&stage, [2]).heal();
        let (cuts, _no_seals) = strand(&stage, &[OWNER, 2], &[0]);
        drop(no_appends);
        sleep(secs(5)).await;
        cuts.heal();
        assert_it_survives(&stage).await;
        client.sync_all().await.unwrap();
    });
}

#[test]
fn the_wait_for_a_deposit_stands_still_while_the_store_takes_no_writes() {
    needs(Defence::BlindFencesWaitForWrites, GONE, async |stage| {
        let (client, writes) = (client(&stage).await, Gate::default());
        let (_, no_appends) = make_early(&stage, &client, Kind::File).await;
        let _stalled = Rule::hold(&writes, |it| {
            matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. }
                if key.starts_with("tail/") || key.starts_with("log/1/"))
        });
        let (cuts, _no_seals) = strand(&stage, &[OWNER], &WITNESSES);
        drop(no_appends);
        sleep(secs(6)).await;
        writes.open();
        cuts.heal();
        assert_it_survives(&stage).await;
    });
}

#[test]
fn witnesses_write_nothing_while_all_is_well() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        let deposits = Tally::of(
            |it| matches!(it, Traffic::Store { op, .. } if op.key().starts_with("tail/")),
        );
        for number in 0..100 {
            client.create(stage.shot, &name(&format!("f{number}")), Kind::File).await.unwrap();
            sleep(ms(7 * number)).await;
        }
        assert_eq!(deposits.get(), 0);
    });
}

#[test]
fn every_server_witnesses_two_others_in_whatever_order_they_start() {
    tell_with(five_servers(), async |stage| {
        let client = client(&stage).await;
        let stopped = [3, 0, 4, 2].map(|server| kill(&stage, [server]));
        for (turn, server) in stopped.into_iter().enumerate() {
            server.heal();
            for number in 0..40 {
                let name = name(&format!("f{turn}.{number}"));
                client.create(stage.shot, &name, Kind::File).await.unwrap();
                sleep(ms(100)).await;
            }
        }
        sleep(secs(20)).await;
        let mut duties = [0; 5];
        for shard in stage.cluster.shards() {
            let witnesses = stage.cluster.host(shard).status().witnesses;
            witnesses.iter().for_each(|it| duties[usize::from(it.0)] += 1);
        }
        assert_eq!(duties, [2; 5]);
        client.sync_all().await.unwrap();
    });
}

/// A successor would count the logged silence, and a blind fence could lose the news of its end.
#[test]
fn the_renewal_of_a_hold_whose_silence_is_logged_is_not_answered_early() {
    tell_with(five_servers(), async |stage| {
        let (kind, mode) = (LockKind::Flock, LockMode::Exclusive);
        let holder = client(&stage).await;
        let file = holder.open(stage.file, Access::Read);
        file.lock(Lock { kind, mode, owner: 1, pid: 1, first: 0, last: 0 }, true).await.unwrap();
        stage.cluster.pause_client(&holder).lasting(WRITE_LEASE * 7 / 10).await;

        let appends = Gate::default();
        let _slow = Rule::hold(&appends, is_append_by(OWNER));
        let answers = Tally::of(sent_to(&holder, Some(A), |it| {
            matches!(it, ToClient::Reply(Reply { outcome: Ok(Outcome::Held { .. }), .. }))
        }));
        sleep(ms(100)).await;
        assert_eq!(answers.get(), 0);
        appends.open();
        sleep(ms(100)).await;
        assert!(answers.get() > 0);
    });
}
