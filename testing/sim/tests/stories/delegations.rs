//! Buffered creates. Calls that a story loses on purpose go straight to the library, past the history.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use baton_client::{Access, Client, Error, File, RenameMode};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::StoreOp;
use baton_protocol::{AttrChange, Entry, Id, Kind, Name, NewInode, Op, Timestamp};
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Gate, Room, Rule, Traffic, ms, now, secs, sleep, within};

use crate::stage::*;

fn is_async_create(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(request) if matches!(request.op, Op::Register(_)))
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
        let long_ago = Timestamp(7);
        let touch = AttrChange { atime: Some(long_ago), ..AttrChange::default() };
        tar.client.setattr(dir, touch).await.unwrap();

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
        assert_ne!(tar.client.getattr(dir).await.unwrap().value.atime, long_ago);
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
fn no_delegation_is_given_in_a_directory_whose_names_another_client_caches() {
    tell(async |stage| {
        let (founder, other) = (stage.cluster.client(), stage.bystander().await);
        let unused = founder.create(stage.shot, &name("unused"), Kind::Directory).await.unwrap().id;
        founder.client.shutdown().await.unwrap();
        sleep(2 * READ_LEASE).await;

        let (tar, _) = unpacker(&stage).await;
        let births = Tally::of(sent_by(&tar, None, is_async_create));
        other.lookup(stage.shot, &name("file")).await.unwrap();
        for dir in [stage.shot, unused] {
            assert_eq!(births.get(), 0);
            for number in 0..5 {
                let name = name(&format!("file{number}"));
                tar.lookup(dir, &name).await.unwrap();
                tar.create(dir, &name, Kind::File).await.unwrap();
            }
        }
        tar.sync_all().await.unwrap();
        assert!(births.get() > 0, "but it is where nobody does");
    });
}

#[test]
fn a_create_that_has_heard_its_own_refusal_does_not_succeed() {
    // The directory's hold is all that one client may have.
    let limits = baton_shard::Limits { holds: 4, ..Default::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        // With so small a cache, a create soon has to ask for the attributes of what it has made.
        let tar = stage.cluster.client_with(0, |options| {
            (options.buffer_names, options.cached_facts) = (true, 8);
        });
        let dir = tar.create(stage.shot, &name("unpacked"), Kind::Directory).await.unwrap().id;
        let (mut buffered, mut open) = (0, Vec::new());
        let (last, outcome) = loop {
            let (name, began) = (name(&format!("file{buffered}")), now());
            let outcome = tar.client.create_open(dir, &name, NewInode::default()).await;
            if now() > began {
                break (name, outcome);
            }
            open.push(outcome);
            buffered += 1;
        };
        assert!(buffered > 0 && tar.client.stats().lost_writes > buffered, "it was not refused");
        // It is then made the plain way, which may find the room that the directory's hold had.
        let found = stage.operator.client.lookup(dir, &last).await.unwrap().value;
        assert_eq!(outcome.ok().map(|(made, _)| made.entry.value), found);
        drop(tar.client.unlink(dir, &last).await);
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

/// Paths lead through a directory whose changes are kept, so its mode cannot be among them.
#[test]
fn a_directorys_mode_is_never_buffered() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let cut = stage.cluster.isolate_client(&tar);
        let chmod = AttrChange { mode: Some(0o700), ..AttrChange::default() };
        let mut chmod = Box::pin(tar.client.setattr(dir, chmod));
        assert!(within(ms(500), &mut chmod).await.is_none());
        cut.heal();
        chmod.await.unwrap();
    });
}

fn private() -> AttrChange {
    AttrChange { mode: Some(0o600), mtime: Some(Timestamp(7)), ..AttrChange::default() }
}

/// Whether the change that `private` makes outlives the client that made it.
async fn outlives(stage: &Stage, tar: &Actor, id: Id) -> bool {
    stage.cluster.kill_client(tar);
    let left = stage.cluster.client().client.getattr(id).await.unwrap().value;
    (left.mode, left.mtime) == (0o600, Timestamp(7))
}

