//! `baton volume`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_client::{Client, Error, Options, RealHost, Volumes};
use baton_net::{AdminClient, Dialer};
use baton_protocol::snapshot::Schedule;
use baton_protocol::volume::{Quota, QuotaChange, VOLUMES_MAX, Volume, VolumeReport};
use baton_protocol::{Error as Refusal, Id, Level, Name};
use serde_json::json;

use crate::input::{self, Limit};
use crate::object::{Object, Purpose};
use crate::output::{Output, age, bytes, table};
use crate::ownership::Ownership;
use crate::target::Target;
use crate::{events, schedule};

/// The list must come even when a volume's server is down.
const OWNER_PATIENCE: Duration = Duration::from_secs(5);

/// Give a show a directory with its own usage, quota and credentials
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton volume create /moana --quota 500TiB --files 200M")]
#[command(mut_args = |it| it.global(true))]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make an empty volume in the root
    #[command(
        after_help = "Example:\n  baton volume create /moana --quota 500TiB --group artists --mode 2775"
    )]
    Create {
        #[command(flatten)]
        setting: Setting,
        #[command(flatten)]
        ownership: Ownership,
    },
    /// Change a volume's quota, its schedule of snapshots or its events. A quota below its usage removes nothing
    #[command(after_help = "Example:\n  baton volume set /moana --quota 1.5PiB --files none")]
    Set(Setting),
    /// Show what each volume holds, and may hold
    #[command(visible_alias = "ls", after_help = "Example:\n  baton volume list --json")]
    List,
    /// Remove a volume that is empty
    #[command(visible_aliases = ["rm", "delete"], after_help = "Example:\n  baton volume remove /moana")]
    Remove(Named),
}

#[derive(clap::Args)]
struct Named {
    /// Such as /moana, or its path in a mount
    volume: String,
}

#[derive(clap::Args)]
struct Setting {
    /// The most that its files may hold, such as 500TiB, or none
    #[arg(long, value_name = "SIZE", value_parser = input::limit_of_bytes)]
    quota: Option<Limit>,
    /// The most files, links and directories, such as 200M, or none
    #[arg(long, value_name = "COUNT", value_parser = input::limit_of_files)]
    files: Option<Limit>,
    /// Take a snapshot in each period and keep the newest so many, such as hourly=24,daily=14, or none.
    ///
    /// It replaces the whole schedule. A period can also be minutely, weekly, or a time such as 15min.
    #[arg(long, value_name = "PERIOD=COUNT,...", value_parser = schedule::parse)]
    keep: Option<Schedule>,
    /// Record who changes names and finishes files, for `baton events`, and keep that so long, such as 30d.
    ///
    /// With none, it ends and deletes them.
    #[arg(long, value_name = "TIME", value_parser = input::retention)]
    events: Option<Limit>,
    #[command(flatten)]
    named: Named,
}

impl Setting {
    async fn set_schedule(&self, client: &Client, volume: Id) -> Result<()> {
        let Some(keep) = self.keep.clone() else { return Ok(()) };
        client.set_schedule(volume, keep).await.context("cannot set the volume's schedule")
    }

    async fn set_events(&self, client: &Client, volume: Id, name: &Name) -> Result<()> {
        let Some(Limit(seconds)) = self.events else { return Ok(()) };
        let recorded = client
            .events(volume, Some(events::PATIENCE))
            .record(seconds.map(Duration::from_secs))
            .await;
        recorded
            .map_err(|it| events::explain(it, name))
            .context("repeat `baton volume set --events`")
    }

    fn change(&self) -> QuotaChange {
        QuotaChange { bytes: self.quota.map(|it| it.0), files: self.files.map(|it| it.0) }
    }
}

