//! Changes that are buffered under delegations. Calls that a story loses on purpose go straight to the library, past the history.

use baton_client::{Client, Error, File, RenameMode};
use baton_protocol::message::ToShard;
use baton_protocol::sabotage::Defence;
use baton_protocol::{AttrChange, Id, Kind, NewInode, Op, Timestamp};
use baton_sim::nodes::{Actor, name};
use baton_sim::world::{Gate, Refusing, Room, Rule, ms, now, secs, sleep, within};

use crate::defences::needs;
use crate::stage::*;

fn is_async_create(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(request) if matches!(request.op, Op::Apply(_)))
}

async fn unpacker(stage: &Stage) -> (Actor, Id) {
    let actor = stage.cluster.client_with(0, |options| options.buffer_names = true);
    let dir = actor.create(stage.shot, &name("unpacked"), Kind::Directory).await.unwrap().id;
    (actor, dir)
}

async fn create(client: &Client, dir: Id, text: &str) -> Result<File, Error> {
    let file = client.create_open(dir, &name(text), NewInode::default()).await?.1;
    file.write(0, vec![7; 64 << 10].into()).await.map(|()| file)
}

#[test]
fn unpacking_waits_for_nobody_and_others_see_all_of_it_at_once() {
    tell(async |stage| {
        let ((tar, dir), other) = (unpacker(&stage).await, stage.cluster.client());
        let began = now();
        for number in 0..20 {
            let file = tar.create_open(dir, &name(&format!("file{number}"))).await.unwrap();
            file.write(0..4).await.unwrap();
            tar.utimens(file.id, Timestamp(number)).await.unwrap();
        }
        tar.utimens(dir, Timestamp(5)).await.unwrap();
        assert!(now() - began < ms(1) / 1000, "recording a call takes a nanosecond");

        assert_eq!(other.stat(dir).await.unwrap().mtime, Timestamp(5));
        let listed = other.list(dir).await.unwrap();
        assert_eq!(listed.len(), 20);
        for (name, entry) in listed {
            let mtime = other.stat(entry.id).await.unwrap().mtime;
            assert_eq!(name.to_string(), format!("file{}", mtime.0));
        }
    });
}

#[test]
fn a_rival_s_create_waits_for_the_buffered_one_and_loses() {
    tell(async |stage| {
        let ((tar, dir), rival, gate) =
            (unpacker(&stage).await, stage.cluster.client(), Gate::default());
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
        tar.create_open(dir, &name("lock")).await.unwrap();
        let racing =
            rival.spawn(async move |rival| rival.create(dir, &name("lock"), Kind::File).await);
        sleep(ms(300)).await;
        stage.move_to(B).await;
        gate.open();
        assert_eq!(racing.await.unwrap(), Err(baton_protocol::Error::Exists.into()));
    });
}

#[test]
fn what_was_synced_outlives_both_its_client_and_its_server() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let file = tar.create_open(dir, &name("file")).await.unwrap();
        file.write(0..4).await.unwrap();
        tar.utimens(file.id, Timestamp(1)).await.unwrap();
        tar.sync_all().await.unwrap();
        stage.cluster.kill_client(&tar);
        stage.cluster.kill_server(stage.server_of(A)).heal();

        let other = stage.cluster.client();
        let entry = other.lookup(dir, &name("file")).await.unwrap().unwrap();
        assert_eq!(other.stat(entry.id).await.unwrap().mtime, Timestamp(1));
    });
}

#[test]
fn a_client_cut_off_past_its_lease_loses_its_unsynced_creates_and_is_told() {
    tell(async |stage| {
        let ((tar, dir), rival) = (unpacker(&stage).await, stage.cluster.client());
        let cut = stage.cluster.isolate_client(&tar);
        let lost = create(&tar.client, dir, "lock").await.unwrap();
        let chmod = AttrChange { mode: Some(0o700), ..AttrChange::default() };
        tar.client.setattr(dir, chmod).await.unwrap();

        let looked = within(ONE_LEASE, rival.lookup(dir, &name("lock"))).await;
        assert_eq!(looked, Some(Ok(None)), "a reader waits for one read lease");
        let began = now();
        let winner = rival.create(dir, &name("lock"), Kind::File).await.unwrap();
        assert!(now() - began > WRITE_LEASE - secs(3), "a rival waits for the write lease");

        cut.heal();
        assert_eq!(lost.sync().await, Err(Error::Lost));
        assert_eq!(tar.client.sync_file(dir).await, Err(Error::Lost));
        assert_eq!(tar.client.sync_all().await, Err(Error::Lost));
        assert_eq!(tar.lookup(dir, &name("lock")).await, Ok(Some(winner)));
        assert_eq!(tar.client.getattr(dir).await.unwrap().value.mode, 0o755);
        tar.create(dir, &name("afterwards"), Kind::File).await.unwrap();
    });
}