async fn create_empty(client: &Client, dir: Id, text: &str) -> File {
    client.create_open(dir, &name(text), NewInode::default()).await.unwrap().1
}

/// Its files were made past the history, so they must not be there for the audit.
async fn clear(stage: &Stage, dirs: &[Id]) {
    let client = stage.cluster.client().client;
    for dir in dirs {
        for (name, _) in client.readdir(*dir, Default::default()).await.unwrap().names {
            client.unlink(*dir, &name).await.unwrap();
        }
    }
}

#[test]
fn a_sync_of_a_directory_by_any_client_stores_the_attributes_of_its_files() {
    for (is_closed, is_by_another) in [(false, false), (true, false), (false, true), (true, true)] {
        tell(async move |stage| {
            let ((tar, dir), other) = (unpacker(&stage).await, stage.cluster.client());
            let file = create_empty(&tar.client, dir, "key").await;
            let id = file.id();
            file.setattr(private()).await.unwrap();
            assert!(tar.client.is_dirty(id));
            let _open = (!is_closed).then_some(file);
            if is_by_another { &other } else { &tar }.client.sync_file(dir).await.unwrap();
            assert!(outlives(&stage, &tar, id).await);
            clear(&stage, &[dir]).await;
        });
    }
}

#[test]
fn a_sync_of_a_directory_stores_the_times_of_its_subdirectories() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        tar.utimens(dir, Timestamp(7)).await.unwrap();
        tar.client.sync_file(stage.shot).await.unwrap();
        stage.cluster.kill_client(&tar);
        assert_eq!(stage.operator.stat(dir).await.unwrap().mtime, Timestamp(7));
    });
}

#[test]
fn a_sync_of_a_directory_stores_the_attributes_of_a_file_that_another_client_has_moved_there() {
    tell(async |stage| {
        let ((tar, dir), other) = (unpacker(&stage).await, stage.cluster.client());
        let to = other.create(stage.shot, &name("to"), Kind::Directory).await.unwrap().id;
        let (file, key) = (create_empty(&tar.client, dir, "key").await, name("key"));
        file.setattr(private()).await.unwrap();
        other.client.rename(dir, &key, to, &key, RenameMode::Replace).await.unwrap();
        tar.client.sync_file(to).await.unwrap();
        assert!(outlives(&stage, &tar, file.id()).await);
        clear(&stage, &[to]).await;
    });
}

#[test]
fn attributes_are_not_buffered_once_their_file_has_been_closed_linked_renamed_or_seen() {
    for event in ["dropped", "closed", "linked", "renamed", "seen"] {
        tell(async move |stage| {
            let (tar, dir) = unpacker(&stage).await;
            let (client, key, to) = (&tar.client, name("key"), name("to"));
            let file = create(client, dir, "key").await.unwrap();
            let (id, entry) = (file.id(), client.lookup(dir, &key).await.unwrap().value.unwrap());
            let file = (event != "dropped").then_some(file);
            match event {
                // A mount hears of the `close` before it drops the file.
                "closed" => file.as_ref().unwrap().check().unwrap(),
                "linked" => drop(client.link(dir, &to, entry).await.unwrap()),
                "renamed" => client.rename(dir, &key, dir, &to, RenameMode::Replace).await.unwrap(),
                "seen" => {
                    sleep(ms(100)).await;
                    stage.operator.client.getattr(id).await.unwrap();
                }
                _ => {}
            }
            client.setattr(id, private()).await.unwrap();
            assert!(outlives(&stage, &tar, id).await, "{event}");
            clear(&stage, &[dir]).await;
        });
    }
}

