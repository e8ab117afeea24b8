use std::time::Duration;

use baton_client::{Access, Error};
use baton_protocol::Op;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::StoreOp;
use baton_shard::{Claim, Event, Input};
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name, session_of};
use baton_sim::world::{Gate, Rule, Traffic, ms, now, secs, sleep, world};
use futures::future::join_all;

use crate::stage::*;

#[test]
fn trap_10_a_move_loses_a_revocation_in_progress() {
    tell_once(0, Settings::default(), async |stage| {
        let readers: Vec<_> = (0..3000).map(|_| stage.cluster.client()).collect();
        let look = async || join_all(readers.iter().map(|reader| reader.stat(stage.file))).await;
        look().await;
        let (unheard, first) = (Gate::default(), readers[0].number);
        let is_deaf = move |client: usize| (first..first + 1500).contains(&client);
        let _half = Rule::hold(
            &unheard,
            move |it| matches!(it, Traffic::Down { client, .. } if is_deaf(client)),
        );
        let (took, ()) = futures::join!(stage.publish(), async {
            sleep(ms(500)).await;
            stage.move_to(B).await;
        });
        assert!(took < ONE_LEASE, "{took:?}");
        futures::join!(look(), async {
            sleep(ms(100)).await;
            unheard.open();
        });
    });
}

#[test]
fn trap_11_a_client_renews_but_never_answers_a_revocation() {
    tell(async |stage| {
        let reader = stage.reader().await;
        let _mute = Rule::lose(sent_by(&reader, None, |it| matches!(it, ToShard::Revoked { .. })));
        let renewals = Tally::of(sent_by(&reader, Some(A), anything));
        let took = stage.publish().await;
        assert!(took < ONE_LEASE && renewals.get() > 1, "{took:?}");
    });
}

#[test]
fn trap_12_a_release_crosses_a_recall_or_a_grant() {
    for microseconds in (0..6000).step_by(100) {
        tell_once(microseconds, Settings::default(), async move |stage| {
            let ((first, file), (_, other)) = (stage.writer(), stage.writer());
            file.write(0..2).await.unwrap();
            let messages = Tally::of(|it| matches!(it, Traffic::Up { .. }));
            let closing = async {
                sleep(Duration::from_micros(microseconds)).await;
                drop(file);
                let again = first.open(stage.file, Access::Write);
                again.append(1).await.and(again.sync().await).unwrap();
            };
            let opening = async {
                sleep(ms(2)).await;
                other.append(1).await.and(other.sync().await).unwrap();
            };
            let took = timed(futures::future::join(closing, opening)).await;
            assert!(took < ms(100) && messages.get() < 40, "{took:?}, {} messages", messages.get());
        });
    }
}

#[test]
fn trap_13_a_slow_store_is_taken_for_a_dead_client_or_the_reverse() {
    for lives in [true, false] {
        tell(async move |stage| {
            let ((writer, file), (_, rival), slow) =
                (stage.writer(), stage.writer(), Gate::default());
            let (machine, over) = (writer.machine(), stage.cluster.trouble(Victim::Store));
            let _uploads = Rule::hold(
                &slow,
                move |it| matches!(it, Traffic::Store { by, .. } if by == machine),
            );
            file.write(0..2000).await.unwrap();
            if !lives {
                stage.cluster.kill_client(&writer);
            }
            let (took, ()) =
                futures::join!(timed(async { rival.write(0..1).await.unwrap() }), async {
                    sleep(WRITE_LEASE + secs(5)).await;
                    slow.open();
                    over();
                });
            if lives {
                file.sync().await.unwrap();
            } else {
                assert!(took < WRITE_LEASE + secs(1), "{took:?}");
            }
        });
    }
}

#[test]
fn trap_14_new_readers_starve_the_writer() {
    tell(async |stage| {
        let slow = stage.reader().await;
        let frozen = stage.cluster.pause_client(&slow);
        let arriving = async {
            for _ in 0..60 {
                // Each freezes as soon as it has asked, so a grant would cost the writer a lease.
                let (reader, file) = (stage.cluster.client(), stage.file);
                drop(reader.spawn(async move |reader| reader.stat(file).await));
                sleep(ms(50)).await;
                stage.cluster.pause_client(&reader).heal_after(secs(3));
            }
        };
        let (took, ()) = futures::join!(stage.publish(), async {
            sleep(ms(50)).await;
            arriving.await;
        });
        assert!(took < ONE_LEASE, "{took:?}");
        frozen.lasting(secs(3)).await;
    });
}

#[test]
fn trap_15_moves_shorten_a_lease_or_extend_it_for_ever() {
    tell(async |stage| {
        let (idle, lost) = (stage.cluster.client(), stage.cluster.client());
        let kept = idle.create_open(stage.shot, &name("idle")).await.unwrap();
        let _abandoned = lost.create_open(stage.shot, &name("lost")).await.unwrap();
        let (cut, began) = (stage.cluster.isolate_client(&lost), now());
        for shard in [B, ROOT, A].repeat(30) {
            stage.move_to(shard).await;
            sleep(ms(500)).await;
        }
        let expiry = |(at, _, event): &(Duration, _, Event)| match event {
            Event::Expired { session, .. } => Some((*session, *at - began)),
            _ => None,
        };
        let expiries: Vec<_> = stage.cluster.events.borrow().iter().filter_map(expiry).collect();
        let on_time = WRITE_LEASE - ms(500)..WRITE_LEASE + secs(2);
        assert!(
            matches!(expiries[..], [(who, after)] if who == session_of(lost.number) && on_time.contains(&after)),
            "{expiries:?}"
        );
        kept.append(1).await.and(kept.sync().await).unwrap();
        cut.heal();
    });
}

