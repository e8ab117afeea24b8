use baton_client_core::{Access, Stale};
use baton_protocol::codec::encode;
use baton_protocol::message::{Cap, Fact, Listing, ToClient, ToShard};
use baton_protocol::{Name, NameHash, Op, Outcome};

use crate::story::*;

fn revoke_frame_name() -> ToClient {
    ToClient::Revoke { number: 7, cap: Cap::Name(shot(), name("frame").hashed()) }
}

#[test]
fn one_listing_answers_for_every_name_and_is_revoked_name_by_name() {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    assert_eq!((story.cached("frame"), story.cached("missing")), (Some(true), Some(false)));
    assert_eq!(story.act(|core| core.cached_page(shot(), NameHash(0))).unwrap().names.len(), 1);

    story.hear(A, revoke_frame_name());
    assert_eq!(story.said(), [(A, ToShard::Revoked { number: 7 })]);
    assert_eq!((story.cached("frame"), story.cached("missing")), (None, Some(false)));
    assert_eq!(story.cached_size(), Some(0));
    assert_eq!(story.act(|core| core.cached_page(shot(), NameHash(0))), None);
}

#[test]
fn a_lease_counts_from_when_the_question_was_sent() {
    let mut story = Story::new();
    let lookup = story.look_up(A);
    story.freeze(1900);
    story.reply(A, &lookup, Outcome::Done, vec![listing_fact()]);
    assert_eq!(story.cached("frame"), Some(true));
    story.freeze(70);
    assert_eq!(story.cached("frame"), None, "2% of the lease is kept back for drift");
}

#[test]
fn a_lapsed_cache_is_usable_again_after_one_renewal() {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    story.wait(3000);
    assert_eq!(story.cached("frame"), None);
    story.renew(A);
    assert_eq!(story.cached("frame"), Some(true));
}

#[test]
fn a_busy_client_never_lapses_and_an_idle_one_falls_silent() {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    for _ in 0..20 {
        story.wait(1000);
        story.renew(A);
        assert_eq!(story.cached("frame"), Some(true));
    }
    story.wait(10_000);
    assert_eq!(story.core.wake(), None);
}

#[test]
fn a_successor_s_lease_does_not_cover_what_its_predecessor_granted() {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    story.break_link(A);
    story.wait(400);
    story.renew(A);
    assert_eq!(story.cached("frame"), None);
}

#[test]
fn a_revocation_is_acknowledged_only_once_the_kernel_has_let_go() {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    story.learn(vec![listing_fact()]);
    story.cached("frame");

    story.hear(A, revoke_frame_name());
    story.hear(A, ToClient::Revoke { number: 8, cap: Cap::Inode(frame().id) });
    assert_eq!(story.forgets, [(1, vec![Stale::Name(shot(), name("frame"))])]);
    assert_eq!(story.said(), [(A, ToShard::Revoked { number: 8 })], "the kernel never had that");

    story.act(|core| core.forgotten(1));
    assert_eq!(story.said(), [(A, ToShard::Revoked { number: 7 })]);
}

#[test]
fn what_was_evicted_here_is_not_acknowledged_while_the_kernel_still_has_it() {
    let mut story = Story::with(|config| (config.has_upper_cache, config.cached_facts) = (true, 8));
    story.learn(vec![listing_fact()]);
    for text in ["frame", "a", "b", "c", "d", "e", "f"] {
        story.cached(text);
    }
    assert_eq!((story.cached("frame"), story.forgets.len()), (None, 1));

    story.hear(A, revoke_frame_name());
    assert_eq!(story.said(), []);
    story.act(|core| core.forgotten(1));
    assert_eq!(story.said(), [(A, ToShard::Revoked { number: 7 })]);
}

#[test]
fn an_open_file_is_pinned_only_when_no_capability_covers_it() {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    let handle = story.act(|core| core.open(frame().id, Access::Read));
    story.wait(1500);
    story.renew(A);
    assert_eq!(story.requests(), []);

    story.hear(A, ToClient::Revoke { number: 1, cap: Cap::Inode(frame().id) });
    story.wait(500);
    let again = story.request(A);
    story.reply(A, &again, Outcome::Done, Vec::new());
    story.wait(600);
    let pin = story.request(A);
    assert!(matches!(pin.op, Op::Acquire { write_to: None, .. }));

    let token = baton_protocol::Token(pin.seq.0);
    story.reply(A, &pin, Outcome::Held { token, grant: None }, Vec::new());
    story.act(|core| core.close(handle));
    assert!(matches!(story.request(A).op, Op::Release { .. }));
}