#[test]
fn the_collector_cannot_take_the_block_of_a_file_that_is_not_yet_registered() {
    tell(async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
        let file = create(&tar.client, dir, "texture").await.unwrap();
        let id = file.id();
        drop(file);
        sleep(ms(300)).await;
        baton_sim::audit::sweep(&stage.operator).await;
        sleep(ms(300)).await;
        gate.open();

        tar.client.sync_all().await.unwrap();
        let read =
            stage.operator.client.open(id, baton_client::Access::Read).read(0, 1 << 20).await;
        assert_eq!(read, Ok(vec![7; 64 << 10].into()));
        tar.client.unlink(dir, &name("texture")).await.unwrap();
    });
}

#[test]
fn no_delegation_is_given_in_a_directory_that_another_client_is_filling() {
    tell(async |stage| {
        let ((tar, _), other) = (unpacker(&stage).await, stage.cluster.client());
        for number in 0..100 {
            for (who, actor) in [("tar", &tar), ("other", &other)] {
                let name = name(&format!("{who}{number}"));
                actor.lookup(stage.shot, &name).await.unwrap();
                actor.create(stage.shot, &name, Kind::File).await.unwrap();
            }
        }
        assert_eq!(tar.client.stats().buffered_changes, 0);
    });
}

#[test]
fn removing_somebody_else_s_files_waits_only_for_the_first_few() {
    tell(async |stage| {
        let (founder, (rm, _)) = (stage.cluster.client(), unpacker(&stage).await);
        let dir = founder.create(stage.shot, &name("old"), Kind::Directory).await.unwrap().id;
        for number in 0..100 {
            founder.create(dir, &name(&format!("file{number}")), Kind::File).await.unwrap();
        }
        sleep(2 * READ_LEASE).await;
        assert_eq!(founder.list(dir).await.unwrap().len(), 100);
        for (name, _) in rm.list(dir).await.unwrap() {
            rm.unlink(dir, &name).await.unwrap();
        }
        assert!(rm.client.stats().buffered_changes > 90);
        assert_eq!(founder.list(dir).await.unwrap(), []);
    });
}

#[test]
fn a_rename_is_dropped_with_the_data_that_it_publishes() {
    needs(Defence::ALossDropsAllLaterChanges, "published", async |stage| {
        let (rsync, dir) = unpacker(&stage).await;
        let draft = create(&rsync.client, dir, ".draft").await.unwrap();
        rsync.client.sync_file(dir).await.unwrap();
        draft.sync().await.unwrap();
        let full = stage.cluster.fill_store(Room::OnlyToDelete);
        draft.write(64 << 10, vec![7; 64 << 10].into()).await.unwrap();
        let (from, to) = (name(".draft"), name("final"));
        rsync.client.rename(dir, &from, dir, &to, RenameMode::Replace).await.unwrap();
        sleep(ms(500)).await;
        full.heal();
        assert!(rsync.client.sync_all().await.is_err());
        let found = stage.operator.client.lookup(dir, &to).await.unwrap().value;
        assert!(found.is_none(), "an incomplete file was published");
        rsync.client.unlink(dir, &from).await.unwrap();
    });
}

#[test]
fn a_change_that_waits_cannot_outlive_those_that_were_buffered_before_it() {
    needs(Defence::RequestsWaitForBufferedChanges, "overtook", async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
        tar.create(dir, &name("inner"), Kind::Directory).await.unwrap();
        let (done, began) = (name("done"), now());
        let marking = async {
            tar.create(stage.shot, &done, Kind::File).await.unwrap();
            now() - began
        };
        let opening = async {
            sleep(ms(300)).await;
            gate.open();
        };
        assert!(futures::join!(marking, opening).0 > ms(300), "it overtook the queue");
    });
}

#[test]
fn a_rival_is_not_refused_a_name_whose_removal_is_buffered() {
    needs(Defence::RivalsRecallBeforeTheyLook, "Exists", async |stage| {
        let ((holder, dir), rival) = (unpacker(&stage).await, stage.cluster.client());
        rival.stat(stage.shot).await.unwrap();
        holder.create(dir, &name("lock"), Kind::File).await.unwrap();
        holder.sync_all().await.unwrap();
        holder.unlink(dir, &name("lock")).await.unwrap();
        rival.create(dir, &name("lock"), Kind::File).await.unwrap();
    });
}

#[test]
fn others_see_the_buffered_attributes_of_a_closed_file() {
    needs(Defence::DelegationsCoverFiles, "old attributes", async |stage| {
        let ((tar, dir), other) = (unpacker(&stage).await, stage.cluster.client());
        other.stat(stage.shot).await.unwrap();
        let file = tar.create(dir, &name("file"), Kind::File).await.unwrap().id;
        tar.sync_all().await.unwrap();
        tar.utimens(file, Timestamp(5)).await.unwrap();
        assert_eq!(other.stat(file).await.unwrap().mtime, Timestamp(5), "old attributes");
    });
}

#[test]
fn the_id_of_a_lost_directory_is_never_used_again() {
    needs(Defence::SubdirectoriesAreReserved, "used twice", async |stage| {
        let ((tar, dir), rival) = (unpacker(&stage).await, stage.cluster.client());
        let cut = stage.cluster.isolate_client(&tar);
        let new = NewInode { kind: Kind::Directory, ..NewInode::default() };
        let lost = tar.client.create(dir, &name("lost"), new).await.unwrap().entry.value;
        let made = rival.create(dir, &name("made"), Kind::Directory).await.unwrap();
        assert!(made.id != lost.id && made.ino != lost.ino, "an id was used twice");
        cut.heal();
        assert_eq!(tar.client.sync_all().await, Err(Error::Lost));
    });
}