#[test]
fn a_sync_of_a_directory_fails_while_one_of_its_files_lacks_lost_attributes() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let file = create_empty(&tar.client, dir, "key").await;
        file.sync().await.unwrap();
        let cut = stage.cluster.isolate_client(&tar);
        file.setattr(private()).await.unwrap();
        cut.lasting(2 * WRITE_LEASE).await;
        assert_eq!(tar.client.sync_file(dir).await, Err(Error::Lost));
        assert_eq!(tar.client.sync_file(stage.shot).await, Ok(()));
        tar.client.setattr(file.id(), private()).await.unwrap();
        assert_eq!(tar.client.sync_file(dir).await, Ok(()));
        clear(&stage, &[dir]).await;
    });
}

/// A directory of twenty files that `reader` caches, of which the returned client has removed eight.
async fn half_removed(stage: &Stage, reader: &Actor) -> (Actor, Id, Vec<(Name, Entry)>) {
    let (rm, dir) = unpacker(stage).await;
    for number in 0..20 {
        rm.create(dir, &name(&format!("file{number}")), Kind::File).await.unwrap();
    }
    sleep(READ_LEASE).await;
    reader.list(dir).await.unwrap();
    let mut files = rm.list(dir).await.unwrap();
    for (name, _) in files.drain(..8) {
        rm.unlink(dir, &name).await.unwrap();
    }
    sleep(ms(50)).await;
    (rm, dir, files)
}

#[test]
fn removing_waits_for_nobody_and_others_see_it_at_once_by_name_and_by_inode() {
    for by_name in [true, false] {
        tell(async move |stage| {
            let (other, gate) = (stage.cluster.client(), Gate::default());
            let (rm, dir, mut files) = half_removed(&stage, &other).await;
            let is_unlink = |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Unlink { .. }));
            let (_slow, began) = (Rule::hold(&gate, sent_by(&rm, None, is_unlink)), now());
            for (name, _) in &files {
                rm.unlink(dir, name).await.unwrap();
            }
            assert!(now() - began < ms(1) / 1000);
            let (last, entry) = files.pop().unwrap();
            let looking = async {
                match by_name {
                    true => assert_eq!(other.lookup(dir, &last).await, Ok(None)),
                    false => assert_eq!(other.stat(entry.id).await.unwrap().nlink, 0),
                }
            };
            let again = async { rm.create(dir, &files[0].0, Kind::File).await.unwrap() };
            let opening = async {
                sleep(ms(100)).await;
                gate.open();
            };
            futures::join!(looking, again, opening);
            assert_eq!(rm.sync_all().await, Ok(()));
        });
    }
}

#[test]
fn a_buffered_removal_that_is_lost_is_reported_and_the_file_is_back() {
    tell(async |stage| {
        let (rm, dir, mut files) = half_removed(&stage, &stage.cluster.client()).await;
        let ((last, entry), cut) = (files.pop().unwrap(), stage.cluster.isolate_client(&rm));
        rm.client.unlink(dir, &last).await.unwrap();
        cut.lasting(2 * WRITE_LEASE).await;
        assert_eq!(rm.client.sync_file(dir).await, Err(Error::Lost));
        assert_eq!(rm.lookup(dir, &last).await, Ok(Some(entry)));
        rm.unlink(dir, &last).await.unwrap();
        assert_eq!(rm.client.sync_file(dir).await, Ok(()));
    });
}

#[test]
fn a_client_that_dies_after_a_sync_or_a_pause_keeps_nobody_from_its_directory() {
    for event in ["fsync", "syncfs", "pause"] {
        tell(async move |stage| {
            let ((tar, dir), other) = (unpacker(&stage).await, stage.cluster.client());
            let file = tar.create_open(dir, &name("file")).await.unwrap();
            match event {
                "fsync" => file.sync().await.unwrap(),
                "syncfs" => tar.sync_all().await.unwrap(),
                _ => sleep(READ_LEASE / 4).await,
            }
            sleep(ms(10)).await;
            stage.cluster.kill_client(&tar);
            let made = within(ONE_LEASE, other.create(dir, &name("next"), Kind::File)).await;
            assert!(made.is_some_and(|it| it.is_ok()), "{event}");
        });
    }
}

/// As `rsync` makes a file, up to its rename.
async fn draft(client: &Client, dir: Id) {
    draft_of(4, client, dir).await;
}