#[test]
fn a_revocation_reaches_the_kernel_while_our_own_change_is_in_flight() {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    story.learn(vec![listing_fact()]);
    story.cached_size();
    story.ask(A, Op::Link { dir: shot(), name: name("again"), entry: frame(), grounds: None });

    story.hear(A, ToClient::Revoke { number: 1, cap: Cap::Inode(frame().id) });
    assert_eq!(story.forgets, [(1, vec![Stale::Inode(frame().id)])]);
}

#[test]
fn a_name_that_we_are_waiting_to_change_is_still_taken_from_the_kernel_for_another_s_change() {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    story.learn(vec![listing_fact()]);
    story.cached("frame");
    story.ask(A, Op::Unlink { dir: shot(), name: name("frame"), entry: frame(), grounds: None });

    story.hear(A, revoke_frame_name());
    assert_eq!(story.forgets, [(1, vec![Stale::Name(shot(), name("frame"))])]);
    assert_eq!(story.said(), []);
}

#[test]
fn a_stall_costs_no_cache_but_a_link_that_stays_mute_is_replaced_before_holds_can_expire() {
    for (silence, cached) in [(8000, Some(true)), (12_000, None)] {
        let mut story = Story::new();
        story.learn(vec![listing_fact()]);
        story.look_up(A);
        story.wait(silence);
        story.renew(A);
        assert_eq!(story.cached("frame"), cached);
    }
}

#[test]
fn a_link_that_has_given_no_lease_keeps_its_place_at_an_overloaded_server() {
    for is_overloaded in [false, true] {
        let mut story = Story::new();
        story.is_overloaded = is_overloaded;
        story.look_up(A);
        story.wait(8000);
        assert_eq!(story.dials == 1, is_overloaded);
    }
}

#[test]
fn a_request_that_waits_at_an_overloaded_server_is_seldom_sent_again() {
    let copies = [false, true].map(|is_overloaded| {
        let mut story = Story::new();
        story.is_overloaded = is_overloaded;
        story.learn(vec![listing_fact()]);
        story.look_up(A);
        story.wait(9000);
        story.requests().len()
    });
    assert!(copies[0] >= 4 && copies[1] <= 1, "{copies:?}");
}

/// Two names with one hash. XXH3 is easy to solve for 9 to 16 bytes if the first word is a certain one.
fn twins() -> [Name; 2] {
    const FLIP: [u64; 2] = [0x6782737BEA4239B9, 0xAF56BC3B0996523A];
    let real = b"frame-0003.exr";
    let word = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().unwrap());
    let (low, high) = (word(&real[..8]) ^ FLIP[0], word(&real[6..]) ^ FLIP[1]);
    let product = u128::from(low) * u128::from(high);
    let folded = product as u64 ^ (product >> 64) as u64;
    let mixed = [14, low.swap_bytes(), high, folded].into_iter().fold(0, u64::wrapping_add);
    let twin = [FLIP[0], (mixed - 16) ^ FLIP[1]].map(u64::to_le_bytes).concat();
    let twins = [Name::new(real).unwrap(), Name::new(twin).unwrap()];
    assert_eq!(twins[0].hashed(), twins[1].hashed());
    twins
}

#[test]
fn a_name_with_the_hash_of_another_does_not_hide_it_from_a_listing() {
    let (mut story, [real, twin]) = (Story::with(|it| it.has_upper_cache = true), twins());
    let listing = Listing { names: vec![(real.clone(), frame())], ..Listing::default() };
    story.learn(vec![Fact::Listing {
        dir: shot(),
        listing: encode(&listing).into(),
        granted: true,
    }]);
    story.act(|core| core.cached_name(shot(), &twin));
    let page = story.act(|core| core.cached_page(shot(), NameHash(0))).unwrap();
    assert_eq!(page.names, [(real, frame())]);
}

#[test]
fn a_name_with_the_hash_of_another_does_not_keep_it_in_the_upper_cache() {
    let (mut story, twins) = (Story::with(|it| it.has_upper_cache = true), twins());
    for name in twins.clone() {
        story.learn(vec![Fact::Name {
            dir: shot(),
            name: name.clone(),
            entry: None,
            granted: true,
        }]);
        assert!(story.act(|core| core.cached_name(shot(), &name)).is_some());
    }
    story.hear(A, ToClient::Revoke { number: 7, cap: Cap::Name(shot(), twins[0].hashed()) });
    for (number, _) in story.forgets.clone() {
        assert!(!story.said().contains(&(A, ToShard::Revoked { number: 7 })));
        story.act(|core| core.forgotten(number));
    }
    let forgotten = Vec::from_iter(story.forgets.drain(..).flat_map(|(_, stale)| stale));
    assert_eq!(forgotten, twins.map(|name| Stale::Name(shot(), name)));
}

