#![allow(clippy::single_range_in_vec_init)]

use super::*;

const NODE: NodeId = NodeId(2);
const OTHER: NodeId = NodeId(3);

fn opened(pages: u64) -> Originals {
    let mut originals = Originals::new(pages * PAGE, pages * PAGE);
    originals.opened(NODE);
    originals
}

fn page(index: u64) -> Range<u64> {
    index * PAGE..(index + 1) * PAGE
}

fn fetch(originals: &mut Originals, node: NodeId, index: u64, content: &[u8]) {
    let began = originals.now();
    originals.end_fetch((node, began), page(index), content);
    originals.check_invariants();
}

fn runs(originals: &mut Originals, page: &[u8]) -> Vec<Range<u64>> {
    originals.written_back(NODE, 0, page).runs
}

#[test]
fn exactly_the_stored_bytes_are_found_and_each_only_once() {
    let mut originals = opened(16);
    fetch(&mut originals, NODE, 0, b"oooooo");
    assert_eq!(runs(&mut originals, b"oAoAAo\0B"), [1..2, 3..5, 7..8]);
    assert_eq!(runs(&mut originals, b"oooAAo\0B"), [1..2]);
}

#[test]
fn a_write_replaces_older_stores_into_its_bytes_and_not_newer_ones() {
    let mut originals = opened(16);
    fetch(&mut originals, NODE, 0, b"oooo");
    let began = originals.now();
    let mut waiting = originals.written_back(NODE, 0, b"AAoo");
    originals.overwritten(NODE, 1..3, began);
    originals.revise(NODE, &mut waiting);
    assert_eq!(waiting.runs, [0..1]);
    assert_eq!(runs(&mut originals, b"AAAA"), [3..4]);

    fetch(&mut originals, NODE, 0, b"AwwA");
    assert_eq!(runs(&mut originals, b"ABwA"), [1..2]);
}

#[test]
fn a_store_over_bytes_that_were_fetched_while_their_write_was_under_way_is_kept() {
    let mut originals = opened(16);
    fetch(&mut originals, NODE, 0, b"");
    let began = originals.now();
    fetch(&mut originals, NODE, 1, b"ww");
    let mut waiting = originals.written_back(NODE, PAGE - 2, b"AABw");
    originals.overwritten(NODE, PAGE - 1..PAGE + 2, began);
    originals.revise(NODE, &mut waiting);
    assert_eq!(waiting.runs, [PAGE - 2..PAGE - 1, PAGE..PAGE + 1]);
}

#[test]
fn a_fetch_whose_caller_has_died_does_not_replace_a_later_one() {
    let mut originals = opened(16);
    let abandoned = originals.now();
    fetch(&mut originals, NODE, 0, b"new");
    originals.end_fetch((NODE, abandoned), page(0), b"old");
    assert_eq!(runs(&mut originals, b"new"), []);
}

#[test]
fn an_original_outlasts_its_page_and_a_write_back_without_one_is_not_written() {
    let mut originals = opened(16);
    let mut dropped = Vec::new();
    for index in 0..100 {
        fetch(&mut originals, NODE, index, &[]);
        while let Some((node, ranges)) = originals.begin_shedding() {
            dropped.extend(ranges);
            originals.end_shedding(node);
        }
        assert!(originals.files[&NODE].originals.len() <= 16);
    }
    assert_eq!(dropped, (0..88).map(page).collect::<Vec<_>>());
    assert_eq!(originals.written_back(NODE, 87 * PAGE, b"\0A").runs.len(), 1);
    let too_late = originals.written_back(NODE, 0, b"\0A");
    assert_eq!((too_late.runs, too_late.unknown), (vec![], vec![0..2]));
}

#[test]
fn a_file_whose_pages_cannot_be_dropped_holds_up_only_its_own_other_pages() {
    let mut originals = opened(16);
    originals.opened(OTHER);
    (0..14).for_each(|index| fetch(&mut originals, NODE, index, &[]));
    assert_eq!(originals.begin_shedding(), Some((NODE, vec![page(0)])));
    assert!(!originals.has_room(NODE, &page(20)) && originals.has_room(NODE, &page(0)));
    for index in 0..12 {
        assert!(originals.has_room(OTHER, &page(index)));
        fetch(&mut originals, OTHER, index, &[]);
        assert_eq!(originals.begin_shedding(), None);
    }
    originals.closed(NODE);
    originals.end_shedding(NODE);
    originals.check_invariants();
    assert_eq!(originals.nodes(), [OTHER]);
}

#[test]
fn only_a_file_that_comes_back_to_its_pages_gets_more_room_and_only_while_it_is_open() {
    let mut originals = Originals::new(16 * PAGE, 64 * PAGE);
    let fetch_missing = |originals: &mut Originals, missing: Vec<u64>| {
        let mut dropped = Vec::new();
        for index in missing {
            fetch(originals, NODE, index, &[]);
            while let Some((node, ranges)) = originals.begin_shedding() {
                dropped.extend(ranges.iter().flat_map(indices));
                originals.end_shedding(node);
            }
        }
        dropped
    };
    for _ in 0..2 {
        originals.opened(NODE);
        let dropped = fetch_missing(&mut originals, (0..40).collect());
        assert_eq!(dropped.len(), 28);
        assert_eq!(fetch_missing(&mut originals, dropped), []);
        fetch_missing(&mut originals, (0..200).collect());
        assert!(originals.files[&NODE].originals.len() <= 64);
        originals.closed(NODE);
        originals.check_invariants();
    }
}

#[test]
fn every_page_that_has_an_original_lies_in_one_of_the_stretches() {
    let (mut originals, node) = (Originals::new(1 << 20, 1 << 20), NodeId(2));
    originals.opened(node);
    for bytes in [0..2 * PAGE, 41 * PAGE..42 * PAGE] {
        let fetch = originals.now();
        originals.end_fetch((node, fetch), bytes, b"00");
    }
    assert_eq!(originals.stretches(node, 4 * PAGE), [0, 40 * PAGE]);
    originals.check_invariants();
}
