//! Large directories and files, at the size that we promise unless `BATON_LARGE` is set.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use baton_protocol::{Name, NewInode};
use baton_testing::Clients;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::fs::{CWD, FileType, Mode, SeekFrom, mknodat, seek};

use crate::{Farm, read_write, size};

#[test]
fn a_listing_misses_and_doubles_nothing_while_its_directory_changes_splits_and_moves() {
    let (farm, names) = (Farm::start(), size(1_000_000));
    let make = |name: String| {
        mknodat(CWD, farm.here.join(name), FileType::RegularFile, Mode::RUSR, 0).unwrap()
    };
    // A kernel makes one name at a time in a directory.
    let clients = Clients::of(&farm.cluster);
    let makers: Vec<_> = (0..8).map(|_| clients.client()).collect();
    let dir = clients.run(makers[0].paths().resolve("/work")).id;
    let (makers, new) = (&makers, NewInode::default);
    let create = |n: usize| async move {
        let name = Name::new(format!("stays.{n}")).unwrap();
        makers[n % 8].create(dir, &name, new()).await.map(drop)
    };
    for first in (0..names).step_by(20_000) {
        let batch = stream::iter(first..names.min(first + 20_000));
        clients.run(batch.map(create).buffer_unordered(1024).try_collect::<()>());
    }

    let (began, mut seen) = (Instant::now(), HashSet::new());
    farm.troubled(Duration::from_millis(200), &["/work"], true, || {
        for (count, entry) in fs::read_dir(&farm.there).unwrap().enumerate() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            assert!(seen.insert(name), "a name came twice");
            if count % (names / 1000) == 0 {
                make(format!("comes.{count}"));
                fs::rename(
                    farm.here.join(format!("comes.{count}")),
                    farm.here.join(format!("went.{count}")),
                )
                .unwrap();
            }
        }
    });
    assert_eq!(seen.iter().filter(|name| name.starts_with("stays.")).count(), names);
    let memory = farm.peak_memory("mount-1");
    println!("listed {} names in {:?}, with {memory} MiB", seen.len(), began.elapsed());
    assert!(memory < 100, "the names alone would take more");
}

#[test]
fn a_sparse_file_of_100_gb_is_read_where_it_has_data() {
    const GB: u64 = 1_000_000_000;
    let farm = Farm::start();
    let ours = read_write(&farm.here.join("volume"));
    (1..=100).for_each(|n| ours.write_all_at(&[n as u8; 50_000], n * GB - 50_000).unwrap());
    drop(ours);
    farm.move_and_kill_the_owner();

    let theirs = File::open(farm.there.join("volume")).unwrap();
    assert_eq!(theirs.metadata().unwrap().len(), 100 * GB);
    for n in 1..=100 {
        assert_eq!(seek(&theirs, SeekFrom::Data((n - 1) * GB)), Ok(n * GB - 50_000));
        let mut edge = [9; 2];
        theirs.read_exact_at(&mut edge, n * GB - 50_001).unwrap();
        assert_eq!(edge, [0, n as u8]);
    }
}

#[test]
fn a_file_overwritten_at_random_reads_back_exactly() {
    let (farm, writes) = (Farm::start(), size(1_000_000));
    let (mut random, mut expected) = (fastrand::Rng::with_seed(1), vec![0; 64 << 20]);
    let (file, began) = (read_write(&farm.here.join("cache")), Instant::now());
    file.set_len(expected.len() as u64).unwrap();
    farm.moving_and_failing(|| {
        for count in 0..writes {
            let (at, len) = (random.usize(..expected.len() - 4096), random.usize(1..4096));
            random.fill(&mut expected[at..at + len]);
            file.write_all_at(&expected[at..at + len], at as u64).unwrap();
            if count % 1000 == 0 {
                file.sync_all().unwrap();
            }
        }
    });
    drop(file);
    let written = began.elapsed();
    assert!(fs::read(farm.there.join("cache")).unwrap() == expected);
    println!("{writes} writes in {written:?}, read in {:?}", began.elapsed() - written);
}

#[test]
fn a_mount_streams_far_more_than_its_memory() {
    let farm = Farm::with_mount_options("memory_cache=32MiB");
    farm.bash("dd if=/dev/zero of=plate bs=1M count=1024; cmp -n 1G $THERE/plate /dev/zero");
    let peaks = ["mount-0", "mount-1"].map(|mount| farm.peak_memory(mount));
    println!("the writer and the reader took {peaks:?} MiB");
    assert!(peaks.iter().all(|peak| *peak < 512), "{peaks:?} MiB");
}
