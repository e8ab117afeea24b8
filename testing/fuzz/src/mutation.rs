//! Small changes to real messages and objects.

use fastrand::Rng;

/// As variable-length integers, which is how nearly every field is encoded.
fn extremes() -> impl Iterator<Item = Vec<u8>> {
    let numbers = [0, 1 << 22, u32::MAX.into(), 1 << 60, 1 << 63, u64::MAX - 1, u64::MAX];
    numbers.into_iter().map(|number: u64| baton_protocol::codec::encode(&number))
}

pub fn mutate(rng: &mut Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.usize(1..=2) {
        let (at, from) = (rng.usize(..bytes.len()), rng.usize(..bytes.len()));
        match rng.u8(..8) {
            0 | 1 => bytes[at] ^= 1 << rng.u8(..8),
            2 => bytes[at] = rng.u8(..),
            3 => bytes[at] = bytes[from],
            4 => bytes.truncate(at + 1),
            _ => {
                let rest = bytes[at..].iter().take_while(|byte| **byte >= 0x80).count();
                let number = at..bytes.len().min(at + rest + 1);
                bytes.splice(number, rng.choice(extremes().collect::<Vec<_>>()).unwrap());
            }
        }
    }
    bytes
}
