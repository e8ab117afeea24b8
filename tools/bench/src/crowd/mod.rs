//! One shot at full size: thousands of clients make only its metadata calls, at a fixed rate.
//! It is on one shard, unless `baton stripe` has named its `frames` and `logs`.
//!
//! A task sends the fifteen requests that the library sends for `night --only shot`. Its frames are holes after a few bytes.

mod wire;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_net::{AdminClient, Dialer, clock};
use baton_protocol::message::{Cap, Fact};
use baton_protocol::{
    Entry, Extent, Flush, Id, Kind, Name, NewInode, Op, Outcome, Release, Rename, ShardId, Token,
};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use self::wire::{Posted, WireClient};
use crate::fs::Driver;
use crate::operator::Operator;
use crate::populate::populate;
use crate::record::{Count, Phase, Record, Timing};
use crate::report::Report;
use crate::run::{Run, Settings, Workload};

const RENDERING: Duration = Duration::from_millis(950);
const FRAME_BYTES: u64 = 32 << 10;
/// About what the name of a block takes.
const FRAME_HEADER: &[u8] = &[b'f'; 64];
const LOG: &[u8] = &[b'l'; 1920];
const LAYERS: u32 = 4;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Flags {
    /// Tasks started each second, whether or not the server keeps up
    #[arg(long, value_name = "N", default_value_t = 1000.0, value_parser = crate::args::positive)]
    tasks_per_second: f64,
    /// Start no task in the warm-up, so that the measured time begins as a wave does
    #[arg(long)]
    sudden: bool,
}

pub struct Crowd {
    flags: Flags,
    settings: Settings,
    shot: OnceCell<Shot>,
}

#[derive(Clone, Copy)]
struct Shot {
    shard: ShardId,
    root: Id,
    scene: Id,
    logs: Id,
    frames: Id,
}

impl Shot {
    async fn find(dialer: &Dialer, directory: &str) -> Result<Shot> {
        let mut admin_client = AdminClient::new(dialer);
        let mut id = async |name| {
            anyhow::Ok(admin_client.resolve(&format!("{directory}/shot{name}")).await?.id)
        };
        let (root, scene) = (id("").await?, id("/scene").await?);
        let (logs, frames) = (id("/logs").await?, id("/frames").await?);
        Ok(Shot { shard: admin_client.locate(root).await?.0, root, scene, logs, frames })
    }
}

/// A file that a task has created, and holds.
#[derive(Clone, Copy)]
struct Held {
    entry: Entry,
    token: Token,
}

async fn create(client: &Arc<WireClient>, dir: Id, name: Name) -> Result<Held> {
    let dir = dir.stripe_for(&name);
    let handled = vec![Cap::Name(dir, name.hashed()), Cap::Times(dir)];
    let new = NewInode { kind: Kind::File, mode: 0o644, ..NewInode::default() };
    let posted = client.post(Op::Create { dir, name, new, write: true }, handled);
    let token = posted.token;
    let Outcome::Created { entry, .. } = posted.outcome().await? else { bail!("no file was made") };
    Ok(Held { entry, token })
}

fn flush(
    client: &Arc<WireClient>,
    file: Held,
    data: &'static [u8],
    then: Option<Release>,
) -> Posted {
    let flush = Flush {
        id: file.entry.id,
        token: file.token,
        assumed_size: Some(0),
        extents: vec![Extent::inline(0, Bytes::from_static(data))],
        append: false,
        size_at_least: if data == LOG { 0 } else { FRAME_BYTES },
        mtime: clock::wall(),
        attrs: None,
        then,
        stays_shown: false,
        is_awaited: false,
        can_wait: false,
    };
    client.post(Op::Flush(flush), vec![Cap::Inode(file.entry.id)])
}

fn frame(task: u64, layer: u32, ending: &str) -> Result<Name> {
    Ok(Name::new(format!("frame{task:07}.{layer}.{ending}"))?)
}

impl Crowd {
    pub fn new(flags: Flags, settings: Settings) -> Crowd {
        Crowd { flags, settings, shot: OnceCell::new() }
    }

    fn due(&self, task: u64) -> Duration {
        let first = if self.flags.sudden { self.settings.warm_up } else { Duration::ZERO };
        first + Duration::from_secs_f64(task as f64 / self.flags.tasks_per_second)
    }

