//! Writes `docs/commands.md` from the help of the commands. `UPDATE_EXPECT=1` brings it up to date.

use std::collections::BTreeMap;

use clap::{Arg, Command, CommandFactory};

/// An option that this many commands share is described once.
const COMMON: usize = 4;

const HEAD: &str = "# Commands

This page is generated from `baton COMMAND --help`. [Deploying](deploying.md#6-your-own-shell) says how a command finds its cluster, and what a `PATH` means.
";
const TABLE: &str = "\n| Argument | Meaning |\n|---|---|\n";

/// Every command that a user can type, with those below it.
fn commands(parent: &Command) -> Vec<&Command> {
    let shown = parent.get_subcommands().filter(|it| !it.is_hide_set() && it.get_name() != "help");
    // The benchmarks have hundreds of options, and none is for running a file system.
    let below = |it| if Command::get_name(it) == "bench" { Vec::new() } else { commands(it) };
    shown.flat_map(|it| [vec![it], below(it)].concat()).collect()
}

fn arguments(command: &Command) -> impl Iterator<Item = &Arg> {
    command.get_arguments().filter(|it| !it.is_hide_set() && it.get_id() != "help")
}

fn cell(text: &str) -> String {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    text.replace('|', "\\|").replace('<', "&lt;")
}

fn row(arg: &Arg) -> String {
    let help = arg.get_long_help().or(arg.get_help());
    let mut sentences = Vec::from_iter(help.map(|it| cell(&it.to_string())));
    if arg.get_action().takes_values() {
        let values = arg.get_possible_values().into_iter().filter(|it| !it.is_hide_set());
        let values = Vec::from_iter(values.map(|it| format!("`{}`", it.get_name())));
        if !values.is_empty() {
            sentences.push(format!("One of {}", values.join(", ")));
        }
        let defaults = arg.get_default_values().iter();
        sentences.extend(defaults.map(|it| format!("Default: `{}`", it.display())));
    }
    sentences.extend(arg.get_env().map(|it| format!("Variable: `{}`", it.display())));
    let sentences = Vec::from_iter(sentences.iter().map(|it| it.trim_end_matches('.')));
    format!("| `{}` | {} |\n", arg.to_string().replace('|', "\\|"), sentences.join(". "))
}

fn section(command: &Command, is_common: impl Fn(&Arg) -> bool) -> String {
    let about = command.get_long_about().or(command.get_about()).expect("a description");
    let usage = command.clone().render_usage().to_string().replace("Usage: ", "");
    let mut text = format!(
        "\n## {}\n\n{}.\n\n    {usage}\n",
        command.get_bin_name().expect("it is built"),
        about.to_string().trim_end_matches('.'),
    );
    let (common, own): (Vec<_>, Vec<_>) = arguments(command).partition(|it| is_common(it));
    if !own.is_empty() {
        text += TABLE;
        text.extend(own.into_iter().map(row));
    }
    if !common.is_empty() {
        let names = Vec::from_iter(common.iter().flat_map(|it| it.get_long()));
        text +=
            &format!("\nIt takes the [common](#common-options) `--{}`.\n", names.join("`, `--"));
    }
    if let Some(notes) = command.get_after_long_help().or(command.get_after_help()) {
        text += &format!("\n```text\n{}\n```\n", notes.to_string().trim_end());
    }
    text
}

#[test]
fn the_reference_of_the_commands_is_up_to_date() {
    let mut baton = crate::Command::command();
    baton.build();
    let commands = commands(&baton);
    let mut uses = BTreeMap::<String, usize>::new();
    for arg in commands.iter().flat_map(|it| arguments(it)).filter(|it| !it.is_positional()) {
        *uses.entry(row(arg)).or_default() += 1;
    }
    uses.retain(|_, count| *count >= COMMON);

    let mut page = format!("{HEAD}\n## Common options\n{TABLE}");
    page.extend(uses.keys().cloned());
    page.extend(commands.iter().map(|it| section(it, |arg| uses.contains_key(&row(arg)))));
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/commands.md");
    expect_test::expect_file![path].assert_eq(&page);
}
