//! No answer about a name or an attribute leaves before the store has it, so no fault takes one back.

use baton_client::{Access, Error, RenameMode};
use baton_protocol::message::{Reply, ToClient};
use baton_protocol::{Id, Kind, Lock, LockKind, LockMode, Outcome, Timestamp};
use baton_sim::faults::Fault;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Gate, Machine, Rule, Traffic, ms, secs, sleep, within};

use crate::stage::*;

/// The server that runs shard [`A`].
const OWNER: usize = 1;
const CHANGES: [&str; 8] =
    ["create", "mkdir", "link", "rename", "unlink", "rmdir", "utimens", "chgrp"];

fn five_servers() -> Settings {
    Settings { servers: 5, ..Settings::default() }
}

fn is_append_by(server: usize) -> impl Fn(Traffic) -> bool + Copy {
    move |traffic| {
        is_append_to(A, traffic)
            && !matches!(traffic, Traffic::Store { by, .. } if by != Machine::Server(server))
    }
}

/// A client that is linked to shard [`A`] already. The story's faults may keep it waiting.
async fn client(stage: &Stage) -> Actor {
    assert_eq!(stage.server_of(A), OWNER);
    drop(stage.cluster.trouble(Victim::Service));
    let client = stage.cluster.client();
    client.stat(stage.file).await.unwrap();
    client
}

fn kill(stage: &Stage, servers: impl IntoIterator<Item = usize>) -> Fault {
    Fault::all(servers.into_iter().map(|server| stage.cluster.kill_server(server)))
}

/// A directory that only this client knows, with a file and a subdirectory.
async fn unpack(stage: &Stage, client: &Actor) -> Id {
    let dir = client.create(stage.shot, &name("unpacked"), Kind::Directory).await.unwrap().id;
    client.create(dir, &name("take"), Kind::Directory).await.unwrap();
    client.create(dir, &name("file"), Kind::File).await.unwrap();
    dir
}

async fn make(change: &str, client: &Actor, dir: Id) -> Result<(), Error> {
    let (file, new) = (name("file"), name("new"));
    let entry = client.lookup(dir, &file).await?.unwrap();
    match change {
        "create" => client.create_open(dir, &new).await.map(drop),
        "mkdir" => client.create(dir, &new, Kind::Directory).await.map(drop),
        "link" => client.link(dir, &new, entry).await,
        "rename" => client.rename((dir, file), (dir, new), RenameMode::Replace).await,
        "unlink" => client.unlink(dir, &file).await,
        "rmdir" => client.rmdir(dir, &name("take")).await,
        "utimens" => client.utimens(entry.id, Timestamp(7)).await.map(drop),
        _ => client.chgrp(entry.id).await.map(drop),
    }
}

#[test]
fn every_change_waits_for_the_log_and_then_outlives_its_client_and_all_servers() {
    for change in CHANGES {
        tell_with(five_servers(), async move |stage| {
            let (client, appends) = (client(&stage).await, Gate::default());
            let dir = unpack(&stage, &client).await;
            let file = client.lookup(dir, &name("file")).await.unwrap().unwrap().id;
            let look = async |client: &Actor| {
                let (names, file) = (client.list(dir).await, client.stat(file).await.unwrap());
                (names.unwrap(), file.mtime, file.gid)
            };
            let before = look(&client).await;
            let slow = Rule::hold(&appends, is_append_by(OWNER));
            let mut making = Box::pin(make(change, &client, dir));
            assert!(within(ms(200), &mut making).await.is_none(), "{change} did not wait");
            drop(slow);
            appends.open();
            making.await.unwrap();
            stage.cluster.kill_client(&client);
            kill(&stage, 0..5).heal();
            assert_ne!(look(&stage.cluster.client()).await, before, "{change} is undone");
        });
    }
}

#[test]
fn a_client_that_is_cut_off_wins_no_name_and_keeps_nobody_from_its_directory() {
    tell_with(five_servers(), async |stage| {
        let (client, rival, lock) = (client(&stage).await, stage.cluster.client(), name("lock"));
        let dir = unpack(&stage, &client).await;
        let cut = stage.cluster.isolate_client(&client);
        let winning = async {
            within(ONE_LEASE, rival.create(dir, &lock, Kind::File)).await.unwrap().unwrap();
            cut.heal();
        };
        let (lost, ()) = futures::join!(client.create(dir, &lock, Kind::File), winning);
        assert_eq!(lost, Err(baton_protocol::Error::Exists.into()));
        assert_eq!(client.sync_all().await, Ok(()));
    });
}

/// The hold would outlive its right to buffer, so nothing would tell the writer (W218).
#[test]
fn no_write_is_buffered_under_an_old_hold_until_the_store_has_that_right() {
    tell_with(five_servers(), async |stage| {
        let writer = client(&stage).await;
        let file = writer.open(stage.file, Access::Write);
        let (kind, mode) = (LockKind::Range, LockMode::Shared);
        file.lock(Lock { kind, mode, owner: 1, pid: 1, first: 0, last: 0 }, false).await.unwrap();
        let (no_appends, flushes) = (Rule::lose(is_append_by(OWNER)), Gate::default());
        let _slow = Rule::hold(&flushes, sent_by(&writer, None, is_flush));
        let outage = async {
            sleep(ms(10)).await;
            kill(&stage, OWNER..OWNER + 3).heal();
            drop(no_appends);
            Fault::new(move || flushes.open()).heal_after(secs(6));
            stage.cluster.client().truncate(stage.file, 0).await.unwrap();
        };
        futures::join!(file.write(0..4), outage).0.unwrap();
        _ = file.sync().await;
        stage.cluster.client().open(stage.file, Access::Read).read(0..4).await.unwrap();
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

/// A successor would count the logged silence unless the store has the news of its end.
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

#[test]
fn random_runs_that_copy_and_empty_directories_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = baton_sim::campaign::Campaign::of(
        0..200,
        threads,
        baton_sim::workload::run_with_trees,
        |_, _| {},
    );
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --trees --trace {seed}"
        );
    }
}