    async fn render(
        &self,
        run: &Run,
        client: &Arc<WireClient>,
        shot: Shot,
        task: u64,
    ) -> Result<()> {
        let name = Name::new("logs")?;
        client.read(Op::Lookup { dir: shot.root.stripe_for(&name), name, whole: true }).await?;
        let log = create(client, shot.logs, Name::new(format!("task{task:07}.log"))?).await?;
        client.read(Op::GetAttr { id: shot.scene, whole: true }).await?;
        client.read(Op::GetAttr { id: shot.frames, whole: false }).await?;
        let began = run.now();
        tokio::time::sleep(RENDERING).await;
        let (rendered, dir, mut closes) = (run.now() - began, shot.frames, Vec::new());
        for layer in 1..LAYERS {
            let image = create(client, dir, frame(task, layer, "exr")?).await?;
            closes.push(flush(client, image, FRAME_HEADER, Some(Release::Hold)));
        }
        let (from, to) = (frame(task, 0, "exr.part")?, frame(task, 0, "exr")?);
        let image @ Held { entry, token } = create(client, dir, from.clone()).await?;
        flush(client, image, FRAME_HEADER, None).outcome().await?;
        let release = Op::Release { id: entry.id, token, release: Release::Hold };
        closes.push(client.post(release, Vec::new()));
        let dir = dir.stripe_for(&from);
        let names = [&from, &to].map(|it| Cap::Name(dir, it.hashed()));
        let handled = [&names[..], &[Cap::Inode(entry.id), Cap::Times(dir)]].concat();
        let rename = Op::Rename(Box::new(Rename::plain((dir, from), entry, (dir, to))));
        client.post(rename, handled).outcome().await?;
        closes.push(flush(client, log, LOG, Some(Release::Hold)));
        try_join_all(closes.into_iter().map(Posted::outcome)).await?;

        let (due, now, mut record) = (self.due(task), run.now(), run.record());
        run.waited(&mut record, due, now - due - rendered);
        if now < self.settings.end() {
            record.count(self.settings.phase(now), Count::Done, 1);
        }
        Ok(())
    }

    /// The frame that was renamed must be there, and whole.
    async fn audit(client: &Arc<WireClient>, shot: Shot, task: u64) -> Result<()> {
        let name = frame(task, 0, "exr")?;
        let lookup = Op::Lookup { dir: shot.frames.stripe_for(&name), name, whole: false };
        let facts = client.read(lookup).await?;
        let is_whole =
            |fact: &Fact| matches!(fact, Fact::Inode { inode, .. } if inode.size == FRAME_BYTES);
        ensure!(facts.iter().any(is_whole), "the frame of task {task} is {facts:?}");
        Ok(())
    }

    async fn work(&self, run: &Run, client: &Arc<WireClient>, shot: Shot, number: u32) {
        let tasks = (u64::from(number)..).step_by(self.settings.clients as usize);
        let tasks = Vec::from_iter(tasks.take_while(|it| self.due(*it) < self.settings.end()));
        let render = async |task: &u64| {
            run.sleep_until(self.due(*task)).await;
            run.see_through(self.render(run, client, shot, *task)).await.map(|()| *task)
        };
        let finished = join_all(tasks.iter().map(render)).await;
        // The audit must not weigh on the measured time.
        run.sleep_until(self.settings.end()).await;
        if let Some(last) = finished.into_iter().flatten().last() {
            run.see_through(Crowd::audit(client, shot, last)).await;
            run.record().count(Phase::Measured, Count::Audited, 1);
        }
    }
}

impl Workload for Crowd {
    async fn prepare<D: Driver>(self: &Arc<Self>, driver: &D, operator: &Operator) -> Result<()> {
        driver.library().context("a crowd speaks the wire, so it takes no --mounts")?;
        let dirs = ["shot", "shot/scene", "shot/logs", "shot/frames"].map(String::from);
        let file = |number| (format!("shot/scene/part{number}"), Bytes::from_static(FRAME_HEADER));
        populate(driver, self.settings.clients, dirs.into(), 16, file).await?;
        operator.spread(["shot".into()].into_iter()).await
    }

    async fn play<D: Driver>(self: Arc<Self>, run: Arc<Run>, driver: Arc<D>, number: u32) {
        let find = async {
            let library = driver.library().context("a crowd takes no --mounts")?;
            let find = || Shot::find(&library.dialer, &library.directory);
            Ok((library, *self.shot.get_or_try_init(find).await?))
        };
        let Some((library, shot)) = run.see_through(find).await else { return };
        let client = WireClient::new(library.dialer.twin(), shot.shard);
        if library.dials_early {
            client.dial_early();
        }
        self.work(&run, &client, shot, number).await;
        client.say_goodbye();
        run.record().count(Phase::Measured, Count::Links, client.links_made());
    }

    async fn conduct(&self, _: &Arc<Run>, _: &Operator) {}

    fn report(&self, record: &Record, report: &mut Report) {
        let (done, wait) =
            (record.measured(Count::Done), record.timed(Phase::Measured, Timing::Wait));
        let seconds = self.settings.measured.as_secs_f64();
        report.add("takeovers", record.counted(Phase::Measured, Count::AllTakeovers));
        report.add("links_made", record.total(Count::Links));
        report.add("files_audited", record.total(Count::Audited));
        report.add("tasks", wait.count());
        report.number("finished_per_s", done / seconds);
        report.number("requests_per_s", record.measured(Count::ServerRequests) / seconds);
        for (name, count) in
            [("server", Count::ServerCpuMicros), ("busiest_thread", Count::BusiestThreadMicros)]
        {
            report.number(&format!("{name}_ms_per_task"), record.measured(count) / 1e3 / done);
        }
        report.number("task_wait_p50_ms", wait.ms(0.5));
        report.number("task_wait_max_ms", wait.max_ms());
        report.number("task_wait_p99_ms", wait.ms(0.99));
    }
}
