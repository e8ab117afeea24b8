//! The servers that a process asks for news of the cluster.
//!
//! Thousands of clients ask whenever one shard is slow, and a handshake for each question would slow every
//! server. So the connections to a few **informants** are kept. They are asked in turn, and now and then
//! replaced, so that one with old news is not believed for long.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{HEDGE, SURVEY};
use crate::greeting::{self, About, Hello, Purpose, Welcome};
use crate::names::Packets;
use crate::security::Credential;
use crate::{Cluster, Connection, Error, names};

/// The first survey is not repeated, so it must outwait a busy server that has taken the connection.
const FIRST_SURVEY: Duration = Duration::from_secs(10);
const KEPT: usize = 3;
/// One survey in so many begins with a server that is no informant.
const NEWCOMER_EVERY: u32 = 16;

#[derive(Default)]
pub(super) struct Informants(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// With their addresses. The last has answered last.
    connections: VecDeque<(String, Connection)>,
    surveys: u32,
}

impl Kept {
    /// Puts the address that is to be asked first at the end.
    fn order(&mut self, addresses: &mut [String]) {
        self.connections.retain(|(address, _)| addresses.contains(address));
        self.surveys = (self.surveys + 1) % NEWCOMER_EVERY;
        let wants_a_newcomer = self.connections.len() < KEPT || self.surveys == 0;
        fastrand::shuffle(addresses);
        addresses.sort_by_key(|it| std::cmp::Reverse(self.place_of(it).unwrap_or(KEPT)));
        if wants_a_newcomer && addresses.len() > self.connections.len() {
            addresses.rotate_left(1);
        }
    }

    fn place_of(&self, address: &str) -> Option<usize> {
        self.connections.iter().position(|(kept, _)| kept == address)
    }

    /// It is kept again only once it has answered, so no answer can be taken for a later question's.
    fn take(&mut self, address: &str) -> Option<Connection> {
        Some(self.connections.remove(self.place_of(address)?)?.1)
    }

    fn keep(&mut self, address: String, connection: Connection) {
        if self.connections.len() == KEPT {
            self.connections.pop_front();
        }
        self.connections.push_back((address, connection));
    }
}

impl Informants {
    /// Their addresses, by when they last answered.
    pub fn latest_first(&self) -> Vec<String> {
        self.0.lock().connections.iter().rev().map(|(address, _)| address.clone()).collect()
    }

    /// Asks one server after another until one answers. A process's first survey knows no `cluster`.
    pub async fn survey(
        &self,
        (mut addresses, narrowed): (Vec<String>, Vec<String>),
        cluster: Option<u64>,
        credential: Option<&Credential>,
    ) -> Result<Cluster, Error> {
        let mut failure = Error::Unreachable(addresses.join(", "));
        self.0.lock().order(&mut addresses);
        let ask = async |address: String| {
            // The first survey is not repeated, so it must outwait the resolver.
            if cluster.is_none() {
                names::resolved(&address).await;
            }
            let packets = Packets::to(&address, &narrowed);
            let answer = self.ask((address, packets), cluster, credential);
            timeout(if cluster.is_none() { FIRST_SURVEY } else { SURVEY }, answer).await
        };
        let mut asking = FuturesUnordered::new();
        loop {
            asking.extend(addresses.pop().map(ask));
            match timeout(HEDGE, asking.next()).await {
                Ok(Some(Ok(Ok(news)))) => return Ok(news),
                Ok(Some(Ok(Err(error)))) if Error::is_final(&error) => failure = error,
                Ok(None) => return Err(failure),
                _ => {}
            }
        }
    }

    async fn ask(
        &self,
        (address, packets): (String, Packets),
        cluster: Option<u64>,
        credential: Option<&Credential>,
    ) -> Result<Cluster, Error> {
        let (connection, welcome) = match self.ask_again(&address).await {
            Some(answered) => answered,
            None => {
                let (purpose, about) = (Purpose::Survey, About::default());
                let hello = Hello { cluster, purpose, secret: None, about };
                let stream = timeout(SURVEY, names::connect_with(&address, packets)).await??;
                greeting::call(stream, None, credential, &hello).await?
            }
        };
        match welcome {
            Welcome::Cluster(news) if cluster.is_none_or(|id| id == news.id) => {
                self.0.lock().keep(address, connection);
                Ok(news)
            }
            _ => Err(Error::Junk),
        }
    }

    async fn ask_again(&self, address: &str) -> Option<(Connection, Welcome)> {
        let mut connection = self.0.lock().take(address)?;
        connection.send(&()).await.ok()?;
        let welcome = connection.recv().await.ok()?;
        Some((connection, welcome))
    }
}
