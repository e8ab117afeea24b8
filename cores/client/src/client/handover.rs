//! Handing a client over to its [heir](crate::estate).

use baton_protocol::Tick;

use super::Core;
use crate::{Config, Estate, Handle};

impl Core {
    /// One more step towards a state that can be handed over. Returns whether it has come.
    pub fn come_to_rest(&mut self) -> bool {
        self.files.come_to_rest(&mut self.session) && self.is_settled()
    }

    /// The same for a client that is about to end. Returns whether all lent pages are back, with their stores.
    pub fn come_to_rest_for_good(&mut self) -> bool {
        self.session.is_ending = true;
        self.call_in_all_loans()
    }

    /// Returns whether all lent pages are back. They stay so only while the client may lend none.
    pub fn call_in_all_loans(&mut self) -> bool {
        self.files.call_in_all_loans(&mut self.session)
    }

    fn is_settled(&self) -> bool {
        !self.session.requests.has_changes() && !self.is_in_doubt()
    }

    /// A client that stands still until then loses no hold, and no open file whose name is removed meanwhile.
    pub fn sure_until(&self) -> Tick {
        let Core { session, files, .. } = self;
        let latest = session.turn.now + session.config.leases.write * 3 / 4;
        let held = files.held_until(session).map_or(latest, |it| it.min(latest));
        held.min(session.turn.write_lease.sure_until())
    }

    /// `None` unless it is at rest. The heir gets these handles, and closes any others. Once an heir has
    /// carried out an effect, this core must carry out no more.
    pub fn bequeath(&mut self, handles: &[Handle]) -> Option<Estate> {
        if !self.is_settled() {
            return None;
        }
        let session = &mut self.session;
        let (files, openings) = self.files.bequeath(session, handles)?;
        Some(Estate {
            session: session.config.session,
            began: session.config.began.0,
            last_request: session.requests.last(),
            lease: session.turn.write_lease.bequeath(),
            seen: session.links.seen_logs(),
            changed_directories: session.changed.lately(session.turn.now),
            losses: session.losses.bequeath(),
            files,
            openings,
        })
    }

    /// The core that goes on where another has left off, in place of [`Core::new`].
    pub fn inherit(config: Config, estate: Estate) -> Core {
        let now = config.began;
        let mut core =
            Core::new(Config { session: estate.session, began: Tick(estate.began), ..config });
        let Core { session, files, .. } = core.at(now);
        session.requests.follow(estate.last_request);
        session.turn.write_lease.inherit(estate.lease);
        session.losses.inherit(estate.losses);
        estate.changed_directories.into_iter().for_each(|it| session.changed.note(now, it));
        estate.seen.into_iter().for_each(|(shard, reach)| session.links.saw_log(shard, reach));
        files.inherit(session, estate.files, estate.openings);
        session.pass_on_stale();
        session.turn.wake_by(now);
        core
    }
}
