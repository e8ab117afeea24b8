//! `baton events`.

mod cursor_file;
mod printer;
mod subject;

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use baton_client::events::{EventError, Reader, Report, Start, Verb};
use baton_net::{AdminClient, AdminError, Dialer, clock};
use baton_protocol::events::{Cursor, Question};
use baton_protocol::{Error, Id, Level, Name, Timestamp};
use clap::builder::{EnumValueParser, PossibleValue, TypedValueParser};
use futures::future::select_ok;

use self::cursor_file::CursorFile;
use self::printer::{Printer, Style};
use self::subject::Subject;
use crate::input::{self, Moment};
use crate::output::{self, Output};
use crate::target::Target;
use crate::trees::import::staging::is_an_imports_own;
use crate::volume::client_of;

/// Long enough for a takeover or two.
pub const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);
/// A cursor that has only passed other events is saved so often, which keeps it from expiring.
const QUIET_SAVES: Duration = Duration::from_secs(5);

/// Show who has made, renamed, removed or finished files, or follow that as it happens
///
/// It takes a volume with `--events`. Paths are those of each event's time, so PATH need not exist any more.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  baton events /moana/shot010 --since 2h --only remove\n  \
    baton events /moana/incoming --follow --only finish --json --resume incoming.cursor")]
pub struct Args {
    /// A volume, or a directory or file in one. A symbolic link is followed only if a slash comes after it
    path: String,
    /// Begin so long ago, as in 2h, or at a time in UTC [default: the oldest that is kept, or now with --follow]
    #[arg(long, value_name = "TIME", value_parser = input::moment)]
    since: Option<Moment>,
    /// Begin after the event that had this cursor in --json
    #[arg(long, value_name = "CURSOR", conflicts_with = "since", value_parser = cursor)]
    after: Option<Cursor>,
    /// Keep the cursor of what has been printed in this file, and go on from there if it exists
    #[arg(long, value_name = "FILE", conflicts_with = "after")]
    resume: Option<PathBuf>,
    /// Show only these
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',', ignore_case = true, value_parser = Trimmed::default())]
    only: Vec<Only>,
    /// Go on as changes are made, through any outage. With --json, print one object on each line
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Only {
    /// A new file, directory or symbolic link
    Create,
    /// A further name of a file
    Link,
    /// Also exchanges
    Rename,
    /// Also the renames that have replaced something
    #[value(alias = "delete")]
    Remove,
    /// A file has been closed after writing
    Write,
    /// A file's writer has been cut off before it could close it
    Abandon,
    Truncate,
    /// A write, or a rename or link to a name at or below PATH, unless the file is removed or still an import's own
    Finish,
}

impl Only {
    fn verbs(self) -> &'static [Verb] {
        match self {
            Only::Create => &[Verb::Create],
            Only::Link => &[Verb::Link],
            Only::Rename => &[Verb::Rename, Verb::Exchange],
            Only::Remove => &[Verb::Remove, Verb::Rename],
            Only::Write => &[Verb::Write],
            Only::Abandon => &[Verb::Abandon],
            Only::Truncate => &[Verb::Truncate],
            Only::Finish => &[Verb::Write, Verb::Rename, Verb::Exchange, Verb::Link],
        }
    }

    fn admits(self, report: &Report, tops: &[Vec<Name>]) -> bool {
        let is_near =
            |it: &Vec<Name>| tops.iter().any(|top| it.starts_with(top) || top.starts_with(it));
        let arrives = report.path.as_ref().is_none_or(is_near);
        let is_hidden =
            || report.path.as_ref().and_then(|it| it.last()).is_some_and(is_an_imports_own);
        self.verbs().contains(&report.verb)
            && match (self, report.verb) {
                (Only::Remove, Verb::Rename) => report.replaces && arrives,
                (Only::Finish, _) if report.is_removed || is_hidden() => false,
                (Only::Finish, Verb::Rename) => arrives,
                _ => true,
            }
    }
}

/// Reads a word of a list, whatever spaces stand around it.
#[derive(Clone, Default)]
struct Trimmed(EnumValueParser<Only>);

impl TypedValueParser for Trimmed {
    type Value = Only;

    fn parse_ref(
        &self,
        command: &clap::Command,
        argument: Option<&clap::Arg>,
        word: &OsStr,
    ) -> Result<Only, clap::Error> {
        self.0.parse_ref(command, argument, word.to_string_lossy().trim().as_ref())
    }

    fn possible_values(&self) -> Option<Box<dyn Iterator<Item = PossibleValue> + '_>> {
        self.0.possible_values()
    }
}

fn cursor(text: &str) -> Result<Cursor> {
    text.trim().parse().ok().context("it is no cursor of `baton events`, or is cut short")
}

