//! What a gateway tells its clients, so that reads go where there is room.
//!
//! A client uses each link only now and then, and sees nothing of the others who read the same block.
//! So the gateway measures, and every answer to a read carries a [`Hint`].

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::block::Hint;

/// The width of a request that must be served where it is.
pub const NO_DETOUR: u8 = u8::MAX;

/// A block's heat is the bytes that its readers have cost here in about this time.
const COOLING: Duration = Duration::from_secs(1);
const COOLING_STEP: Duration = Duration::from_millis(100);
/// Less heat is not worth a fetch by more gateways.
const HOT: f64 = (48 << 20) as f64;
/// Among fewer, all may well be slow.
const WIDTH_MIN: f64 = 4.0;
/// So much more heat earns a block one more gateway.
const HEAT_OF_ONE: f64 = (32 << 20) as f64;
/// Beyond this all are forgotten, and a hot one is soon found again.
const BLOCKS_MAX: usize = 1 << 16;
/// A read costs a gateway about as much as sending this many more bytes.
pub const READ_COST: u32 = 27 << 10;
/// To send less than this costs hardly more than to send the client away.
const WORTH_A_DETOUR: u32 = 64 << 10;
/// The queue is averaged over about this long.
const SMOOTHING: Duration = Duration::from_millis(300);
/// One stall must not drive clients away for long.
const QUEUE_MAX: Duration = Duration::from_millis(100);

/// One gateway's. `K` names a block.
pub struct Load<K> {
    heat: BTreeMap<K, f64>,
    cooled: Tick,
    queue: Duration,
    averaged: Tick,
}

impl<K> Default for Load<K> {
    fn default() -> Load<K> {
        let (heat, cooled, queue, averaged) = Default::default();
        Load { heat, cooled, queue, averaged }
    }
}

impl<K: Ord> Load<K> {
    /// For a read that finds a queue that is `delay` long.
    pub fn hint(&mut self, now: Tick, delay: Duration, block: &K) -> Hint {
        let kept = share_left(&mut self.averaged, now, SMOOTHING);
        self.queue = self.queue.mul_f64(kept) + delay.min(QUEUE_MAX).mul_f64(1.0 - kept);
        if now >= self.cooled + COOLING_STEP {
            let kept = share_left(&mut self.cooled, now, COOLING);
            self.heat.retain(|_, heat| {
                *heat *= kept;
                *heat >= READ_COST.into()
            });
        } else if self.heat.len() >= BLOCKS_MAX {
            self.heat.clear();
        }
        let heat = self.heat.get(block).unwrap_or(&0.0);
        let width = if *heat < HOT { 1 } else { (WIDTH_MIN + (*heat - HOT) / HEAT_OF_ONE) as u8 };
        Hint { queue_micros: self.queue.as_micros() as u32, width }
    }

    /// Counts a read for which so many bytes are sent, here or after a detour.
    pub fn count(&mut self, block: K, bytes: u32) {
        *self.heat.entry(block).or_default() += f64::from(bytes) + f64::from(READ_COST);
    }
}

/// Whether a gateway answers with the hint alone, so that a client that has chosen among `width` gateways
/// chooses again. A small read is served, and its hint steers the next.
pub fn is_worth_a_detour(hint: Hint, needed: u32, width: u8) -> bool {
    needed >= WORTH_A_DETOUR && hint.width / 2 >= width.max(1)
}

/// Of what decays with this lifetime and was last brought up to date `at`, which becomes `now`.
fn share_left(at: &mut Tick, now: Tick, lifetime: Duration) -> f64 {
    let passed = now.max(*at) - *at;
    *at = *at + passed;
    (-passed.div_duration_f64(lifetime)).exp()
}
