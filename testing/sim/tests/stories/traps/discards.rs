//! A client that comes back when its shard has forgotten what it did.

#![cfg(debug_assertions)]

use baton_client::{Access, Error};
use baton_protocol::Kind;
use baton_protocol::sabotage::Defence;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Gate, Rule, ms, secs, sleep};
use futures::future::{join, join_all};

use crate::defences::needs_with;
use crate::stage::*;

#[test]
fn a_writer_that_returns_after_an_hour_deletes_no_block_that_it_had_committed() {
    let settings = Settings { inline_bytes: 0, ..Settings::default() };
    needs_with(settings, Defence::NamedBlocksAreSpared, "why: Missing", async |stage| {
        let writer = stage.cluster.client_with(0, |options| options.write_through = true);
        let mut files = Vec::new();
        for text in ["scene", "cache"] {
            let id = writer.create(stage.shot, &name(text), Kind::File).await.unwrap().id;
            files.push(writer.open(id, Access::Write));
            files.last().unwrap().write(0..4).await.unwrap();
        }
        stage.blame(&writer);
        let replies = Gate::default();
        let deaf = Rule::hold(&replies, sent_to(&writer, None, is_reply));
        let away = async {
            sleep(ms(300)).await;
            let paused = stage.cluster.pause_client(&writer);
            stage.cluster.break_client_links(&writer, |_| true);
            drop(deaf);
            paused.lasting(secs(3700)).await;
        };
        let (written, ()) = join(join_all(files.iter().map(|it| it.write(0..4))), away).await;
        sleep(secs(5)).await;
        for file in &files {
            stage.cluster.client().open(file.id, Access::Read).read(0..4).await.unwrap();
        }
        let is_unknown = |it: &_| matches!(it, Err(Error::OutcomeUnknown { .. }));
        assert!(written.iter().all(is_unknown), "{written:?}");
    });
}