/// Whether the cluster can have events, by the first shard that answers. The credential need only open the volume.
pub async fn has_level(dialer: &Dialer, volume: Id) -> Result<bool> {
    let ask = async |shard| match AdminClient::new(dialer)
        .event_summary(shard, volume, Question::Summary)
        .await
    {
        Err(AdminError::Refused(Error::Invalid)) => Ok(false),
        summary => summary.map(|it| it.level >= Level::L18 && it.level.has_keepers()),
    };
    let answers = Vec::from_iter(dialer.cluster().shards().map(|shard| Box::pin(ask(shard))));
    Ok(select_ok(answers).await.context("no shard answers; see `baton status`")?.0)
}

pub async fn check_level(dialer: &Dialer, volume: Id) -> Result<()> {
    ensure!(has_level(dialer, volume).await?, "events need level 18; run `baton upgrade` first");
    Ok(())
}

pub fn explain(error: EventError, volume: &Name) -> anyhow::Error {
    let advice = match error {
        EventError::NotRecorded | EventError::PartlyRecorded => {
            format!("run `baton volume set /{volume} --events 30d`")
        }
        EventError::Expired | EventError::OtherRecording => {
            "look at the files themselves, and begin again without the cursor".into()
        }
        EventError::Lost(_) => "restore it from a backup, or give a later --since".into(),
        EventError::Unanswered(_) | EventError::Client(_) => "see `baton status`".into(),
    };
    anyhow!("/{volume}: {error}; {advice}")
}

pub async fn run(mut args: Args) -> Result<()> {
    let mut file = args.resume.take().map(CursorFile::open).transpose()?;
    let Subject { dialer, volume, ref name, ref paths } =
        Subject::find(&args.target, &args.path).await?;
    check_level(&dialer, volume).await?;

    let since = args.since.map(|since| match since {
        Moment::Ago(time) => Timestamp(clock::wall().0.saturating_sub(nanos(time))),
        Moment::At(time) => Timestamp(nanos(time.duration_since(UNIX_EPOCH).unwrap_or_default())),
    });
    let start = match (args.after.take().or_else(|| file.as_ref()?.cursor()), since) {
        (Some(cursor), _) => Start::After(cursor),
        (None, None) if args.follow => Start::Now,
        (None, since) => Start::Since(since.unwrap_or(Timestamp(i64::MIN))),
    };
    let since = since.filter(|_| matches!(start, Start::Since(_)));
    if args.only.is_empty() {
        args.only = <Only as clap::ValueEnum>::value_variants().into();
    }
    let verbs = BTreeSet::from_iter(args.only.iter().flat_map(|it| it.verbs()).copied());
    let client = client_of(&dialer, false)?;
    let streams = client.events(volume, (!args.follow).then_some(PATIENCE));
    let shown = async {
        let mut reader =
            streams.reader(paths.clone(), verbs, start).await.map_err(|it| explain(it, name))?;
        if since.is_some_and(|it| it < reader.whole_since()) {
            complain!(
                "baton: the events of /{name} go back only to {}",
                output::time(reader.whole_since())
            );
        }
        show(&args, name, paths, &mut reader, file.as_mut()).await
    };
    let shown = shown.await;
    if shown.is_ok() {
        client.shutdown().await?;
    }
    // A reader such as `head` has had all that it wants.
    shown.or_else(|error| match error.downcast_ref::<std::io::Error>() {
        Some(it) if it.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    })
}

fn nanos(time: Duration) -> i64 {
    time.as_nanos().try_into().unwrap_or(i64::MAX)
}

async fn show(
    args: &Args,
    volume: &Name,
    paths: &[Vec<Name>],
    reader: &mut Reader,
    mut file: Option<&mut CursorFile>,
) -> Result<()> {
    let style = match (args.output.json, args.follow) {
        (false, _) => Style::Text,
        (true, false) => Style::Json,
        (true, true) => Style::JsonLines,
    };
    let mut printer = Printer::new(style, volume);
    if args.follow
        && let Some(file) = &mut file
    {
        file.save(reader.cursor())?;
    }
    let mut saved = Instant::now();
    loop {
        let mut has_news = false;
        loop {
            match reader.next().await {
                Ok(None) => break,
                Ok(Some(report)) if args.only.iter().any(|it| it.admits(&report, paths)) => {
                    printer.print(&report, reader).context("cannot write the events")?;
                    has_news = true;
                }
                Ok(Some(_)) => {}
                Err(EventError::Client(error))
                    if args.follow && error.is_refusal_by_the_store() =>
                {
                    reader.start_again();
                    break;
                }
                Err(error) => return Err(explain(error, volume)),
            }
        }
        printer.flush(reader).context("cannot write the events")?;
        if let Some(file) = &mut file
            && (has_news || !args.follow || saved.elapsed() >= QUIET_SAVES)
        {
            file.save(reader.cursor())?;
            saved = Instant::now();
        }
        if !args.follow {
            return Ok(());
        }
        tokio::time::sleep(POLL).await;
    }
}