#[test]
fn a_create_is_not_made_again_because_its_client_slept_through_the_answer() {
    tell(async |stage| {
        let tar = stage.cluster.client_with(0, |options| {
            (options.buffer_names, options.cached_facts) = (true, 8);
        });
        let dir = tar.create(stage.shot, &name("unpacked"), Kind::Directory).await.unwrap().id;
        let unpacking = tar.spawn(async move |tar| {
            let began = now();
            for number in (0..).take_while(|_| now() - began < ms(1)) {
                tar.create_open(dir, &name(&format!("file{number}"))).await.unwrap();
            }
        });
        sleep(ms(1) / 2).await;
        stage.cluster.pause_client(&tar).lasting(2 * WRITE_LEASE).await;
        // It hears of its expiry before the create has the attributes that it is to return.
        stage.blame(&tar);
        let for_attributes = |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::GetAttr { .. }));
        let unheard = Rule::lose(sent_by(&tar, None, for_attributes));
        sleep(secs(3)).await;
        drop(unheard);
        unpacking.await;
    });
}

#[test]
fn the_collector_cannot_take_a_block_from_a_directory_that_no_shard_knows_yet() {
    tell(async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
        let outer = tar.create(dir, &name("outer"), Kind::Directory).await.unwrap().id;
        let inner = tar.create(outer, &name("inner"), Kind::Directory).await.unwrap().id;
        let id = create(&tar.client, inner, "texture").await.unwrap().id();
        sleep(ms(300)).await;
        assert_eq!(tar.client.stats().blocks_uploaded, 1);
        baton_sim::audit::sweep(&stage.operator).await;
        sleep(ms(300)).await;
        gate.open();

        tar.client.sync_all().await.unwrap();
        let file = stage.operator.client.open(id, baton_client::Access::Read);
        assert_eq!(file.read(0, 1 << 20).await, Ok(vec![7; 64 << 10].into()));
        tar.client.unlink(inner, &name("texture")).await.unwrap();
    });
}

#[test]
fn calls_behind_the_queue_fail_while_the_log_is_refused_and_the_queue_is_kept() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let refusing = stage.cluster.make_store_refuse(Refusing::Writes);
        tar.create(dir, &name("inner"), Kind::Directory).await.unwrap();
        let synced = within(secs(4), tar.client.sync_all()).await;
        assert!(matches!(synced, Some(Err(Error::Store(_)))), "the sync gave {synced:?}");
        // The first is held back, so the second finds no room in the queue.
        let (done, late) = (name("done"), name("late"));
        let calls = futures::future::join(
            tar.create(stage.shot, &done, Kind::File),
            tar.create(dir, &late, Kind::Directory),
        );
        let results = within(secs(4), calls).await.expect("the calls are still waiting");
        assert!(matches!(results, (Err(Error::Store(_)), Err(Error::Store(_)))), "{results:?}");
        refusing.heal();
        sleep(READ_LEASE).await;
        tar.client.sync_all().await.unwrap();
        assert_eq!(stage.operator.list(dir).await.unwrap().len(), 1);
    });
}

#[test]
fn a_reader_of_a_new_tree_does_not_keep_its_removal_from_being_buffered() {
    tell(async |stage| {
        let (tar, top) = unpacker(&stage).await;
        let names: Vec<_> = (0..100).map(|number| name(&format!("dir{number}"))).collect();
        let mut dirs = Vec::new();
        for name in &names {
            dirs.push(tar.create(top, name, Kind::Directory).await.unwrap().id);
        }
        for dir in dirs.into_iter().chain([top]) {
            stage.operator.list(dir).await.unwrap();
        }
        let before = tar.client.stats().buffered_changes;
        for (name, entry) in tar.list(top).await.unwrap() {
            tar.client.getattr(entry.id).await.and(tar.list(entry.id).await).unwrap();
            tar.rmdir(top, &name).await.unwrap();
        }
        let buffered = tar.client.stats().buffered_changes - before;
        assert!(buffered > 70, "only {buffered} removals were buffered");
    });
}

#[test]
fn a_directory_does_not_move_before_its_buffered_mkdir_is_made() {
    needs(Defence::UnmadeDirectoriesDoNotMove, "mkdir was lost", async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
        let outer = tar.create(dir, &name("outer"), Kind::Directory).await.unwrap().id;
        let inner = tar.create(outer, &name("inner"), Kind::Directory).await.unwrap().id;
        let mut moving = Box::pin(stage.operator.client.move_dir(inner, B));
        let moved = within(ms(300), &mut moving).await;
        gate.open();
        if moved.is_none() {
            moving.await.unwrap();
        }
        tar.client.sync_all().await.expect("the mkdir was lost");
        assert_eq!(stage.operator.list(outer).await.unwrap()[0].1.id, inner);
    });
}
