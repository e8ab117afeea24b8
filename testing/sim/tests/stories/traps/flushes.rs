use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Error, Kind, Op, Seq, Timestamp, WINDOW};
use baton_shard::Event;
use baton_sim::history::Victim;
use baton_sim::nodes::{Rogue, name};
use baton_sim::world::{Gate, Rule, Traffic, ms, secs, sleep, within};
use futures::future::join_all;

use crate::stage::*;

#[test]
fn trap_01_a_flush_is_dropped_by_the_old_owner_and_no_notice_comes() {
    tell(async |stage| {
        let mut files = Vec::new();
        for client in (0..100).map(|_| stage.cluster.client()) {
            for number in 0..10 {
                let name = name(&format!("{}.{number}", client.number));
                files.push(client.create_open(stage.shot, &name).await.unwrap());
            }
        }
        join_all(files.iter().map(|file| file.append(1))).await;
        let dropped = Rule::lose(
            |it| matches!(it, Traffic::Up { shard: A, message, .. } if is_flush(message)),
        );
        let _notices = Rule::lose(|traffic| {
            matches!(
                traffic,
                Traffic::Down { message: ToClient::Moved { .. } | ToClient::Adopted { .. }, .. }
            )
        });
        let moving = async {
            sleep(ms(10)).await;
            stage.move_to(B).await;
            drop(dropped);
        };
        let syncing = join_all(files.iter().map(async |file| file.sync().await.unwrap()));
        let (took, ()) = futures::join!(timed(syncing), moving);
        assert!(took < secs(1), "{took:?}");
    });
}

#[test]
fn trap_02_a_dirty_file_has_no_owner_to_flush_to() {
    tell(async |stage| {
        let ((writer, file), limbo, cluster) =
            (stage.writer(), Gate::default(), stage.cluster.clone());
        file.write(0..4).await.unwrap();
        let _bundle = Rule::hold(&limbo, move |traffic| {
            matches!(traffic, Traffic::Peer { from: A, to: B })
                && cluster.host(A).status().counters.exports > 0
        });
        stage.cluster.wish(stage.shot, B);
        limbo.reached().await;
        let partition = stage.cluster.trouble(Victim::Service);
        let sent = Tally::of(sent_by(&writer, None, anything));
        let syncs = join_all((0..20).map(async |_| writer.sync_all().await.unwrap()));
        let (took, ()) = futures::join!(timed(syncs), async {
            sleep(secs(5)).await;
            limbo.open();
            partition();
        });
        assert!(took > secs(5) && took < secs(6), "{took:?}");
        assert!(sent.get() < 60, "{} messages", sent.get());
    });
}

pub async fn append_with_a_lost_answer_across_a_move(stage: Stage) {
    let ((writer, file), retry) = (stage.writer(), Gate::default());
    file.append(1).await.unwrap();
    file.sync().await.unwrap();
    // With two writers nobody buffers, and the shard chooses where each append lands.
    let (other, its_file) = stage.writer();
    its_file.append(1).await.unwrap();
    stage.blame(&writer);
    let _answers = Rule::lose(sent_to(&writer, Some(A), is_reply));
    let appending = writer.spawn(async move |_| file.append(1).await.unwrap());
    sleep(ms(50)).await;
    let _retries = Rule::hold(&retry, sent_by(&writer, None, is_flush));
    stage.move_to(B).await;
    other.chgrp(stage.file).await.unwrap();
    its_file.read(0..16).await.unwrap();
    retry.open();
    appending.await;
    its_file.read(0..16).await.unwrap();
}

#[test]
fn trap_03_a_retry_is_applied_twice_or_over_a_newer_change() {
    tell(append_with_a_lost_answer_across_a_move);
    tell(async |stage| {
        let ((writer, file), retry) = (stage.writer(), Gate::default());
        file.write(0..8).await.unwrap();
        stage.blame(&writer);
        let _answers = Rule::lose(sent_to(&writer, Some(A), is_reply));
        // Closing the file sends the flush, and gives the hold up with it.
        drop(file);
        sleep(ms(50)).await;
        let _retries = Rule::hold(&retry, sent_by(&writer, None, is_flush));
        stage.move_to(B).await;
        stage.operator.truncate(stage.file, 2).await.unwrap();
        retry.open();
        writer.sync_all().await.unwrap();
        assert_eq!(stage.operator.stat(stage.file).await.unwrap().size, 2);
    });
}

#[test]
fn trap_04_a_sync_overlooks_an_earlier_flush() {
    tell(async |stage| {
        let ((writer, file), first) = (stage.writer(), Gate::default());
        file.write(0..20).await.unwrap();
        let machine = writer.machine();
        let upload =
            Rule::hold(&first, move |it| matches!(it, Traffic::Store { by, .. } if by == machine));
        first.reached().await;
        drop(upload);
        file.write(30..31).await.unwrap();
        let mut syncing = Box::pin(file.sync());
        assert!(within(secs(2), &mut syncing).await.is_none());
        first.open();
        syncing.await.unwrap();
        stage.cluster.kill_client(&writer);
        stage.cluster.kill_server(stage.server_of(A)).heal();
    });
}

#[test]
fn trap_16_a_granted_size_is_lost_or_only_the_client_enforces_it() {
    tell(async |stage| {
        let ((writer, file), request) = (stage.writer(), Gate::default());
        file.write(0..1).await.unwrap();
        let for_more = |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Acquire { .. }));
        let _late = Rule::hold(&request, sent_by(&writer, Some(A), for_more));
        let far = 1000 * WINDOW / stage.cluster.settings.cell;
        let (took, ()) =
            futures::join!(timed(async { file.write(far..far + 1).await.unwrap() }), async {
                request.reached().await;
                stage.move_to(B).await;
                request.open();
            });
        assert!(took < ms(100), "{took:?}");
        writer.client.shutdown().await.unwrap();

        let mut rogue = Rogue::new(&stage.cluster);
        for _ in 0..6 {
            rogue.write_past_grant(stage.file).await;
        }
        assert_eq!(
            baton_sim::world::world().trace.counted("rogue: flushes past the grant refused"),
            6
        );
    });
}

