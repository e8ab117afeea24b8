//! Faults of gateways. A gateway holds nothing, so they cost a detour and excuse no more.

use std::time::Duration;

use anyhow::Result;

use super::lab::Host;
use super::strike::{Reach, Strike, Way, wait};
use crate::history::Effect;

impl<'a> Strike<'a> {
    pub fn a_gateway(&self) -> Vec<&'a Host> {
        vec![&self.cluster.gateways[self.below(self.cluster.gateways.len())]]
    }

    pub fn every_gateway(&self) -> Vec<&'a Host> {
        self.cluster.gateways.iter().collect()
    }

    fn lose_gateways(&self, victims: &[&Host], story: impl FnOnce() -> Result<()>) -> Result<()> {
        self.noted(Effect::Detour, &Host::names(victims).join(" "), story)
    }

    pub fn kill_gateways(&self, victims: &[&Host], length: Duration) -> Result<()> {
        self.lose_gateways(victims, || {
            victims.iter().for_each(|victim| self.cluster.kill(&victim.name));
            wait(length)?;
            victims.iter().try_for_each(|victim| self.cluster.start_gateway(victim))
        })
    }

    pub fn pause_gateways(&self, victims: &[&Host]) -> Result<()> {
        self.lose_gateways(victims, || self.pause(&Host::names(victims), self.past_takeover()))
    }

    pub fn cut_gateway(&self, reach: Reach, way: Way) -> Result<()> {
        let victims = self.a_gateway();
        self.lose_gateways(&victims, || self.cut_off(&victims, reach, way))
    }
}
