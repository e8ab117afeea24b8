//! Sizes and times that have been shown, or that a kernel may have shown.

#![cfg(debug_assertions)]

use baton_protocol::sabotage::Defence;
use baton_sim::nodes::Settings;
use baton_sim::world::{Gate, Room, Rule, sleep};
use futures::future::join;

use crate::defences::needs_with;
use crate::stage::*;

fn mounts() -> Settings {
    Settings { mounts: 1.0, ..Settings::default() }
}

#[test]
fn what_a_stat_has_shown_outlives_its_writer() {
    for settings in [Settings::default(), mounts()] {
        for (cells, symptom) in [(4..8, "the size went backward"), (0..2, "mtime went backward")] {
            needs_with(settings.clone(), Defence::WhatIsShownIsCommitted, symptom, async |stage| {
                let (writer, file) = stage.writer();
                file.write(cells).await.unwrap();
                file.stat().await.unwrap();
                stage.cluster.kill_client(&writer);
                stage.cluster.client().stat(stage.file).await.unwrap();
            });
        }
    }
}

#[test]
fn a_stat_shows_no_write_that_is_lost_while_it_waits() {
    tell_with(mounts(), async |stage| {
        let ((writer, file), flush) = (stage.writer(), Gate::default());
        file.write(4..8).await.unwrap();
        let _slow = Rule::hold(&flush, sent_by(&writer, None, is_flush));
        let evict = async {
            flush.reached().await;
            stage.cluster.evict(&writer);
            sleep(READ_LEASE / 4).await;
            flush.open();
        };
        assert_eq!(join(file.stat(), evict).await.0.unwrap().size, 4);
    });
}

#[test]
fn readers_wait_for_a_silent_mount_with_buffered_writes_wherever_the_file_goes() {
    for (moves, crashes) in [(false, false), (true, false), (false, true), (true, true)] {
        needs_with(
            mounts(),
            Defence::ReadersWaitForWhatWasShown,
            "was passed",
            async move |stage| {
                let (writer, file) = stage.writer();
                let flushes = Tally::of(sent_by(&writer, None, is_flush));
                file.write(4..8).await.unwrap();
                assert_eq!(flushes.get(), 0);
                stage.cluster.pause_client(&writer).heal_after(7 * READ_LEASE / 2);
                if moves {
                    stage.move_to(B).await;
                }
                if crashes {
                    stage.cluster.kill_server(stage.server_of(if moves { B } else { A })).heal();
                }
                let size = stage.cluster.client().stat(stage.file).await.unwrap().size;
                assert!(size == 8, "the writer was passed");
                file.sync().await.unwrap();
            },
        );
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
fn they_do_not_wait_for_one_that_has_flushed() {
    tell_with(mounts(), async |stage| {
        let (writer, file) = stage.writer();
        file.write(4..8).await.unwrap();
        file.stat().await.unwrap();
        stage.cluster.kill_client(&writer);
        assert!(timed(stage.cluster.client().stat(stage.file)).await < 2 * READ_LEASE);
    });
}

#[test]
fn below_level_14_a_mount_writes_through() {
    tell_with(Settings { upgraded_at: std::time::Duration::MAX, ..mounts() }, async |stage| {
        let (writer, file) = stage.writer();
        file.write(4..8).await.unwrap();
        stage.cluster.kill_client(&writer);
        assert_eq!(stage.cluster.client().stat(stage.file).await.unwrap().size, 8);
    });
}

#[test]
fn readers_wait_for_any_silent_client_that_has_shown_kept_writes() {
    let (defence, symptom) = (Defence::ReadersWaitForWhatWasShown, "the size went backward");
    needs_with(Settings::default(), defence, symptom, async |stage| {
        let ((writer, file), full) =
            (stage.writer(), stage.cluster.fill_store(Room::OnlyForMetadata));
        file.write(0..40).await.unwrap();
        assert_eq!(file.stat().await.unwrap().size, 40);
        stage.cluster.pause_client(&writer).heal_after(3 * READ_LEASE);
        _ = stage.cluster.client().stat(stage.file).await;
        full.heal();
    });
}

#[test]
fn so_they_do_for_one_that_has_read_them_and_is_cut_off() {
    let (defence, symptom) = (Defence::ReadersWaitForWhatWasShown, "the size went backward");
    needs_with(Settings::default(), defence, symptom, async |stage| {
        let ((writer, file), full) =
            (stage.writer(), stage.cluster.fill_store(Room::OnlyForMetadata));
        file.write(0..40).await.unwrap();
        file.read(0..40).await.unwrap();
        stage.cluster.isolate_client(&writer).heal_after(3 * READ_LEASE);
        _ = stage.cluster.client().stat(stage.file).await;
        full.heal();
    });
}

#[test]
fn below_level_14_kept_writes_are_not_shown() {
    let settings = Settings { upgraded_at: std::time::Duration::MAX, ..Settings::default() };
    tell_with(settings, async |stage| {
        let ((_writer, file), full) =
            (stage.writer(), stage.cluster.fill_store(Room::OnlyForMetadata));
        file.write(0..40).await.unwrap();
        assert_eq!(file.stat().await.err(), Some(baton_client::Error::StoreFull));
        full.heal();
        file.sync().await.unwrap();
    });
}

/// W4698. Nothing can have other clients wait, so they pass the writer once it is silent.
#[test]
fn kept_writes_are_not_shown_while_the_log_is_refused_too() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..40).await.unwrap();
        let full = stage.cluster.fill_store(Room::None);
        // Keepers go on taking records for a while.
        sleep(READ_LEASE).await;
        file.sync().await.unwrap_err();
        assert_eq!(file.stat().await.err(), Some(baton_client::Error::StoreFull));
        stage.cluster.kill_client(&writer);
        _ = stage.cluster.client().stat(stage.file).await;
        full.heal();
    });
}

#[test]
fn they_are_shown_again_once_the_log_is_taken() {
    tell(async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..40).await.unwrap();
        let full = stage.cluster.fill_store(Room::None);
        sleep(READ_LEASE).await;
        file.stat().await.unwrap_err();
        full.heal();
        let full = stage.cluster.fill_store(Room::OnlyForMetadata);
        sleep(2 * READ_LEASE).await;
        assert_eq!(file.stat().await.unwrap().size, 40);
        full.heal();
    });
}
