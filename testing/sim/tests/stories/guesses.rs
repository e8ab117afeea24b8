//! Directories that are fetched before they are wanted, and packs.

use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Id, Kind, NewInode, Op};
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Traffic, ms, sleep};

use crate::stage::*;

pub const PACKAGES: usize = 20;
const MODULES: usize = 12;

pub fn small_files() -> Settings {
    Settings { cell: 400, inline_bytes: 16 << 10, ..Settings::default() }
}

/// Returns `lib`, which has an empty directory `site` and the packages.
pub async fn install(stage: &Stage) -> Id {
    let client = stage.cluster.client();
    let mkdir =
        async |dir, text: &str| client.create(dir, &name(text), Kind::Directory).await.unwrap().id;
    let lib = mkdir(stage.shot, "lib").await;
    mkdir(lib, "site").await;
    for package in 0..PACKAGES {
        let dir = mkdir(lib, &package.to_string()).await;
        for module in 0..MODULES {
            client
                .create_open(dir, &name(&module.to_string()))
                .await
                .unwrap()
                .write(0..4)
                .await
                .unwrap();
        }
    }
    client.client.shutdown().await.unwrap();
    sleep(READ_LEASE).await;
    lib
}

pub async fn find(actor: &Actor, dir: Id, text: impl ToString) -> Id {
    actor.lookup(dir, &name(&text.to_string())).await.unwrap().unwrap().id
}

pub async fn import(actor: &Actor, lib: Id, package: usize, module: usize) {
    let file = find(actor, find(actor, lib, package).await, module).await;
    actor.open(file, Access::Read).read(0..4).await.unwrap();
}

/// Each uses every other package.
pub async fn wave(stage: &Stage, lib: Id, clients: usize) -> Vec<Actor> {
    let actors = Vec::from_iter((0..clients).map(|_| stage.cluster.client()));
    for (number, actor) in actors.iter().enumerate() {
        for package in (number % 2..PACKAGES).step_by(2) {
            import(actor, lib, package, number % MODULES).await;
        }
    }
    actors
}

#[test]
fn a_cold_client_behind_a_crowd_asks_the_shard_next_to_nothing_also_after_a_move() {
    tell_with(small_files(), async |stage| {
        let lib = install(&stage).await;
        for shard in [A, B] {
            stage.move_to(shard).await;
            let _crowd = wave(&stage, lib, 50).await;
            let requests = Tally::of(
                move |it| matches!(it, Traffic::Up { shard: to, message: ToShard::Request(_), .. } if to == shard),
            );
            wave(&stage, lib, 20).await;
            assert!(requests.get() <= 2 * 20, "{} requests", requests.get());
        }
    });
}

#[test]
fn behind_a_crowd_the_second_package_brings_the_listings_of_the_others() {
    tell_with(small_files(), async |stage| {
        let lib = install(&stage).await;
        let (_crowd, reader) = (wave(&stage, lib, 50).await, stage.cluster.client());
        let (mut listed, module) = (Vec::new(), name("0"));
        for used in 0..2 {
            import(&reader, lib, used, 0).await;
            sleep(ms(100)).await;
            let packages =
                futures::future::join_all((0..PACKAGES).map(|it| find(&reader, lib, it))).await;
            listed.push(
                packages
                    .into_iter()
                    .filter_map(|it| reader.client.cached_name(it, &module))
                    .count(),
            );
        }
        assert_eq!(listed, [1, PACKAGES]);
    });
}

#[test]
fn no_writer_waits_for_a_guess_of_an_empty_directory_or_for_an_old_guess() {
    tell_with(small_files(), async |stage| {
        let (lib, reader, writer) =
            (install(&stage).await, stage.bystander().await, stage.cluster.client());
        import(&reader, lib, 0, 0).await;
        import(&reader, lib, 1, 0).await;
        sleep(ms(500)).await;
        let revoked = Tally::of(sent_to(&reader, None, |it| matches!(it, ToClient::Revoke { .. })));
        let is_revoked = async |dir| {
            let before = revoked.get();
            writer.create(find(&writer, lib, dir).await, &name("new"), Kind::File).await.unwrap();
            revoked.get() > before
        };
        assert_eq!([is_revoked("site").await, is_revoked("2").await], [false, true]);
        sleep(3 * READ_LEASE).await;
        assert_eq!([is_revoked("3").await, is_revoked("0").await], [false, true]);
    });
}

#[test]
fn a_program_that_reads_in_package_after_package_soon_waits_once_for_each_and_keeps_its_guesses() {
    let settings = Settings { block_cache_bytes: 64 << 20, cell: 4000, ..small_files() };
    tell_with(settings, async |stage| {
        let (lib, reader) = (install(&stage).await, stage.cluster.client());
        for package in 0..PACKAGES / 2 {
            import(&reader, lib, package, 0).await;
        }
        sleep(3 * READ_LEASE).await;
        import(&reader, lib, 0, 0).await;
        let requests = Tally::of(sent_by(&reader, None, |it| matches!(it, ToShard::Request(_))));
        for module in 0..MODULES {
            import(&reader, lib, PACKAGES - 1, module).await;
        }
        assert_eq!(requests.get(), 1);
    });
}

#[test]
fn a_symlink_to_a_version_that_others_have_wanted_is_followed_in_one_request() {
    tell_with(small_files(), async |stage| {
        let (lib, publisher) = (install(&stage).await, stage.cluster.client());
        let readers = Vec::from_iter((0..8).map(|_| stage.cluster.client()));
        for reader in &readers {
            find(reader, lib, "site").await;
        }
        let version = publisher.create(lib, &name("v2"), Kind::Directory).await.unwrap().id;
        publisher.create(version, &name("model"), Kind::File).await.unwrap();
        let link = NewInode { kind: Kind::Symlink, target: "v2".into(), ..NewInode::default() };
        publisher.client.create(lib, &name("latest"), link).await.unwrap();
        sleep(READ_LEASE).await;

        let mut counts = Vec::new();
        for reader in &readers {
            let requests = Tally::of(sent_by(
                reader,
                None,
                |it| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Lookup { .. })),
            ));
            assert!(reader.client.lookup(lib, &name("latest")).await.unwrap().value.is_some());
            find(reader, find(reader, lib, "v2").await, "model").await;
            counts.push(requests.get());
        }
        assert!(counts[0] > 1 && counts[7] == 1, "{counts:?}");

        publisher.client.unlink(lib, &name("latest")).await.unwrap();
        publisher.create(version, &name("rig"), Kind::File).await.unwrap();
        find(&readers[7], version, "rig").await;
    });
}

#[cfg(debug_assertions)]
mod defences {
    use baton_protocol::sabotage::Defence;

    use super::*;
    use crate::defences::needs_with;

    async fn overwrite(stage: &Stage, lib: Id, package: usize) {
        let writer = stage.cluster.client();
        let file =
            writer.open(find(&writer, find(&writer, lib, package).await, 0).await, Access::Write);
        file.write(0..4).await.unwrap();
        writer.client.shutdown().await.unwrap();
    }

    #[test]
    fn a_publish_reaches_a_client_that_has_yet_to_fetch_its_pack() {
        needs_with(small_files(), Defence::RevocationsReachPacks, "stale read", async |stage| {
            let lib = install(&stage).await;
            let (_crowd, reader) = (wave(&stage, lib, 50).await, stage.cluster.client());
            import(&reader, lib, 0, 0).await;
            overwrite(&stage, lib, 1).await;
            import(&reader, lib, 1, 0).await;
        });
    }
}