pub async fn run(Args { verb, target, output }: Args) -> Result<()> {
    if let Verb::Set(Setting { quota: None, files: None, keep: None, events: None, .. }) = verb {
        bail!("there is nothing to set; give --quota, --files, --keep or --events");
    }
    let (named, keep) = match &verb {
        Verb::Create { setting: it, .. } | Verb::Set(it) => (&it.named, &it.keep),
        Verb::Remove(named) => (named, &None),
        Verb::List => {
            let dialer = target.connect().await?;
            let client = client_of(&dialer, false)?;
            let outcome = show(&dialer, &client, Id::ROOT, &output).await;
            return outcome.and(client.shutdown().await.map_err(Into::into));
        }
    };
    let (dialer, volume) = Chosen::find(&target, &named.volume, Purpose::ChangeVolume).await?;
    let client = client_of(&dialer, true)?;
    ensure!(keep.is_none() || dialer.status().await?.level >= Level::L15, schedule::NEEDS_LEVEL);
    if let Verb::Create { setting: Setting { events: Some(_), .. }, .. }
    | Verb::Set(Setting { events: Some(_), .. }) = verb
    {
        // Any volume will do for an admin, even one that does not exist.
        events::check_level(&dialer, Id::of_volume(1)).await?;
    }
    let outcome = match &verb {
        Verb::Create { setting, ownership } => {
            create(&dialer, &client, &volume.name, setting, ownership, &output).await
        }
        Verb::Set(setting) => set(&dialer, &client, &volume, setting, &output).await,
        _ => remove(&client, &volume, &output).await,
    };
    outcome.and(client.shutdown().await.map_err(Into::into))
}

/// The volume that a command was given. It need not exist.
pub struct Chosen {
    pub name: Name,
    pub object: Object,
}

impl Chosen {
    pub async fn find(target: &Target, typed: &str, purpose: Purpose) -> Result<(Dialer, Chosen)> {
        let (dialer, object) = Object::find_volume(target, typed, purpose).await?;
        Ok((dialer, Chosen { name: input::volume(&object.shown())?, object }))
    }

    pub fn id(&self) -> Result<Id> {
        let id = self.object.entry.map(|entry| entry.id);
        id.filter(Id::is_volume).with_context(|| unknown(&self.name))
    }
}

pub fn client_of(dialer: &Dialer, changes: bool) -> Result<Client> {
    let may = dialer.rights().admin || !changes;
    ensure!(may, "this takes an admin's credential; name one in --credential");
    let options = Options { name: AdminClient::NAME.into(), ..Options::default() };
    Ok(Client::new(RealHost::keyless(dialer.clone()), options))
}

async fn create(
    dialer: &Dialer,
    client: &Client,
    name: &Name,
    setting: &Setting,
    ownership: &Ownership,
    output: &Output,
) -> Result<()> {
    let volume =
        Volume { name: name.clone(), quota: setting.change().applied_to(Quota::default()) };
    match client.create_volume(volume, ownership.new_directory()).await {
        Ok(entry) => {
            setting.set_schedule(client, entry.id).await?;
            setting.set_events(client, entry.id, name).await?;
            show(dialer, client, entry.id, output).await
        }
        Err(Error::Refused(Refusal::Exists)) => match client.lookup(Id::ROOT, name).await?.value {
            Some(it) if it.id.is_volume() => {
                bail!("the volume /{name} exists already; `baton volume set` changes it")
            }
            _ => {
                bail!("/{name} exists and is no volume; rename it, make the volume, and copy it in")
            }
        },
        Err(Error::Refused(Refusal::TooLarge)) => {
            bail!("there is room for {VOLUMES_MAX} volumes; remove one first")
        }
        Err(Error::Refused(Refusal::Invalid)) if dialer.status().await?.level < Level::L14 => {
            bail!("volumes need level 14; run `baton upgrade` first")
        }
        Err(error) => bail!("cannot create /{name}: {error}"),
    }
}

async fn set(
    dialer: &Dialer,
    client: &Client,
    volume: &Chosen,
    setting: &Setting,
    output: &Output,
) -> Result<()> {
    let id = volume.id()?;
    setting.set_schedule(client, id).await?;
    setting.set_events(client, id, &volume.name).await?;
    client.set_quota(id, setting.change()).await?;
    // The root's owner has the new quota, and tells every shard as it asks them for their usage.
    client.volumes(Id::ROOT).await?;
    show(dialer, client, id, output).await
}

