//! Exhaustive models of the protocols. They share no code with the cores, which the simulator tests.
//! A model checks the idea, in every order of events that a small scope allows.

pub mod handoff;
pub mod keepers;
pub mod log_end;
pub mod snapshots;
pub mod stripes;

use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// The outcome of a search.
pub struct Verdict<Step> {
    pub states: usize,
    /// A broken property, and the steps that break it.
    pub counterexample: Option<(&'static str, Vec<Step>)>,
}

/// Visits every state that the scope can reach, or stops at a counterexample. With one thread, the
/// counterexample is a shortest one.
pub fn check<Scope>(scope: Scope, threads: usize) -> Verdict<Scope::Action>
where
    Scope: Model + Send + Sync + 'static,
    Scope::State: Clone + PartialEq + Hash + Send + Sync,
    Scope::Action: Clone + PartialEq + Send + Sync,
{
    let search = scope.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let search = search.spawn_bfs().join();
    let found = search.discoveries().into_iter().min_by_key(|(property, _)| *property);
    Verdict {
        states: search.unique_state_count(),
        counterexample: found.map(|(property, path)| (property, path.into_actions())),
    }
}
