//! Vouching for an object that is no log.

use baton_keeper::Stamp;
use baton_keeper::ToKeeper;
use baton_keeper::voucher::{Verdict, Voucher};

use crate::world::{FILE_SYSTEM, World, name};

fn voucher(world: &mut World) -> Voucher {
    Voucher::new(FILE_SYSTEM, "revoked", world.rng.u64(..), (0..3).map(name).collect())
}

/// The verdict on a store that has this count whenever it is read.
pub fn judge(world: &mut World, voucher: &mut Voucher, count: u64) -> Verdict {
    for round in 0..9 {
        if round % 3 == 0 {
            let look = voucher.begin_look();
            voucher.looked(look, Stamp::of_count(count, 0));
        }
        world.run(200);
        voucher.poll(world.now);
        for (to, message) in voucher.take_messages() {
            let keeper = &mut world.keepers[to.0[1..].parse::<usize>().unwrap() % 3];
            if keeper.core.is_some() {
                voucher.heard(world.now, &to, keeper.call(message));
            }
        }
    }
    voucher.verdict()
}

fn judge_afresh(world: &mut World, count: u64) -> Verdict {
    let mut voucher = voucher(world);
    judge(world, &mut voucher, count)
}

#[test]
fn an_older_or_missing_object_is_refused_by_any_majority() {
    for away in 0..3 {
        let mut world = World::new(1, 3);
        world.kill_keeper(0);
        assert_eq!(judge_afresh(&mut world, 5), Verdict::Vouched);
        world.start_keeper(0);
        world.kill_keeper(away);
        assert_eq!(
            [0, 4].map(|it| judge_afresh(&mut world, it)),
            [Verdict::WentBack, Verdict::WentBack]
        );
    }
}

#[test]
fn a_living_voucher_catches_emptied_keepers_up() {
    let mut world = World::new(1, 3);
    let mut living = voucher(&mut world);
    assert_eq!(judge(&mut world, &mut living, 5), Verdict::Vouched);
    world.kill_keeper(2);
    for keeper in 0..2 {
        world.empty_disk(keeper);
    }
    assert!(
        matches!(judge_afresh(&mut world, 4), Verdict::Waiting(doubt) if doubt.empty.len() == 2)
    );
    assert_eq!(judge(&mut world, &mut living, 5), Verdict::Vouched);
    assert_eq!(
        [4, 5].map(|it| judge_afresh(&mut world, it)),
        [Verdict::WentBack, Verdict::Vouched]
    );
    assert_eq!(judge(&mut world, &mut living, 4), Verdict::WentBack);
}

#[test]
fn keepers_of_another_file_system_are_told_apart() {
    let mut world = World::new(1, 3);
    for keeper in &mut world.keepers[1..] {
        keeper.call(ToKeeper::Found { file_system: 8, replaces: Some(FILE_SYSTEM) });
    }
    assert_eq!(judge_afresh(&mut world, 1), Verdict::OtherFileSystem);
}

#[test]
fn a_living_voucher_learns_of_a_change_that_the_store_has_lost_unseen() {
    let mut world = World::new(1, 3);
    let mut living = voucher(&mut world);
    assert_eq!(judge(&mut world, &mut living, 5), Verdict::Vouched);
    assert_eq!(judge_afresh(&mut world, 6), Verdict::Vouched);
    assert_eq!(judge(&mut world, &mut living, 5), Verdict::WentBack);
}

#[test]
fn one_keeper_under_two_names_counts_once() {
    let mut world = World::new(1, 3);
    world.kill_keeper(1);
    let mut voucher = Voucher::new(FILE_SYSTEM, "revoked", 1, [0, 1, 3].map(name).into());
    assert!(matches!(judge(&mut world, &mut voucher, 1), Verdict::Waiting(_)));
}