async fn draft_of(bytes: usize, client: &Client, dir: Id) {
    fill_and_close(create_empty(client, dir, "draft").await, bytes, client).await;
}

async fn fill_and_close(file: File, bytes: usize, client: &Client) {
    file.write(0, vec![7; bytes].into()).await.unwrap();
    let id = file.id();
    drop(file);
    client.setattr(id, AttrChange { mode: None, ..private() }).await.unwrap();
    client.setattr(id, AttrChange { mtime: None, ..private() }).await.unwrap();
}

#[test]
fn a_buffered_rename_publishes_a_whole_file_or_none() {
    for is_lost in [false, true] {
        tell(async move |stage| {
            let ((tar, dir), other) = (unpacker(&stage).await, &stage.operator.client);
            let (from, mode) = (name("draft"), RenameMode::Replace);
            draft(&tar.client, dir).await;
            tar.client.rename(dir, &from, dir, &name("first"), mode).await.unwrap();
            let is_flush =
                |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Flush(_)));
            let gate = Gate::default();
            let _slow = Rule::hold(&gate, sent_by(&tar, None, is_flush));
            draft(&tar.client, dir).await;
            tar.client.rename(dir, &from, dir, &name("second"), mode).await.unwrap();
            sleep(ms(100)).await;
            if is_lost {
                stage.cluster.isolate_client(&tar).lasting(2 * WRITE_LEASE).await;
            }
            gate.open();
            let found = other.lookup(dir, &name("second")).await.unwrap().value;
            assert_eq!(tar.client.sync_file(dir).await.is_err(), is_lost);
            assert_eq!(tar.client.lookup(dir, &name("second")).await.unwrap().value, found);
            match found {
                Some(it) => assert!(
                    !is_lost
                        && other.getattr(it.id).await.unwrap().value.size == 4
                        && outlives(&stage, &tar, it.id).await
                ),
                None => assert!(is_lost),
            }
            clear(&stage, &[dir]).await;
        });
    }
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
    for kind in ["mkdirs", "renames", "removals"] {
        assert!(campaign.counts.contains_key(&*format!("calls: buffered {kind}")), "no {kind}");
    }
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --trees --trace {seed}"
        );
    }
}

#[test]
fn a_store_that_says_no_gives_no_file_its_new_name_without_its_bytes() {
    for (has_reserve, dies) in [(true, true), (false, true), (false, false)] {
        tell(async move |stage| {
            let ((tar, dir), other) = (unpacker(&stage).await, &stage.operator.client);
            let (from, to, mode) = (name("draft"), name("second"), RenameMode::Replace);
            draft(&tar.client, dir).await;
            tar.client.rename(dir, &from, dir, &name("first"), mode).await.unwrap();
            draft(&tar.client, dir).await;
            let cut = stage.cluster.isolate_client(&tar);
            tar.client.rename(dir, &from, dir, &to, mode).await.unwrap();
            let full =
                stage.cluster.fill_store(if has_reserve { Room::OnlyToDelete } else { Room::None });
            cut.lasting(secs(5)).await;
            sleep(secs(3)).await;
            let looked = within(ONE_LEASE, other.lookup(dir, &to)).await.expect("it waits");
            assert_eq!(looked.map(|it| it.value.is_some()).ok(), has_reserve.then_some(true));
            if dies {
                stage.cluster.kill_client(&tar);
            }
            full.heal();
            sleep(2 * WRITE_LEASE).await;
            match other.lookup(dir, &to).await.unwrap().value {
                Some(it) => assert_eq!(other.getattr(it.id).await.unwrap().value.size, 4),
                None => assert!(dies && !has_reserve),
            }
            assert!(dies || tar.client.sync_all().await.is_ok());
            clear(&stage, &[dir]).await;
        });
    }
}

