//! Circles of imports among the modules of one folder, at any depth.
//!
//! A module counts together with all that is below it. The files of a folder may use its `mod.rs`,
//! whose parts they are.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Sources, is_root};

type Module<'a> = Vec<&'a str>;

/// Each module, with the paths that its code names.
struct Modules<'a>(BTreeMap<Module<'a>, Vec<Vec<&'a str>>>);

impl Sources {
    pub fn assert_no_circles(&self) {
        let faults = Vec::from_iter(self.imports_in_circles());
        assert!(faults.is_empty(), "these imports make a circle:\n{}", faults.join("\n"));
    }

    fn imports_in_circles(&self) -> BTreeSet<String> {
        let modules = Modules::of(self);
        let mut imports = BTreeSet::new();
        for (user, paths) in &modules.0 {
            for used in paths.iter().map(|path| modules.home_of(user.clone(), path)) {
                let parting = user.iter().zip(&used).position(|(a, b)| a != b);
                imports.extend(parting.map(|at| (user[..=at].join("/"), used[..=at].join("/"))));
            }
        }
        let leads = |from: &String, to: &String| {
            let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
            while let Some(module) = next.pop() {
                let used = imports.iter().filter(|it| it.0 == *module).map(|it| &it.1);
                next.extend(used.filter(|it| seen.insert(*it)));
            }
            seen.contains(to)
        };
        let in_circles = imports.iter().filter(|(user, used)| leads(used, user));
        in_circles.map(|(user, used)| format!("{user} uses {used}")).collect()
    }
}

impl<'a> Modules<'a> {
    fn of(sources: &'a Sources) -> Modules<'a> {
        Modules(BTreeMap::from_iter(sources.0.iter().map(|(path, code)| {
            let names = path.trim_end_matches(".rs").trim_end_matches("/mod").split('/');
            let outside_tests = code.split("mod tests {").next().unwrap_or_default();
            (names.filter(|_| !is_root(path)).collect(), paths_in(outside_tests))
        })))
    }

    /// The module that defines what `path` names in `module`.
    fn home_of(&self, mut module: Module<'a>, path: &[&'a str]) -> Module<'a> {
        for (step, &name) in path.iter().enumerate() {
            let has_child = |name| self.0.contains_key(&[&module[..], &[name]].concat());
            match name {
                "crate" => module.clear(),
                "super" => drop(module.pop()),
                "self" => {}
                _ if has_child(name) => module.push(name),
                _ if step == 0 => break,
                _ => {
                    let is_ours =
                        |first| ["crate", "super", "self"].contains(&first) || has_child(first);
                    let mut imports =
                        self.0[&module].iter().filter(|it| is_ours(it[0]) && *it != path);
                    let Some(import) = imports.find(|it| it.last() == Some(&name)) else { break };
                    return self.home_of(module, import);
                }
            }
        }
        module
    }
}

/// Every path of several names, with `a::{b, c}` spelled out.
fn paths_in(mut code: &str) -> Vec<Vec<&str>> {
    let (mut paths, mut path, mut groups) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(next) = code.chars().next() {
        let end = code.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(code.len());
        let name;
        (name, code) = code.split_at(end.max(next.len_utf8()));
        if next == '}' {
            groups.pop();
        } else if end > 0 {
            path.push(name);
            if let Some(rest) = code.strip_prefix("::") {
                groups.extend(rest.starts_with('{').then(|| path.clone()));
                code = rest;
                continue;
            }
            paths.extend((path.len() > 1).then_some(path));
        }
        path = groups.last().cloned().unwrap_or_default();
    }
    paths
}

#[cfg(test)]
mod tests {
    use super::*;

    fn faults(code_of_low: &str) -> Vec<String> {
        let files = [
            ("lib.rs", "pub use dir::High;"),
            ("dir/mod.rs", "pub use self::high::High; use low::Low; pub struct Shared;"),
            ("dir/high.rs", "use super::{Shared, middle::Middle};"),
            ("dir/middle.rs", "use super::Low;"),
            ("dir/low.rs", code_of_low),
        ];
        let sources = Sources::of(files.map(|(path, code)| (path.into(), code.into())));
        Vec::from_iter(sources.imports_in_circles())
    }

    #[test]
    fn a_circle_inside_a_folder_is_found_however_it_is_spelt() {
        let circle =
            ["dir/high uses dir/middle", "dir/low uses dir/high", "dir/middle uses dir/low"];
        for code in [
            "use super::high::High;",
            "use super::{Shared, High};",
            "use crate::{dir::{Shared, high::{self, High}}};",
            "fn f() { crate::High::new() }",
        ] {
            assert_eq!(faults(code), circle, "{code}");
        }
        assert!(
            faults("use super::Shared; use other::high::High; mod tests { use crate::High; }")
                .is_empty()
        );
    }
}
