//! Checks that the imports between a crate's top-level modules run one way. Cargo enforces that
//! between crates, and nothing does inside one.
//!
//! ```no_run
//! let sources = baton_layers::Sources::read(env!("CARGO_MANIFEST_DIR"));
//! sources.assert_layers(&["ids", "state", "log", "shard"]); // lowest first
//! ```
//!
//! It reads the text, and follows `crate::` paths, `super::` paths that reach the crate's root, and
//! the root's re-exports. It does not see a call of a method that a higher module adds to a lower
//! module's type.

mod circles;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The code of one crate without its comments, by path below `src/`.
pub struct Sources(BTreeMap<String, String>);

impl Sources {
    /// Reads `src/` of the crate whose manifest is in this directory.
    pub fn read(manifest_dir: &str) -> Sources {
        let root = Path::new(manifest_dir).join("src");
        let (mut files, mut paths) = (Vec::new(), vec![root.clone()]);
        while let Some(path) = paths.pop() {
            if let Ok(entries) = path.read_dir() {
                paths.extend(entries.map(|entry| entry.expect("it can be listed").path()));
            } else if path.extension().is_some_and(|it| it == "rs") {
                let name = path.strip_prefix(&root).expect("it is below the root").display();
                files.push((name.to_string(), std::fs::read_to_string(&path).expect("it is text")));
            }
        }
        Sources::of(files)
    }

    fn of(files: impl IntoIterator<Item = (String, String)>) -> Sources {
        let code = |text: &str| {
            text.lines().filter_map(|line| line.split("//").next()).collect::<Vec<_>>().join("\n")
        };
        Sources(files.into_iter().map(|(path, text)| (path, code(&text))).collect())
    }

    /// The files whose code has this text in it.
    pub fn containing(&self, text: &str) -> Vec<&str> {
        self.0.iter().filter(|(_, code)| code.contains(text)).map(|(path, _)| &path[..]).collect()
    }

    /// Panics unless every module is in `layers`, and uses only the modules that come before it.
    pub fn assert_layers(&self, layers: &[&str]) {
        let faults = Vec::from_iter(self.faults(layers));
        assert!(faults.is_empty(), "imports must run one way:\n{}", faults.join("\n"));
    }

    fn faults(&self, layers: &[&str]) -> BTreeSet<String> {
        let layer_of = |module: &str| layers.iter().position(|it| *it == module);
        let mut faults = BTreeSet::new();
        for (path, code) in self.0.iter().filter(|(path, _)| !is_root(path)) {
            let Some(own) = layer_of(module_of(path)) else {
                faults.insert(format!("{path} is in no layer"));
                continue;
            };
            for name in root_names(path, code) {
                let used = if layer_of(name).is_some() { Some(name) } else { self.exporter(name) };
                if let Some(used) = used.filter(|used| layer_of(used) > Some(own)) {
                    faults.insert(format!("{path} uses {used}, which is above it"));
                }
            }
        }
        faults
    }

    /// The module from which the crate's root re-exports a name, if it does.
    fn exporter(&self, name: &str) -> Option<&str> {
        let root = self.0.iter().find(|(path, _)| is_root(path))?.1;
        let defines = |module: &str| {
            let mut files = self.0.iter().filter(|(path, _)| module_of(path) == module);
            files.any(|(_, code)| {
                let words: Vec<_> = words(code).collect();
                words.windows(3).any(|it| it[0] == "pub" && it[2] == name)
            })
        };
        root.split(';').filter_map(|item| item.split_once("use ")).find_map(|(_, tree)| {
            let mut names = words(tree).skip_while(|it| ["self", "crate"].contains(it));
            let module = names.next()?;
            (names.any(|it| it == name) || tree.contains('*') && defines(module)).then_some(module)
        })
    }
}

fn is_root(path: &str) -> bool {
    path == "lib.rs" || path == "main.rs"
}

fn module_of(path: &str) -> &str {
    path.split(['/', '.']).next().unwrap_or_default()
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The names that a file takes from the crate's root.
fn root_names<'a>(path: &str, code: &'a str) -> Vec<&'a str> {
    let depth = path.trim_end_matches("/mod.rs").split('/').count();
    // In a module of tests, `super` is the file itself.
    let outside_tests = code.split("mod tests {").next().unwrap_or_default();
    let climb = "super::".repeat(depth);
    let mut names = Vec::new();
    for rest in code.split("crate::").skip(1).chain(outside_tests.split(&climb).skip(1)) {
        let Some(group) = rest.strip_prefix('{') else {
            names.extend(words(rest).next().filter(|_| !rest.starts_with('*')));
            continue;
        };
        let mut nesting = 0;
        let is_separator = |c| {
            nesting += i32::from(c == '{') - i32::from(c == '}');
            c == ',' && nesting == 0
        };
        let group = group.split(';').next().unwrap_or_default();
        names.extend(group.split(is_separator).filter_map(|item| words(item).next()));
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    fn faults(path: &str, code: &str) -> usize {
        let files = [
            ("lib.rs", "pub use top::Named; pub use high::*; pub use low::Low;"),
            ("high.rs", "pub struct Globbed;"),
            (path, code),
        ];
        let sources = Sources::of(files.map(|(path, code)| (path.into(), code.into())));
        sources.faults(&["low", "middle", "high", "top"]).len()
    }

    #[test]
    fn an_upward_import_is_found_however_it_is_spelt() {
        for code in [
            "use crate::high::X;",
            "fn f() { crate::top::g() }",
            "use crate::{low::{A, B}, top::C};",
            "use crate::{Low, Named};",
            "use crate::Globbed;",
            "use super::super::high::X;",
        ] {
            assert_eq!(faults("middle/part.rs", code), 1, "{code}");
        }
        assert_eq!(faults("middle/mod.rs", "use super::high::X;"), 1);
        assert_eq!(faults("unlisted.rs", ""), 1);
    }

    #[test]
    fn downward_imports_siblings_and_comments_are_allowed() {
        let code = "use crate::{Low, low::{top, high}}; use super::high; // crate::top";
        assert_eq!(faults("middle/part.rs", code), 0);
    }
}
