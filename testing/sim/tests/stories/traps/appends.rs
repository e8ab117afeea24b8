//! Appends whose flushes cross the giving back of guessed directories.

#![cfg(debug_assertions)]

use baton_client::Access;
use baton_protocol::Kind;
use baton_protocol::sabotage::Defence;
use baton_sim::faults::Fault;
use baton_sim::nodes::name;
use baton_sim::world::{ms, now, secs, sleep};
use futures::future::join_all;

use crate::defences::needs;
use crate::stage::*;

async fn keep_logs_in_guessed_directories(stage: Stage) {
    let (other, file) = stage.writer();
    for number in 0..200 {
        let dir = other.create(stage.shot, &name(&number.to_string()), Kind::Directory).await;
        other.create(dir.unwrap().id, &name("scene"), Kind::File).await.unwrap();
    }
    sleep(secs(7)).await;
    file.write(0..1).await.unwrap();
    let (paused, client) = (stage.cluster.pause_client(&other), stage.cluster.client());
    let listed = client.list(stage.shot).await.unwrap();
    let dirs = Vec::from_iter(listed.iter().map(|(_, it)| it.id).filter(|it| it.is_directory()));

    // While a request is unanswered, the client remembers what it has given back.
    drop(client.spawn(async move |client| client.truncate(stage.file, 1).await));
    let began = now();
    for dir in dirs.iter().rev().take(6) {
        client.list(*dir).await.unwrap();
        sleep(ms(600)).await;
    }
    sleep(began + secs(6) - now()).await;
    let keep_a_log = async |dir| {
        let (log, mut synced) = (client.create_open(dir, &name("log")).await.unwrap(), Vec::new());
        let mut outcome = Ok(());
        while now() < began + secs(8) && outcome.is_ok() {
            let record = log.append(1).await.unwrap();
            outcome = log.sync().await.map(|()| synced.push(record));
        }
        let stored = stage.operator.open(log.id, Access::Read).read(0..synced.len() as u64).await;
        assert!(stored.unwrap() == synced, "a synced record is gone");
        outcome
    };
    let slow = stage.cluster.slow_store(ms(10), ms(0));
    let outcomes = join_all(dirs[..8].iter().copied().map(keep_a_log)).await;
    outcomes.into_iter().for_each(Result::unwrap);
    Fault::all([slow, paused]).heal();
}

#[test]
fn no_append_overwrites_what_was_synced() {
    needs(Defence::AppendsFindTheEnd, "a synced record is gone", keep_logs_in_guessed_directories);
}

#[test]
fn a_client_with_an_old_size_gets_an_error_and_overwrites_nothing() {
    let story = keep_logs_in_guessed_directories;
    needs(Defence::OnlyWhatIsTakenStaysCached, "WrongSize", story);
}