#[test]
fn a_buffered_rename_whose_flush_is_refused_is_withdrawn_and_reported() {
    tell(async |stage| {
        let ((tar, dir), other) = (unpacker(&stage).await, &stage.operator.client);
        let (from, to, mode) = (name("draft"), name("second"), RenameMode::Replace);
        draft(&tar.client, dir).await;
        tar.client.rename(dir, &from, dir, &name("first"), mode).await.unwrap();
        let caught = Rc::new(RefCell::new(None));
        let catch = caught.clone();
        let catching = Rule::lose(move |traffic| {
            let Traffic::Up { message: ToShard::Request(it), .. } = traffic else { return false };
            matches!(it.op, Op::Flush(_)) && catch.replace(Some(it.clone())).is_none()
        });
        draft(&tar.client, dir).await;
        tar.client.rename(dir, &from, dir, &to, mode).await.unwrap();
        sleep(ms(10)).await;
        drop(catching);
        let mut spoilt = caught.take().unwrap();
        let Op::Flush(flush) = &mut spoilt.op else { unreachable!() };
        flush.size_at_least = u64::MAX;
        stage.cluster.inject(tar.number, &ToShard::Request(spoilt));
        let found = within(ms(500), other.lookup(dir, &to)).await.expect("it waits");
        assert_eq!(found.unwrap().value, None);
        assert!(tar.client.sync_file(dir).await.is_err());
        assert_eq!(tar.client.lookup(dir, &to).await.unwrap().value, None);
        clear(&stage, &[dir]).await;
    });
}

/// It needs a block.
const LARGE: usize = 100 << 10;

/// Copies a small file as `rsync` does, and then a large one, which waits for nobody.
async fn copy_a_large_file(tar: &Actor, dir: Id) {
    let (from, mode) = (name("draft"), RenameMode::Replace);
    draft(&tar.client, dir).await;
    tar.client.rename(dir, &from, dir, &name("small"), mode).await.unwrap();
    let began = now();
    draft_of(LARGE, &tar.client, dir).await;
    tar.client.rename(dir, &from, dir, &name("large"), mode).await.unwrap();
    assert_eq!(now(), began);
}

async fn assert_that_the_large_file_is_whole(stage: &Stage, tar: &Actor, dir: Id) {
    let (other, large) = (&stage.operator.client, name("large"));
    let found = within(ms(500), other.lookup(dir, &large)).await.expect("it waits");
    let id = found.unwrap().value.unwrap().id;
    assert!(outlives(stage, tar, id).await);
    assert!(other.open(id, Access::Read).read(0, 2 * LARGE).await.unwrap() == vec![7; LARGE]);
    clear(stage, &[dir]).await;
}

#[test]
fn nobody_waits_for_the_upload_of_a_file_whose_rename_is_buffered() {
    tell(async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let machine = tar.machine();
        let _slow =
            Rule::hold(&gate, move |it| matches!(it, Traffic::Store { by, .. } if by == machine));
        copy_a_large_file(&tar, dir).await;
        gate.reached().await;
        assert_that_the_large_file_is_whole(&stage, &tar, dir).await;
        gate.open();
    });
}

#[test]
fn a_sync_of_a_file_waits_for_its_buffered_rename() {
    tell(async |stage| {
        let ((tar, dir), gate) = (unpacker(&stage).await, Gate::default());
        let is_rename = |it: &ToShard| {
            matches!(it, ToShard::Request(it)
                if matches!(&it.op, Op::Rename(it) if it.to_name == name("large")))
        };
        let _slow = Rule::hold(&gate, sent_by(&tar, None, is_rename));
        copy_a_large_file(&tar, dir).await;
        let id = tar.client.lookup(dir, &name("large")).await.unwrap().value.unwrap().id;
        let mut syncing = std::pin::pin!(tar.client.sync_file(id));
        assert!(within(ms(200), &mut syncing).await.is_none());
        gate.open();
        syncing.await.unwrap();
        assert_that_the_large_file_is_whole(&stage, &tar, dir).await;
    });
}

