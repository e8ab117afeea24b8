//! Large directories and files. `BATON_LARGE=1000000` runs them at the size that we promise.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, FileType, Mode, SeekFrom, mknodat, seek};

use crate::{Farm, in_parallel, read_write, size};

#[test]
fn a_listing_misses_and_doubles_nothing_while_its_directory_changes_splits_and_moves() {
    let (farm, names) = (Farm::start(), size(8000));
    let make = |name: String| {
        mknodat(CWD, farm.here.join(name), FileType::RegularFile, Mode::RUSR, 0).unwrap()
    };
    in_parallel(8, |maker| (maker..names).step_by(8).for_each(|n| make(format!("stays.{n}"))));

    let (began, mut seen) = (Instant::now(), HashSet::new());
    farm.moving_every(Duration::from_millis(200), &["/work"], || {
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
    println!("listed {} names in {:?}", seen.len(), began.elapsed());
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
    let (farm, writes) = (Farm::start(), size(30_000));
    let (mut random, mut expected) = (fastrand::Rng::with_seed(1), vec![0; 64 << 20]);
    let (file, began) = (read_write(&farm.here.join("cache")), Instant::now());
    file.set_len(expected.len() as u64).unwrap();
    farm.moving(|| {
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
