//! Who is behind a client's requests, by its own word.

use std::collections::BTreeMap;

use baton_protocol::events::{Actor, Author, CLIENT_BYTES_MAX, UserReport};
use baton_protocol::permission::Principal;

use super::Sessions;
use crate::context::Context;

/// The requests of a session's further users count as nobody's.
const USERS_MAX: usize = 256;

#[derive(Default)]
pub struct Users {
    /// What the client's present link has last said.
    pub author: Author,
    requests: BTreeMap<Option<u32>, u64>,
}

impl Users {
    pub(super) fn count_request(&mut self) {
        let has_room =
            self.requests.len() < USERS_MAX || self.requests.contains_key(&self.author.user);
        *self.requests.entry(self.author.user.filter(|_| has_room)).or_default() += 1;
    }
}

impl Sessions {
    pub fn actor(
        &self,
        cx: &Context,
        Principal { credential, session }: Principal,
        user: Option<u32>,
    ) -> Actor {
        let linked = self.of(session).map(|it| it.name()).filter(|it| !it.is_empty());
        let name =
            linked.or(cx.state.own.names.get(&session).map(String::as_str)).unwrap_or_default();
        let client = name[..name.floor_char_boundary(CLIENT_BYTES_MAX)].into();
        Actor { session, client, credential, user }
    }

    pub fn users(&self) -> Vec<UserReport> {
        let of_each = self.all.values().flat_map(|client| {
            client.users.requests.iter().map(|(&user, &requests)| UserReport {
                session: client.session,
                client: client.name.clone(),
                user,
                requests,
            })
        });
        of_each.collect()
    }
}