#[test]
fn trap_17_a_late_flush_undoes_a_truncate_or_utimensat() {
    for truncates in [true, false] {
        tell(async move |stage| {
            let ((writer, file), late) = (stage.writer(), Gate::default());
            writer.pid.set_wall_error(secs(3600).as_nanos() as i64);
            file.write(0..8).await.unwrap();
            let _flush = Rule::hold(&late, sent_by(&writer, None, is_flush));
            stage.blame(&writer);
            let setting = async {
                late.reached().await;
                match truncates {
                    true => stage.operator.truncate(stage.file, 1).await.unwrap(),
                    false => stage.operator.utimens(stage.file, Timestamp(7)).await.unwrap(),
                }
            };
            futures::join!(setting, async {
                sleep(secs(5)).await;
                late.open();
            });
            file.sync().await.unwrap();
            let attr = stage.cluster.client().stat(stage.file).await.unwrap();
            assert!(
                if truncates { attr.size == 1 } else { attr.mtime == Timestamp(7) },
                "{attr:?}"
            );
        });
    }
}

#[test]
fn trap_21_completion_records_grow_without_limit() {
    tell_once(0, Default::default(), async |stage| {
        let mut rogue = Rogue::new(&stage.cluster);
        rogue.pinned = Some(Seq(1));
        let change = Op::SetAttr { id: stage.anchors[1], change: Default::default() };
        let mut bundles = Vec::new();
        for _ in 0..3 {
            for _ in 0..12_000 {
                let outcome = rogue.ask(change.clone()).await;
                assert!(
                    matches!(outcome, Ok(_) | Err(Error::Forgotten | Error::TooLarge)),
                    "{outcome:?}"
                );
            }
            stage.cluster.events.take();
            for shard in [B, A] {
                stage.operator.client.move_dir(stage.anchors[1], shard).await.unwrap();
            }
            bundles.extend(stage.cluster.events.take().iter().find_map(
                |(.., event)| match event {
                    Event::Moved { bytes, .. } => Some(*bytes),
                    _ => None,
                },
            ));
        }
        assert!(bundles[2] < bundles[0] * 5 / 4, "bundles of {bundles:?} bytes");
    });
}

#[test]
fn a_change_that_waits_at_one_shard_keeps_no_records_alive_at_another() {
    tell_once(0, Default::default(), async |stage| {
        let (busy, waiting) = (stage.cluster.client(), Gate::default());
        stage.blame(&busy);
        let _slow = Rule::hold(&waiting, sent_by(&busy, Some(B), anything));
        let (here, there) = (stage.anchors[1], stage.anchors[2]);
        let straggler = busy.spawn(async move |busy| busy.chgrp(there).await);
        for _ in 0..12_000 {
            busy.client.setattr(here, Default::default()).await.unwrap();
        }
        stage.cluster.events.take();
        for shard in [B, A] {
            stage.operator.client.move_dir(here, shard).await.unwrap();
        }
        let bundle = stage.cluster.events.take().iter().find_map(|(.., event)| match event {
            Event::Moved { bytes, .. } => Some(*bytes),
            _ => None,
        });
        assert!(bundle.unwrap() < 100_000, "a bundle of {bundle:?} bytes");
        waiting.open();
        straggler.await.unwrap().unwrap();
    });
}

#[test]
fn a_client_that_replays_its_old_changes_changes_nothing() {
    tell(async |stage| {
        let (client, sent) =
            (stage.cluster.client(), std::rc::Rc::new(std::cell::RefCell::new(Vec::new())));
        let (overheard, is_its) = (sent.clone(), sent_by(&client, None, anything));
        let _listening = Rule::watch(move |traffic| match traffic {
            Traffic::Up { message: it @ ToShard::Request(_), .. } if is_its(traffic) => {
                overheard.borrow_mut().push(it.clone())
            }
            _ => {}
        });
        client.create(stage.shot, &name("gone"), Kind::File).await.unwrap();
        client.unlink(stage.shot, &name("gone")).await.unwrap();
        client.truncate(stage.file, 0).await.unwrap();
        client.open(stage.file, Access::Write).append(2).await.unwrap();
        client.sync_all().await.unwrap();
        let old: Vec<ToShard> = sent.take();
        for shard in [A, B, ROOT] {
            stage.move_to(shard).await;
            stage.publish().await;
            stage.cluster.kill_server(stage.server_of(shard)).lasting(secs(5)).await;
            client.list(stage.shot).await.unwrap();
            old.iter().for_each(|message| stage.cluster.inject(client.number, message));
            sleep(secs(5)).await;
            assert_eq!(client.list(stage.shot).await.unwrap().len(), 1);
            client.open(stage.file, Access::Read).read(0..16).await.unwrap();
        }
    });
}

/// The answer from a completion record has no attributes, and asking for them finds no file.
#[test]
fn a_change_that_was_made_is_not_reported_as_failed_because_its_file_has_gone_since() {
    tell(async |stage| {
        let (client, file) = (stage.cluster.client(), stage.file);
        stage.blame(&client);
        let unanswered = Rule::lose(sent_to(&client, Some(A), is_reply));
        let change = client.spawn(async move |client| client.chgrp(file).await);
        sleep(ms(100)).await;
        stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
        sleep(2 * WRITE_LEASE).await;
        drop(unanswered);
        assert_eq!(change.await.unwrap(), Ok(()));
    });
}
