//! One suite for every backend ([`suite`]), and then what only one of them can be asked.

mod ceph;
mod directory;
mod handle;
mod refusals;
mod suite;

use std::sync::LazyLock;

use baton_test_stores::LocalCeph;

static CEPH: LazyLock<LocalCeph> = LazyLock::new(LocalCeph::start);

macro_rules! on_every_store {
    ($($case:ident),* $(,)?) => {
        on_every_store!(@on on_a_directory, |_, dir| dir, $($case)*);
        on_every_store!(@on on_two_directories, |_, dir| format!("{dir}/m,data={dir}/d"), $($case)*);
        on_every_store!(@on on_rados, |case, _| CEPH.rados_url(&format!("metadata/{case}")), $($case)*);
        on_every_store!(@on on_s3, |case, _| CEPH.s3_url(&format!("metadata/{case}")), $($case)*);
    };
    (@on $store:ident, $url:expr, $($case:ident)*) => {
        mod $store {
            use super::*;
            const URL: fn(&str, String) -> String = $url;
            $(
                #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
                async fn $case() {
                    let dir = tempfile::tempdir().unwrap();
                    let url = URL(stringify!($case), dir.path().display().to_string());
                    suite::$case(handle::Handle::create(&url).await).await;
                }
            )*
        }
    };
}

on_every_store!(
    what_is_put_can_be_read_and_deleted,
    a_range_ends_where_the_object_does,
    large_and_empty_objects_come_back_whole,
    a_log_record_reads_the_same_whatever_its_length,
    trimming_a_log_takes_only_the_records_that_it_names,
    a_record_survives_the_deletion_of_its_last_neighbour,
    a_tour_has_each_key_once_and_goes_on_from_any_mark,
    a_copy_of_a_block_outlives_its_original_and_replaces_nothing,
    a_key_may_begin_another,
    a_bad_key_is_refused,
    a_condition_that_fails_changes_nothing,
    one_of_many_creators_wins,
    one_of_many_swappers_wins,
    a_swap_never_revives_what_a_delete_removed,
    a_reader_never_sees_half_a_swap,
    a_listing_has_every_key_with_its_prefix_once,
    it_passes_the_probe_and_has_room,
);