async fn remove(client: &Client, volume: &Chosen, output: &Output) -> Result<()> {
    let (id, name) = (volume.id()?, &volume.name);
    let now = client.lookup(Id::ROOT, name).await?.value;
    ensure!(now.is_some_and(|it| it.id == id), unknown(name));
    client.remove_volume(name).await.map_err(|error| match error {
        Error::Refused(Refusal::NotEmpty) => {
            anyhow!("/{name} is not empty; remove what is in it first")
        }
        error => anyhow!("cannot remove /{name}: {error}"),
    })?;
    output.print(&json!({ "removed": name.to_string() }), || format!("Removed /{name}."));
    Ok(())
}

pub fn unknown(name: &Name) -> String {
    format!("there is no volume /{name}; `baton volume list` shows them")
}

async fn show(dialer: &Dialer, client: &Client, id: Id, output: &Output) -> Result<()> {
    let Volumes { mut volumes, mut is_exact } = client.volumes(id).await?;
    let ask = async |it: &mut VolumeReport| {
        let answer = tokio::time::timeout(OWNER_PATIENCE, client.snapshots(it.id)).await;
        it.snapshots = answer.ok().and_then(|it| Some(it.ok()?.1));
    };
    futures::future::join_all(volumes.iter_mut().map(ask)).await;
    is_exact &= volumes.iter().all(|it| it.snapshots.is_some());
    let (mut listed, mut text) = (json!(volumes), describe(&volumes));
    if let Some(first) = volumes.first()
        && let Ok(Ok(true)) =
            tokio::time::timeout(OWNER_PATIENCE, events::has_level(dialer, first.id)).await
    {
        let ask =
            async |it: &VolumeReport| client.events(it.id, Some(OWNER_PATIENCE)).recording().await;
        let recordings = futures::future::join_all(volumes.iter().map(ask)).await;
        is_exact &= recordings.iter().all(Result::is_ok);
        for (at, recording) in recordings.into_iter().enumerate() {
            let keep = recording.ok().flatten().and_then(|it| it.keep);
            listed[at]["events_kept_s"] = keep.map(|it| it.as_secs()).into();
            text.extend(keep.map(|it| {
                format!("/{} keeps its events for {}.\n", volumes[at].name, in_days(it))
            }));
        }
    }
    output.print(&json!({ "volumes": listed, "exact": is_exact }), || match is_exact {
        false => text + "Some server has not answered, so this may be out of date.",
        true if volumes.is_empty() => {
            "There are no volumes. `baton volume create` makes one.".into()
        }
        true => text,
    });
    Ok(())
}

/// As it was typed, since a month is no whole number of days.
fn in_days(time: Duration) -> String {
    match time.as_secs() % 86_400 {
        0 => format!("{}d", time.as_secs() / 86_400),
        _ => humantime::format_duration(time).to_string(),
    }
}

pub fn describe(volumes: &[VolumeReport]) -> String {
    let limit = |most: Option<u64>, used: u64, show: fn(u64) -> String| match most {
        Some(most) if used >= most => format!("{} (FULL)", show(most)),
        Some(most) => format!("{} ({}%)", show(most), u128::from(used) * 100 / u128::from(most)),
        None => "none".into(),
    };
    let rows = volumes.iter().map(|it| {
        let quota = limit(it.quota.bytes, it.bytes, bytes);
        let most_files = limit(it.quota.files, it.files, |count| count.to_string());
        let snapshots = it.snapshots.as_ref().map_or("?".into(), |it| {
            let newest = it.newest.as_ref().map(|it| format!(", newest {} ago", age(it.taken)));
            format!("{}{}", it.count, newest.unwrap_or_default())
        });
        let keep = it.snapshots.as_ref().map_or("?".into(), |it| {
            schedule::show(&it.schedule) + if it.is_failing { " (FAILING)" } else { "" }
        });
        let (name, files) = (format!("/{}", it.name), it.files.to_string());
        [name, bytes(it.bytes), quota, files, most_files, snapshots, keep]
    });
    table(["VOLUME", "USED", "QUOTA", "FILES", "QUOTA OF FILES", "SNAPSHOTS", "SCHEDULE"], rows)
}
