//! A writer that has shown the size of its buffered writes.

#![cfg(debug_assertions)]

use baton_client::Access;
use baton_protocol::sabotage::Defence;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{ms, sleep};

use crate::defences::{needs, needs_with};
use crate::stage::*;

const BACKWARD: &str = "the size went backward";

#[test]
fn readers_wait_for_a_silent_writer_that_has_shown_its_size_wherever_the_file_goes() {
    for (moves, crashes) in [(false, false), (true, false), (false, true), (true, true)] {
        needs(Defence::ReadersWaitForWhatWasShown, BACKWARD, async move |stage| {
            let (writer, file) = stage.writer();
            file.write(4..8).await.unwrap();
            let flushes = Tally::of(sent_by(&writer, None, is_flush));
            file.stat().await.unwrap();
            assert_eq!(flushes.get(), 0);
            stage.cluster.pause_client(&writer).heal_after(7 * READ_LEASE / 2);
            if moves {
                stage.move_to(B).await;
            }
            if crashes {
                stage.cluster.kill_server(stage.server_of(if moves { B } else { A })).heal();
            }
            stage.cluster.client().stat(stage.file).await.unwrap();
            file.sync().await.unwrap();
        });
    }
}

#[test]
fn a_read_of_buffered_bytes_beyond_the_committed_end_commits_them() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.read(0..4).await.unwrap();
        file.write(4..8).await.unwrap();
        file.read(2..6).await.unwrap();
        stage.cluster.pause_client(&writer).heal_after(7 * READ_LEASE / 2);
        assert!(timed(stage.cluster.client().stat(stage.file)).await < 2 * READ_LEASE);
        file.sync().await.unwrap();
    });
}

#[test]
fn a_read_that_ends_before_it_commits_nothing() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.read(0..4).await.unwrap();
        file.write(2..8).await.unwrap();
        let flushes = Tally::of(sent_by(&writer, None, is_flush));
        file.read(0..4).await.unwrap();
        assert_eq!(flushes.get(), 0);
    });
}

#[test]
fn they_wait_no_more_once_it_has_flushed() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(4..8).await.unwrap();
        file.stat().await.unwrap();
        file.sync().await.unwrap();
        file.write(8..9).await.unwrap();
        stage.cluster.kill_client(&writer);
        assert!(timed(stage.cluster.client().stat(stage.file)).await < 2 * READ_LEASE);
    });
}

#[test]
fn a_program_that_looks_at_each_file_that_it_creates_soon_waits_for_nothing() {
    let settings = Settings { buffer_names: true, ..Settings::default() };
    needs_with(settings, Defence::ReadersWaitForWhatWasShown, BACKWARD, async |stage| {
        let (writer, mut last) = (stage.cluster.client(), None);
        writer.list(stage.shot).await.unwrap();
        for number in 0..8 {
            sleep(ms(100)).await;
            let file = writer.create_open(stage.shot, &name(&format!("{number}.c"))).await.unwrap();
            file.write(0..2).await.unwrap();
            assert!(timed(file.stat()).await < ms(1) / 10 || number < 5);
            last = Some(file);
        }
        sleep(ms(50)).await;
        stage.cluster.pause_client(&writer).heal_after(2 * READ_LEASE);
        let last = last.unwrap();
        stage.cluster.client().open(last.id, Access::Read).stat().await.unwrap();
        last.sync().await.unwrap();
    });
}