#[test]
fn a_full_store_loses_no_buffered_rename_and_fails_the_next() {
    tell(async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let second = create_empty(&tar.client, dir, "second").await;
        copy_a_large_file(&tar, dir).await;
        let full = stage.cluster.fill_store(Room::OnlyToDelete);
        sleep(ms(100)).await;
        fill_and_close(second, LARGE, &tar.client).await;
        let (from, to) = (name("second"), name("next"));
        let renamed = tar.client.rename(dir, &from, dir, &to, RenameMode::Replace).await;
        assert_eq!(renamed, Err(Error::StoreFull));
        tar.client.unlink(dir, &from).await.unwrap();
        assert_eq!(tar.client.sync_file(dir).await, Ok(()));
        assert_that_the_large_file_is_whole(&stage, &tar, dir).await;
        full.heal();
    });
}

/// A client that has made so many directories in the returned one that it buffers the next.
async fn publisher(stage: &Stage) -> (Actor, Id) {
    let (actor, dir) = unpacker(stage).await;
    for number in 0..10 {
        actor.create(dir, &name(&format!("earlier{number}")), Kind::Directory).await.unwrap();
    }
    sleep(ms(50)).await;
    (actor, dir)
}

/// Makes `prop/v1/layer`, and waits for nobody. Returns the two directories.
async fn publish(actor: &Actor, top: Id) -> [Id; 2] {
    let began = now();
    let prop = actor.create(top, &name("prop"), Kind::Directory).await.unwrap().id;
    let version = actor.create(prop, &name("v1"), Kind::Directory).await.unwrap().id;
    actor.create_open(version, &name("layer")).await.unwrap().write(0..4).await.unwrap();
    assert!(now() - began < ms(1) / 1000);
    [prop, version]
}

#[test]
fn a_tree_of_buffered_directories_is_seen_at_once_even_if_it_moves_meanwhile() {
    for moves in [false, true] {
        tell(async move |stage| {
            let ((tar, top), other) = (publisher(&stage).await, stage.cluster.client());
            let gate = Gate::default();
            let _slow = Rule::hold(&gate, sent_by(&tar, None, is_async_create));
            let [prop, version] = publish(&tar, top).await;
            if moves {
                stage.move_to(B).await;
            }
            let looking = async {
                assert_eq!(other.lookup(top, &name("prop")).await.unwrap().unwrap().id, prop);
                assert_eq!(other.stat(prop).await.unwrap().nlink, 3);
                let layer = other.lookup(version, &name("layer")).await.unwrap().unwrap();
                assert_eq!(other.stat(layer.id).await.unwrap().size, 4);
            };
            let opening = async {
                sleep(ms(100)).await;
                gate.open();
            };
            futures::join!(looking, opening);
            let rival = other.create(version, &name("rival"), Kind::Directory).await.unwrap();
            assert_eq!(tar.lookup(version, &name("rival")).await, Ok(Some(rival)));
        });
    }
}

#[test]
fn a_sync_of_a_file_stores_the_buffered_directories_above_it() {
    tell(async |stage| {
        let (tar, top) = publisher(&stage).await;
        let [_, version] = publish(&tar, top).await;
        tar.create_open(version, &name("synced")).await.unwrap().sync().await.unwrap();
        stage.cluster.kill_client(&tar);
        stage.cluster.kill_server(stage.server_of(A)).lasting(2 * WRITE_LEASE).await;
        assert!(stage.operator.lookup(version, &name("synced")).await.unwrap().is_some());
    });
}

#[test]
fn a_lost_mkdir_is_reported_and_no_other_directory_gets_its_id() {
    tell(async |stage| {
        let ((tar, top), other) = (publisher(&stage).await, stage.cluster.client());
        stage.cluster.history.borrow_mut().names_at_risk = true;
        let cut = stage.cluster.isolate_client(&tar);
        let [prop, version] = publish(&tar, top).await;
        let rival = other.create(top, &name("prop"), Kind::Directory).await.unwrap();
        assert_ne!(rival.id, prop);
        cut.heal();
        assert_eq!(tar.sync_all().await, Err(Error::Lost));
        assert_eq!(tar.lookup(top, &name("prop")).await, Ok(Some(rival)));
        assert!(
            !tar.client.lookup(version, &name("layer")).await.is_ok_and(|it| it.value.is_some())
        );
        assert!(tar.client.create(version, &name("late"), NewInode::default()).await.is_err());
    });
}

