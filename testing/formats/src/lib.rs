//! Pins formats, so that a test fails when one changes.
//!
//! A file in `pinned/` has a line for each struct and each variant that some roots can contain, and
//! golden bytes for each root and each variant. Appending a variant only adds lines. Any other change
//! of a format also loses one, and `BATON_PIN=1`, which writes the new lines down, refuses that.

mod tracer;

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tracer::{Choices, Tracer};

#[derive(Default)]
pub struct Format {
    lines: BTreeSet<String>,
    /// The enums whose variants have their golden bytes.
    covered: BTreeSet<&'static str>,
}

impl Format {
    /// Adds a type and all that it can contain. Name small types first, for shorter golden bytes.
    pub fn root<T: Serialize + DeserializeOwned>(self, name: &str) -> Format {
        // As good an id as it is a name.
        self.root_with_bytes::<T>(name, &[5])
    }

    /// For a type that is particular about its strings of bytes.
    pub fn root_with_bytes<T: Serialize + DeserializeOwned>(
        mut self,
        name: &str,
        bytes: &'static [u8],
    ) -> Format {
        let mut samples = VecDeque::from([(name.to_string(), Choices::new())]);
        while let Some((label, choices)) = samples.pop_front() {
            let mut tracer = Tracer::new(&choices, bytes);
            let sample = T::deserialize(&mut tracer).unwrap_or_else(|why| panic!("{label}: {why}"));
            let golden = postcard::to_stdvec(&sample).unwrap();
            let (read, rest) = postcard::take_from_bytes::<T>(&golden).unwrap();
            assert!(rest.is_empty() && postcard::to_stdvec(&read).unwrap() == golden, "{label}");
            self.lines.insert(format!("bytes {label} = {}", hex(&golden)));
            if choices.is_empty() {
                self.lines.insert(format!("root {name} = {}", tracer.shape));
            }
            self.lines.append(&mut tracer.definitions);
            for met in tracer.enums.into_iter().filter(|met| self.covered.insert(met.path)) {
                for (index, variant) in met.variants.iter().enumerate().skip(1) {
                    if variant.starts_with("Unused") {
                        continue;
                    }
                    let choices = choices.clone().into_iter().chain([(met.path, index)]).collect();
                    samples.push_back((format!("{name} with {}::{variant}", met.name), choices));
                }
            }
        }
        self
    }

    /// Adds what no type shows, such as a key or a hash.
    pub fn fact(mut self, name: &str, value: impl Display) -> Format {
        self.lines.insert(format!("fact {name} = {value}"));
        self
    }

    /// Compares it with `pinned/NAME.txt`.
    #[track_caller]
    pub fn assert_pinned(self, name: &str) {
        let path = path_of(name);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let (lost, new) = self.differences(&text);
        assert!(
            lost.is_empty(),
            "a frozen format has changed; docs/format.md says how to add to one.\n\
             {name}.txt has:\n{lost}\nThe code has:\n{new}"
        );
        if std::env::var_os("BATON_PIN").is_some() {
            fs::write(path, self.text()).unwrap();
        } else {
            assert!(
                new.is_empty(),
                "a format has grown. If that follows docs/format.md, run this test with \
                 BATON_PIN=1, and commit {name}.txt with these lines:\n{new}"
            );
        }
    }

    /// The roots, structs and variants of `pinned/NAME.txt` that the code no longer has in that form.
    pub fn changed_since(&self, name: &str) -> Vec<String> {
        let (lost, _) = self.differences(&fs::read_to_string(path_of(name)).unwrap());
        lost.lines().filter(|line| !line.starts_with("bytes ")).map(String::from).collect()
    }

    /// As [`Format::assert_pinned`], if there is such a file. An empty one will do for a start.
    #[track_caller]
    pub fn assert_pinned_once_begun(self, name: &str) {
        if path_of(name).exists() {
            self.assert_pinned(name);
        }
    }

    fn text(&self) -> String {
        self.lines.iter().flat_map(|line| [line, "\n"]).collect()
    }

    /// The lines that only `text` has, and those that it lacks.
    fn differences(&self, text: &str) -> (String, String) {
        let pinned = BTreeSet::from_iter(text.lines().map(String::from));
        let only = |one: &BTreeSet<String>, other| Vec::from_iter(one.difference(other).cloned());
        (only(&pinned, &self.lines).join("\n"), only(&self.lines, &pinned).join("\n"))
    }
}

fn path_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("pinned/{name}.txt"))
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the second definition of `Inner` loses lines, and whether it adds any.
    macro_rules! change {
        ($before:tt, $after:tt) => {
            change!(@of $after).differences(&change!(@of $before).text())
        };
        (@of $variants:tt) => {{
            #[derive(Serialize, serde::Deserialize)]
            enum Inner $variants
            Format::default().root::<Vec<Result<u8, Option<Inner>>>>("object")
        }};
    }

    #[test]
    fn only_an_appended_variant_loses_no_line() {
        assert_eq!(change!({ A, B(u8) }, { A, B(u8) }), Default::default());
        let (lost, new) = change!({ A, B(u8) }, { A, B(u8), C });
        assert!(lost.is_empty() && new.contains("enum Inner 02 C"), "{lost} {new}");
        for (lost, _) in [
            change!({ A, B }, { A, C, B }),
            change!({ A, B }, { A }),
            change!({ A, B(u32) }, { A, B(u64) }),
            change!({ A, B { x: u8, y: u8 } }, { A, B { y: u8, x: u8 } }),
            change!({ A, B { x: u8 } }, { A, B { x: u8, y: Option<u8> } }),
        ] {
            assert!(!lost.is_empty());
        }
    }
}
