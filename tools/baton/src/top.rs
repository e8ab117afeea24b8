//! `baton top`: the cluster in a terminal, redrawn every second.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Result, ensure};
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Borders, RenderDirection, Row, Sparkline, Table};
use ratatui::{DefaultTerminal, Frame};
use tokio::sync::watch;

use crate::monitor::{self, Point, Snapshot};
use crate::output::{Output, bytes, millis};
use crate::target::Target;

/// Watch the servers, hot directories, busy users, moves and slow clients, live
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton top --cluster 10.0.0.1:7420")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { target, output }: Args) -> Result<()> {
    let mut snapshots = monitor::start(target.connect().await?);
    if output.json {
        // Latencies are of what happened between two looks.
        let snapshot = snapshots.wait_for(|snapshot| snapshot.history.len() > 1).await?;
        output.print(&*snapshot, String::new);
        return Ok(());
    }
    ensure!(std::io::stdout().is_terminal(), "top needs a terminal; in a script, add --json");
    tokio::task::spawn_blocking(move || {
        let watched = watch(&mut ratatui::try_init()?, &snapshots);
        ratatui::restore();
        watched
    })
    .await?
}

fn watch(terminal: &mut DefaultTerminal, snapshots: &watch::Receiver<Snapshot>) -> Result<()> {
    loop {
        let snapshot = snapshots.borrow().clone();
        terminal.draw(|frame| draw(frame, &snapshot))?;
        if event::poll(Duration::from_millis(250))?
            && let Event::Key(key) = event::read()?
            && (matches!(key.code, KeyCode::Char('q') | KeyCode::Esc)
                || (key.code, key.modifiers) == (KeyCode::Char('c'), KeyModifiers::CONTROL))
        {
            return Ok(());
        }
    }
}

fn draw(frame: &mut Frame, snapshot: &Snapshot) {
    use Constraint::{Fill, Length, Max};
    let rows = |count: usize| Max(count as u16 + 2);
    let [title, charts, servers, hot, users, moves, slow] = Layout::vertical([
        Length(1),
        Length(4),
        rows(snapshot.servers.len()),
        Fill(1),
        rows(snapshot.busiest_users.len().min(4)),
        Fill(1),
        rows(snapshot.slow_clients.len().min(4)),
    ])
    .areas(frame.area());
    frame.render_widget(headline(snapshot), title);

    let [left, right] = Layout::horizontal([Fill(1); 2]).spacing(2).areas(charts);
    let now = snapshot.history.back().cloned().unwrap_or_default();
    let load = |point: &Point| point.requests_per_s.values().sum::<f64>();
    let label = format!("{:.0} requests/s", load(&now));
    frame.render_widget(chart(label, snapshot, load).fg(Color::Cyan), left);
    let label = format!("p99 {}, median {}", millis(now.p99_ms), millis(now.p50_ms));
    let micros = |point: &Point| 1e3 * point.p99_ms.unwrap_or(0.0);
    frame.render_widget(chart(label, snapshot, micros).fg(Color::Yellow), right);

    frame.render_widget(server_table(snapshot), servers);
    let rows = snapshot.hot.iter().map(|hot| {
        let pin = if hot.pinned { " (pinned)" } else { "" };
        Row::new([format!("{:.0}", hot.requests_per_s), hot.server.clone() + pin, hot.path.clone()])
    });
    let columns = [("REQ/S", 8), ("OWNER", 20), ("DIRECTORY", 0)];
    frame.render_widget(table("Hot directories", &columns, rows), hot);

    let rows = snapshot.busiest_users.iter().cloned().map(|user| {
        let rate = format!("{:.0}", user.requests_per_s);
        Row::new([rate, user.name, user.clients.to_string(), user.busiest_client])
    });
    let columns = [("REQ/S", 8), ("USER", 20), ("CLIENTS", 7), ("MOSTLY FROM", 0)];
    frame.render_widget(table("Busy users", &columns, rows), users);

    let rows = snapshot.moves.iter().cloned().map(|moved| {
        let ago = format!("{} s", (snapshot.at_ms - moved.at_ms).max(0) / 1000);
        Row::new([ago, millis(Some(moved.pause_ms)), moved.from, moved.to, moved.path])
    });
    let columns = [("AGO", 8), ("PAUSE", 8), ("FROM", 12), ("TO", 12), ("DIRECTORY", 0)];
    frame.render_widget(table("Moves", &columns, rows), moves);

    let rows =
        snapshot.slow_clients.iter().cloned().map(|client| {
            Row::new([client.slow_revocations.to_string(), client.session, client.name])
        });
    let columns = [("WAITED FOR", 10), ("SESSION", 17), ("CLIENT", 0)];
    frame.render_widget(table("Slow clients", &columns, rows), slow);
}

fn headline(snapshot: &Snapshot) -> Line<'_> {
    let up = snapshot.servers.iter().filter(|server| server.state != "down").count();
    let (servers, balancer) =
        (snapshot.servers.len(), if snapshot.balancer { "on" } else { "off" });
    let Snapshot { clients, moves_completed: moves, .. } = snapshot;
    let summary = match &snapshot.trouble {
        Some(trouble) => trouble.clone().red().bold(),
        None if let Some(worst) = snapshot.problems.first() => worst.problem.to_string().red(),
        None => format!(
            "{up} of {servers} servers up, {clients} clients, {moves} moves, balancer {balancer}"
        )
        .into(),
    };
    Line::from(vec!["batonfs  ".bold(), summary, "  (q quits)".dim()])
}

fn chart(label: String, snapshot: &Snapshot, value: impl Fn(&Point) -> f64) -> Sparkline<'_> {
    let latest_first = snapshot.history.iter().rev().map(|point| value(point) as u64);
    Sparkline::default()
        .block(titled(label))
        .direction(RenderDirection::RightToLeft)
        .data(latest_first)
}

fn server_table(snapshot: &Snapshot) -> Table<'_> {
    let rows = snapshot.servers.iter().map(|server| {
        if server.state == "down" {
            return Row::new([server.name.clone(), "down".into()]).red();
        }
        let row = Row::new([
            server.name.clone(),
            server.state.into(),
            format!("{:.0}", server.requests_per_s),
            format!("{:.0}%", 100.0 * server.busy),
            millis(server.p99_ms),
            server.waiting.to_string(),
            server.clients.to_string(),
            bytes(server.memory_bytes),
            server.fosters.iter().map(|name| format!("+{name} ")).collect(),
        ]);
        if server.state == "up" { row } else { row.yellow() }
    });
    let columns = [
        ("SERVER", 12),
        ("STATE", 10),
        ("REQ/S", 7),
        ("BUSY", 4),
        ("P99", 7),
        ("WAITING", 7),
        ("CLIENTS", 7),
        ("MEMORY", 9),
        ("", 0),
    ];
    table("Servers", &columns, rows)
}

fn titled<'a>(title: impl Into<Line<'a>>) -> Block<'a> {
    Block::new().borders(Borders::TOP).border_style(Color::DarkGray).title(title.into().bold())
}

/// The last column takes the rest of the width.
fn table<'a>(
    title: &'a str,
    columns: &[(&'a str, u16)],
    rows: impl Iterator<Item = Row<'a>>,
) -> Table<'a> {
    let fixed = columns[..columns.len() - 1].iter().map(|(_, width)| Constraint::Length(*width));
    let header = Row::new(columns.iter().map(|(heading, _)| *heading)).dim();
    Table::new(rows, fixed.chain([Constraint::Fill(1)])).header(header).block(titled(title))
}
