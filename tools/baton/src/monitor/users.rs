//! The users who are asking the most of the servers now.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use baton_net::AdminClient;
use baton_protocol::SessionId;
use baton_protocol::events::UserReport;
use serde::Serialize;

use crate::users::UserNames;

#[derive(Clone, Debug, Default, Serialize)]
pub struct BusyUser {
    /// Mounts of earlier releases do not tell.
    pub uid: Option<u32>,
    pub name: String,
    pub requests_per_s: f64,
    /// Through how many clients, and the busiest of those.
    pub clients: usize,
    pub busiest_client: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    user: Option<u32>,
    session: SessionId,
}

#[derive(Default)]
pub struct BusiestUsers {
    /// When they were last listed, and the requests until then.
    last: Option<(Instant, HashMap<Source, u64>)>,
    names: UserNames,
}

impl BusiestUsers {
    /// Those who have asked anything since the last list, the busiest first.
    pub fn rank(&mut self, now: Instant, reports: &[UserReport]) -> Vec<BusyUser> {
        let (mut counts, mut clients) = (HashMap::<Source, u64>::new(), HashMap::new());
        for it in reports.iter().filter(|it| it.client != AdminClient::NAME) {
            *counts.entry(Source { user: it.user, session: it.session }).or_default() +=
                it.requests;
            clients.insert(it.session, &it.client);
        }
        let Some((then, earlier)) = self.last.replace((now, counts.clone())) else {
            return Vec::new();
        };
        let mut recent = Vec::from_iter(counts.into_iter().filter_map(|(source, count)| {
            Some((
                count
                    .checked_sub(earlier.get(&source).copied().unwrap_or(0))
                    .filter(|it| *it > 0)?,
                source,
            ))
        }));
        recent.sort_by_key(|(requests, _)| *requests);
        let mut users = BTreeMap::<Option<u32>, BusyUser>::new();
        for (requests, Source { user: uid, session }) in recent {
            let user = users.entry(uid).or_insert_with(|| {
                let name = uid.map_or("(unknown)", |it| self.names.of(it)).into();
                BusyUser { uid, name, ..BusyUser::default() }
            });
            user.requests_per_s += requests as f64 / (now - then).as_secs_f64();
            user.clients += 1;
            user.busiest_client.clone_from(clients[&session]);
        }
        let mut users = Vec::from_iter(users.into_values());
        users.sort_by(|a, b| b.requests_per_s.total_cmp(&a.requests_per_s));
        users
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_user_is_counted_over_all_shards_and_clients() {
        let (mut busiest, start) = (BusiestUsers::default(), Instant::now());
        let mut rank = |seconds, counts: &[(u64, u32, u64)]| {
            let reports =
                Vec::from_iter(counts.iter().map(|&(session, user, requests)| UserReport {
                    session: SessionId(session),
                    client: format!("node{session}"),
                    user: Some(user),
                    requests,
                }));
            let users = busiest.rank(start + Duration::from_secs(seconds), &reports);
            Vec::from_iter(
                users
                    .into_iter()
                    .map(|it| (it.uid, it.requests_per_s, it.clients, it.busiest_client)),
            )
        };
        assert!(rank(0, &[(1, 7, 9000), (1, 8, 10), (1, 9, 5)]).is_empty());
        assert_eq!(
            rank(2, &[(1, 7, 9010), (1, 8, 30), (1, 8, 20), (2, 8, 30), (1, 9, 5)]),
            [(Some(8), 35.0, 2, "node1".into()), (Some(7), 5.0, 1, "node1".into())]
        );
    }
}