#[test]
fn calls_in_buffered_directories_fail_while_the_store_says_no_and_nothing_is_lost() {
    tell(async |stage| {
        let (tar, top) = publisher(&stage).await;
        let full = stage.cluster.fill_store(Room::None);
        let [prop, version] = publish(&tar, top).await;
        let layer = tar.lookup(version, &name("layer")).await.unwrap().unwrap();
        for id in [layer.id, version, prop, top] {
            let synced = within(2 * ONE_LEASE, tar.client.sync_file(id)).await;
            assert_eq!(synced, Some(Err(Error::StoreFull)));
        }
        full.heal();
        sleep(2 * READ_LEASE).await;
        assert_eq!(tar.sync_all().await, Ok(()));
        assert_eq!(stage.operator.stat(layer.id).await.unwrap().size, 4);
    });
}

#[test]
fn an_rmdir_that_passes_the_buffered_unlinks_ahead_of_it_still_succeeds() {
    tell(async |stage| {
        let (rm, dir, files) = half_removed(&stage, &stage.cluster.client()).await;
        let is_buffered = |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Unlink { .. }) && it.op.token().is_some());
        let late = Rule::lose(sent_by(&rm, None, is_buffered));
        for (name, _) in &files {
            rm.unlink(dir, name).await.unwrap();
        }
        drop(late);
        let is_refusal = |it: &ToClient| matches!(it, ToClient::Reply(it) if it.outcome.is_err());
        let refusals = Tally::of(sent_to(&rm, None, is_refusal));
        assert_eq!(rm.rmdir(stage.shot, &name("unpacked")).await, Ok(()));
        assert_eq!((refusals.get() > 0, rm.sync_all().await), (true, Ok(())));
    });
}

fn with_witnesses() -> Settings {
    Settings { witnesses: true, ..Settings::default() }
}

#[test]
fn a_long_copy_shares_its_appends_and_its_messages_to_witnesses() {
    tell_with(with_witnesses(), async |stage| {
        let (tar, dir) = unpacker(&stage).await;
        let unpack = async |numbers: Range<u32>| {
            for number in numbers {
                let file = create_empty(&tar.client, dir, &format!("file{number}")).await;
                file.write(0, vec![7; 4].into()).await.unwrap();
                sleep(ms(1)).await;
            }
        };
        unpack(0..100).await;
        let to_witnesses = Tally::of(|it| matches!(it, Traffic::ToWitness { .. }));
        let appends = Tally::of(
            |it| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if key.starts_with("log/1/")),
        );
        unpack(100..300).await;
        let counts = (appends.get(), to_witnesses.get());
        assert!(counts.0 <= 15 && counts.1 <= 250, "{counts:?}");
        clear(&stage, &[dir]).await;
    });
}

#[test]
fn a_flush_that_could_wait_is_hurried_by_whoever_comes_to_need_it() {
    for event in ["sync", "rename", "write", "another's stat"] {
        tell_with(with_witnesses(), async move |stage| {
            let ((tar, dir), other) = (unpacker(&stage).await, stage.bystander().await);
            let file = tar.create_open(dir, &name("new")).await.unwrap();
            file.write(0..1).await.unwrap();
            sleep(ms(100)).await;
            let id = file.id;
            drop(file);
            let took = timed(async {
                match event {
                    "sync" => tar.sync_all().await,
                    "rename" => {
                        tar.rename((dir, name("new")), (dir, name("old")), RenameMode::Replace)
                            .await
                    }
                    "write" => tar.open(id, Access::Write).write(0..1).await.map(drop),
                    _ => other.stat(id).await.map(drop),
                }
                .unwrap()
            });
            let took = took.await;
            assert!(took < ms(15), "{event} took {took:?}");
        });
    }
}