#[test]
fn trap_18_the_write_of_an_expired_client_still_lands() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        let doomed = file.write(0..20).await.unwrap();
        let frozen = stage.cluster.pause_client(&writer);
        assert!(stage.publish().await > WRITE_LEASE - secs(1));
        frozen.heal();
        assert!(file.write(30..31).await.is_err() && matches!(file.sync().await, Err(Error::Lost)));
        for actor in [writer, stage.cluster.client()] {
            let cells = actor.open(stage.file, Access::Read).read(0..40).await.unwrap();
            assert!(cells.len() == 4 && !cells.contains(&doomed), "{cells:?}");
        }
    });
}

#[test]
fn an_outage_longer_than_the_write_lease_expires_nobody() {
    for of_store in [true, false] {
        tell_once(0, Settings::default(), async move |stage| {
            let ((_, file), outage) = (stage.writer(), secs(45 * 60));
            file.write(0..4).await.unwrap();
            stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
            file.write(4..if of_store { 60 } else { 6 }).await.unwrap();
            let fault = match of_store {
                true => stage.cluster.stall_store(outage),
                false => baton_sim::faults::Fault::all(
                    (0..3).map(|server| stage.cluster.kill_server(server)),
                ),
            };
            futures::join!(fault.lasting(outage), file.sync()).1.unwrap();
            assert_eq!(
                (
                    file.read(0..6).await.unwrap().len(),
                    world().trace.counted("lease: holds expired")
                ),
                (6, 0)
            );
        });
    }
}

#[test]
fn a_resignation_does_not_restart_the_lease_of_a_dead_writer() {
    tell(async |stage| {
        let ((dead, file), idle) = (stage.writer(), stage.cluster.client());
        let kept = idle.create_open(stage.shot, &name("idle")).await.unwrap();
        file.write(0..4).await.unwrap();
        stage.cluster.kill_client(&dead);
        let (took, ()) = futures::join!(stage.publish(), async {
            sleep(WRITE_LEASE * 3 / 4).await;
            stage.cluster.host(A).tell(Input::Resign);
        });
        assert!(took < WRITE_LEASE + secs(1), "{took:?}");
        kept.append(1).await.and(kept.sync().await).unwrap();
    });
}

/// The simulated dialer hears nothing of a successor to a candidate that never had a term.
#[test]
fn a_writer_leaves_a_frozen_candidate_before_the_real_successor_gives_up_on_it() {
    tell(async |stage| {
        let ((writer, file), claim) = (stage.writer(), Gate::default());
        file.write(0..8).await.unwrap();
        let first_claim = Rule::hold(
            &claim,
            |it| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if *key == Claim::key(A)),
        );
        let greeted =
            Tally::of(sent_to(&writer, Some(A), |it| matches!(it, ToClient::Greeting(_))));
        stage.cluster.kill_server(stage.server_of(A)).heal();
        claim.reached().await;
        drop(first_claim);
        while greeted.get() == 0 {
            sleep(ms(1)).await;
        }
        sleep(ms(1)).await;
        let frozen = stage.cluster.pause_server(stage.server_of(A));
        assert_eq!(stage.cluster.client().stat(stage.file).await.unwrap().size, 8);
        frozen.heal();
        claim.open();
    });
}

/// It may cache the file, as any reader may, before it hears that its hold has gone.
#[test]
fn a_writer_that_has_slept_through_its_lease_buffers_nothing() {
    tell(async |stage| {
        let writer = stage.cluster.client();
        writer.stat(stage.shot).await.unwrap();
        let _unheard = Rule::lose(sent_by(
            &writer,
            None,
            |it| matches!(it, ToShard::Request(it) if matches!(it.op, Op::RenewHold { .. })),
        ));
        let (shot, has_asked) = (stage.shot, std::rc::Rc::new(std::cell::Cell::new(false)));
        let (asks, asked) = (
            sent_by(
                &writer,
                None,
                |it| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Acquire { token: None, .. })),
            ),
            has_asked.clone(),
        );
        let _watch = Rule::watch(move |it| asked.set(asked.get() || asks(it)));
        let writing = writer.spawn(async move |writer| {
            let file = writer.create_open(shot, &name("frame")).await.unwrap();
            writer.stat(file.id).await.unwrap();
            let written = file.write(0..4).await.map(drop);
            assert!(has_asked.get(), "it has buffered a write under a hold that had ended");
            (written, file.sync().await)
        });
        sleep(ms(1) / 2).await;
        stage.cluster.pause_client(&writer).lasting(WRITE_LEASE + secs(3)).await;
        // It had written nothing, and so had no claim to lose.
        assert_eq!(writing.await, Some((Ok(()), Ok(()))));
        assert_eq!(writer.client.stats().expiries, 0);
    });
}

/// Trap 15 again, for a read lease, and with moves as fast as they go.
#[test]
fn a_margin_for_drift_is_not_added_again_by_every_move() {
    tell(async |stage| {
        let reader = stage.cluster.client();
        reader.stat(stage.file).await.unwrap();
        let frozen = stage.cluster.pause_client(&reader);
        for shard in [B, A].repeat(75) {
            stage.move_to(shard).await;
        }
        let took = stage.publish().await;
        assert!(took < READ_LEASE, "{took:?}");
        frozen.heal();
    });
}