#[test]
fn extended_attributes_count_towards_the_size_of_the_cache() {
    for (bytes, stays) in [(60, true), (60_000, false)] {
        let (mut story, mut fact) = (Story::with(|it| it.cached_facts = 100), frame_fact(5, 1));
        let Fact::Inode { inode, .. } = &mut fact else { unreachable!() };
        inode.xattrs.push(("user.thumbnail".into(), vec![1; bytes].into()));
        story.learn(vec![fact]);
        assert_eq!(story.cached_size(), stays.then_some(5));
    }
}

#[test]
fn a_file_whose_hold_was_refused_is_not_covered_by_a_shard_that_only_a_hint_names() {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    story.act(|core| core.open(frame().id, Access::Read));
    story.begin(|core, ticket| core.watch(ticket, frame().id));
    let acquire = story.request(A);
    story.refuse(&acquire, baton_protocol::Error::TooLarge);
    let covered_until = |story: &mut Story| story.act(|core| core.cover(frame().id)).unwrap().end;
    let before = covered_until(&mut story);

    story.hear(A, moved(1));
    for _ in 0..2 {
        story.wait(1100);
        story.hear(B, ToClient::Renewed { nonce: u64::MAX, lease: LEASE });
        assert_eq!(covered_until(&mut story), before);
    }
    let asked = story.requests();
    assert!(asked.iter().any(|(to, it)| *to == B && matches!(it.op, Op::Acquire { .. })));
}

#[test]
fn times_that_were_withheld_are_asked_for_again_once_the_kernel_keeps_needing_them() {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    let inode = baton_protocol::Inode { nlink: 2, ..Default::default() };
    let told = |times_granted| {
        let (id, inode) = (shot(), inode.clone());
        vec![Fact::Inode { id, inode, layout: None, granted: true, times_granted }]
    };
    let uses = |story: &mut Story| {
        (0..100).take_while(|_| story.act(|core| core.cached_attr(shot())).is_some()).count()
    };
    story.learn(told(false));
    assert_eq!(uses(&mut story), 100, "it has only just asked");
    story.wait(100);
    assert_eq!(uses(&mut story), 0);

    story.learn(told(false));
    story.wait(100);
    assert_eq!(uses(&mut story), 16, "a few paths are not worth a request");

    story.learn(told(true));
    story.wait(100);
    assert_eq!(uses(&mut story), 100);
}

#[test]
fn a_reader_that_skips_between_packages_waits_for_their_other_files_only_if_those_are_cheap() {
    use baton_protocol::{Ino, Inode};
    let file = |package: u64, number: u64| {
        shot().subdirectory(package, Ino(10 + package)).file(Ino(100 * package + number))
    };
    let wanted = |cheap_bytes, reads: &[(u64, u64)]| {
        let (mut story, module) =
            (Story::new(), Inode { nlink: 1, stored: 8000, ..Inode::default() });
        let packages = (1..=6).map(|package| {
            let files = (0..50).map(|it| (file(package, it), module.clone(), None)).collect();
            let listing = encode(&Listing { names: Vec::new(), files, packed: None }).into();
            Fact::Listing { dir: file(package, 0).home(), listing, granted: true }
        });
        story.learn(packages.chain([listing_fact()]).collect());
        let wants = |&(package, number): &(u64, u64)| {
            story.act(|core| core.wants_neighbours(file(package, number), cheap_bytes, |_| true))
        };
        Vec::from_iter(reads.iter().map(wants))
    };
    let reads = [(1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (5, 1)];
    assert_eq!(wanted(100_000, &reads), [false, false, false, false, false, true]);
    assert_eq!(wanted(500_000, &reads), [false, false, false, true, true, true]);
}

#[test]
fn each_wait_in_a_pack_pays_for_some_of_its_other_files() {
    use baton_protocol::{Ino, Inode};
    let (mut story, module) =
        (Story::new(), Inode { nlink: 1, stored: 12_000, ..Inode::default() });
    let package = shot().subdirectory(1, Ino(10));
    let files = (0..50).map(|it| (package.file(Ino(100 + it)), module.clone(), None)).collect();
    let listing = encode(&Listing { names: Vec::new(), files, packed: Some(Vec::new()) }).into();
    story.learn(vec![Fact::Listing { dir: package, listing, granted: true }, listing_fact()]);
    let wants = |number| {
        story.act(|core| core.wants_neighbours(package.file(Ino(number)), 0, |owed| owed == 0))
    };
    assert_eq!(Vec::from_iter((100..104).map(wants)), [false, false, false, true]);
}
