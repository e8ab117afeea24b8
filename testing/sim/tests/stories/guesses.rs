//! Directories that are fetched before they are wanted, and packs.

use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Id, Kind};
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
