//! The owner, group and mode of a new directory, spelled as for `install`.

use anyhow::{Context, Result};
use baton_protocol::{Kind, NewInode};
use nix::unistd::{Gid, Group, Uid, User};

#[derive(clap::Args)]
pub struct Ownership {
    /// A user's name on this machine, or a number [default: whoever runs this]
    #[arg(long, visible_alias = "user", value_name = "USER", value_parser = user)]
    owner: Option<u32>,
    /// The same for its group
    #[arg(long, value_parser = group)]
    group: Option<u32>,
    /// In octal. With 2775 the group can write, and is that of all that is made inside
    #[arg(long, default_value = "755", value_parser = mode)]
    mode: u16,
}

impl Ownership {
    pub fn new_directory(&self) -> NewInode {
        let uid = self.owner.unwrap_or(Uid::current().as_raw());
        let gid = self.group.unwrap_or(Gid::current().as_raw());
        NewInode { kind: Kind::Directory, mode: self.mode, uid, gid, ..NewInode::default() }
    }
}

fn user(text: &str) -> Result<u32> {
    let named = User::from_name(text)?.map(|it| it.uid.as_raw());
    named.or(number(text)).context("this machine has no such user; give a number")
}

fn group(text: &str) -> Result<u32> {
    let named = Group::from_name(text)?.map(|it| it.gid.as_raw());
    named.or(number(text)).context("this machine has no such group; give a number")
}

/// To Linux the largest is no id.
fn number(text: &str) -> Option<u32> {
    text.parse().ok().filter(|it| *it != u32::MAX)
}

fn mode(text: &str) -> Result<u16> {
    let mode =
        u16::from_str_radix(text, 8).ok().filter(|it| *it <= 0o7777 && !text.starts_with('+'));
    mode.context("write it in octal, such as 755 or 2775")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_numbers_and_octal_modes_are_taken_and_nothing_else() {
        assert_eq!([user("root"), user("5001"), group("root")].map(Result::unwrap), [0, 5001, 0]);
        assert_eq!(["755", "0755", "2775"].map(|it| mode(it).unwrap()), [0o755, 0o755, 0o2775]);
        for bad in ["", "no such name", "-1", "4294967295"] {
            assert!(user(bad).is_err() && group(bad).is_err(), "{bad:?} is taken");
        }
        assert!(["", "g+w", "+755", "789", "17777"].iter().all(|it| mode(it).is_err()));
    }
}
