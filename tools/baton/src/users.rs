//! What this machine calls users.

use std::collections::HashMap;

use nix::unistd::{Uid, User};

#[derive(Default)]
pub struct UserNames(HashMap<u32, String>);

impl UserNames {
    /// The number, if it has no name here.
    pub fn of(&mut self, uid: u32) -> &str {
        self.0.entry(uid).or_insert_with(|| {
            User::from_uid(Uid::from_raw(uid))
                .ok()
                .flatten()
                .map_or_else(|| uid.to_string(), |it| it.name)
        })
    }
}
