//! Shows nextest the tests that are scripts: the cases of `testing/cases`, and a few more.
//!
//! The end of a name says what the test needs, for `.config/nextest.toml`.

use std::os::unix::process::CommandExt;
use std::process::Command;

const PLAY: &str = "testing/cases/play";
const OTHERS: [(&str, &[&str]); 4] = [
    ("black_box::self_test", &["scripts/check-black-box", "--self-test"]),
    ("kernels::fuse::linux_6_1", &["scripts/test-kernels", "short-fuse"]),
    ("kernels::mounts::linux_6_12", &["scripts/test-kernels", "short-mounts"]),
    ("kernels::rings::linux_6_18", &["scripts/test-kernels", "short-rings"]),
];

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let has = |flag| arguments.iter().any(|it| it == flag);
    if has("--list") {
        if !has("--ignored") {
            OTHERS.iter().for_each(|(name, _)| println!("{name}: test"));
            become_script(command(&[PLAY, "--list-for-nextest"]));
        }
    } else if std::env::var_os("NEXTEST").is_some() {
        let name = arguments.iter().find(|it| !it.starts_with('-')).expect("no test is named");
        let other = OTHERS.iter().find(|(other, _)| other == name);
        let mut script = other.map_or_else(|| command(&[PLAY, name]), |(_, words)| command(words));
        let baton = baton_testing::binary();
        script.env("BATON", baton).env("BATON_BINARY", baton).env("LIMIT", "15m");
        become_script(script);
    } else {
        println!("`cargo test` leaves these out: use `cargo nextest run`, or {PLAY}");
    }
}

fn command(words: &[&str]) -> Command {
    std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).unwrap();
    let mut command = baton_testing::outside_cargo(words[0]);
    command.args(&words[1..]);
    command
}

fn become_script(mut script: Command) {
    let error = script.exec();
    panic!("cannot run {script:?}: {error}");
}
