//! A client that an operator has limited.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;

use baton_protocol::message::ToShard;
use baton_protocol::{Kind, Rates};
use baton_sim::nodes::{Actor, name};
use baton_sim::world::{Gate, Rule, ms, now, secs, sleep};

use crate::stage::*;

fn limit(stage: &Stage, client: &Actor, requests: u32) {
    let rates = Rates(
        NonZeroU32::new(requests)
            .map(|it| (format!("c{}", client.number), it))
            .into_iter()
            .collect(),
    );
    stage.cluster.running().iter().for_each(|shard| shard.set_request_limits(rates.clone()));
}

/// So many programs ask again and again. Returns the count of their answers.
fn flood(stage: &Stage, client: &Actor, programs: usize) -> Rc<Cell<u32>> {
    let (answers, shot) = (Rc::new(Cell::new(0)), stage.shot);
    for answers in vec![answers.clone(); programs] {
        drop(client.spawn(async move |it| {
            while it.client.locate(shot).await.is_ok() {
                answers.set(answers.get() + 1);
                sleep(ms(100)).await;
            }
        }));
    }
    answers
}

#[test]
fn a_flood_is_slowed_and_its_client_keeps_its_leases_and_holds_nobody_up() {
    tell(async |stage| {
        let ((flooder, file), other) = (stage.writer(), stage.cluster.client());
        file.write(0..2).await.unwrap();
        limit(&stage, &flooder, 50);
        let (answers, others) = (flood(&stage, &flooder, 400), flood(&stage, &other, 10));
        let began = now();
        for round in 0..3 {
            sleep(secs(5)).await;
            // Each needs a flush, or a revocation.
            assert!(timed(file.sync()).await < ms(200));
            file.write(0..2).await.unwrap();
            assert!(timed(other.stat(stage.file)).await < ms(200));
            assert!(
                timed(other.create(stage.shot, &name(&format!("n{round}")), Kind::File)).await
                    < ms(200)
            );
        }
        let seconds = 1 + (now() - began).as_secs() as u32;
        assert!(
            (40 * seconds..=50 * seconds + 10).contains(&answers.get()),
            "{} answers in {seconds} s",
            answers.get()
        );
        assert!(
            others.get() > 80 * seconds && flooder.client.generation() == other.client.generation()
        );
        limit(&stage, &flooder, 0);
        sleep(secs(2)).await;
        answers.set(0);
        sleep(secs(1)).await;
        assert!(answers.get() > 3000, "{}", answers.get());
        [flooder, other].iter().for_each(|it| stage.cluster.kill_client(it));
    });
}

#[test]
fn a_client_that_cannot_answer_a_revocation_while_its_calls_wait_has_them_let_in() {
    tell(async |stage| {
        let (flooder, kernel) = (stage.cluster.client(), Gate::default());
        flooder.lookup(stage.shot, &name("new")).await.unwrap();
        limit(&stage, &flooder, 1);
        let _locked = Rule::hold(
            &kernel,
            sent_by(&flooder, None, |it| matches!(it, ToShard::Revoked { .. })),
        );
        let calls = async {
            futures::future::join_all([stage.shot; 20].map(|it| flooder.client.locate(it))).await;
            kernel.open();
        };
        let change = async {
            sleep(ms(100)).await;
            timed(stage.operator.create(stage.shot, &name("new"), Kind::File)).await
        };
        let took = futures::future::join(calls, change).await.1;
        assert!(took < READ_LEASE / 8, "{took:?}");
    });
}

#[test]
fn no_flush_waits_behind_a_change_of_its_file_that_is_over_the_limit() {
    tell(async |stage| {
        let ((flooder, file), reader) = (stage.writer(), stage.cluster.client());
        file.write(0..2).await.unwrap();
        limit(&stage, &flooder, 1);
        flood(&stage, &flooder, 50);
        sleep(ms(100)).await;
        let id = stage.file;
        drop(flooder.spawn(async move |it| it.chgrp(id).await));
        sleep(ms(100)).await;
        let (_writer, other) = stage.writer();
        assert!(timed(other.write(0..2)).await < READ_LEASE / 4);
        assert!(timed(reader.stat(stage.file)).await < READ_LEASE / 4);
        stage.cluster.kill_client(&flooder);
    });
}
