//! One directory on several shards.

use std::collections::BTreeSet;

use baton_client::{Error, RenameMode};
use baton_protocol::message::{Request, ToShard};
use baton_protocol::stripes::POLICY;
use baton_protocol::{
    AttrChange, Error as Refusal, Id, Kind, Name, NameHash, Op, Timestamp, XattrMode,
};
use baton_sim::campaign::Campaign;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::workload;
use baton_sim::world::{Gate, Rule, ms, sleep};
use futures::future::join;

use crate::stage::*;

fn tell(story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_on(&[Log::Keepers], Settings::default(), story);
}

/// Makes `frames` in the shot, by a policy of two stripes.
async fn make_frames(stage: &Stage, maker: &Actor) -> Id {
    let xattr = Some((POLICY.into(), Some("2/frames".into()), XattrMode::Any));
    let change = AttrChange { xattr, ..AttrChange::default() };
    stage.operator.client.setattr(stage.shot, change).await.unwrap();
    maker.create(stage.shot, &name("frames"), Kind::Directory).await.unwrap().id
}

/// It has a stripe on [`A`] and one on [`B`]. Also returns a name in each.
async fn parted(stage: &Stage) -> (Id, [Name; 2]) {
    let frames = make_frames(stage, &stage.operator).await;
    let stripes = Vec::from_iter(frames.stripes());
    stage.operator.client.move_dir(stripes[1], B).await.unwrap();
    let name_in =
        |stripe| (0..).map(|it| name(&format!("{it}"))).find(|it| frames.stripe_for(it) == stripe);
    (frames, [0, 1].map(|it| name_in(stripes[it]).unwrap()))
}

#[test]
fn random_runs_with_stripes_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..56, threads, workload::run_with_stripes, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --stripes --trace {seed}"
        );
    }
    for path in
        ["stripes: dealt to a crowd", "stripes: subdirectories counted", "snapshots: compared"]
    {
        assert!(campaign.counts.get(path).is_some_and(|count| *count > 0), "never reached: {path}");
    }
}

#[test]
fn a_crowd_has_the_stripes_dealt_out_and_one_client_does_not() {
    tell(async |stage| {
        let tasks = [stage.cluster.client(), stage.cluster.client()];
        let frames = make_frames(&stage, &tasks[0]).await;
        for (clients, is_dealt) in [(1, false), (2, true)] {
            for number in 0..60 {
                let frame = name(&format!("{clients}{number:03}.exr"));
                tasks[number % clients].create(frames, &frame, Kind::File).await.unwrap();
            }
            sleep(ms(200)).await;
            let mut owners = BTreeSet::new();
            for stripe in frames.stripes() {
                owners.insert(stage.operator.client.locate(stripe).await.unwrap().0);
            }
            assert_eq!(owners, if is_dealt { [ROOT, B].into() } else { [A].into() });
        }
    });
}

/// W3106 and H3105. There are always one or two subdirectories, and each answer of the stripe on [`B`] takes 50 ms.
#[test]
fn subdirectories_that_keep_changing_are_counted_rightly() {
    tell(async |stage| {
        let (frames, names) = parted(&stage).await;
        let (maker, counter) = (stage.cluster.client(), stage.cluster.client());
        maker.create(frames, &names[0], Kind::Directory).await.unwrap();
        let is_over = std::cell::Cell::new(false);
        let rotate = async {
            for turn in (0..).take_while(|_| !is_over.get()) {
                maker.create(frames, &names[(turn + 1) % 2], Kind::Directory).await.unwrap();
                maker.rmdir(frames, &names[turn % 2]).await.unwrap();
            }
        };
        let count = async {
            for _ in 0..30 {
                let slow = Gate::default();
                let _late = Rule::hold(&slow, sent_by(&counter, Some(B), anything));
                let open = async {
                    sleep(ms(50)).await;
                    slow.open();
                };
                let links = join(counter.stat(frames), open).await.0.unwrap().nlink;
                assert!([3, 4].contains(&links), "it has never had {links} links");
            }
            is_over.set(true);
        };
        join(rotate, count).await;
        assert_eq!(counter.stat(frames).await.unwrap().nlink, 3);
    });
}

#[test]
fn a_reader_that_stops_while_it_counts_holds_a_mkdir_up_only_for_a_moment() {
    tell(async |stage| {
        let (frames, names) = parted(&stage).await;
        let (maker, counter) = (stage.cluster.client(), stage.cluster.client());
        let is_its_end = |message: &ToShard| {
            matches!(message, ToShard::Request(Request { op: Op::Pause { is_over: true, .. }, .. }))
        };
        let (end, longest) = (Gate::default(), std::cell::Cell::new(ms(0)));
        let _unsent = Rule::hold(&end, sent_by(&counter, None, is_its_end));
        maker.create(frames, &names[0], Kind::Directory).await.unwrap();
        let rotate = async {
            for turn in 0..200 {
                let make = timed(maker.create(frames, &names[(turn + 1) % 2], Kind::Directory));
                let took = make.await.max(timed(maker.rmdir(frames, &names[turn % 2])).await);
                longest.set(longest.get().max(took));
            }
        };
        let count = async {
            let stat = async {
                for _ in 0..200 {
                    counter.stat(frames).await.unwrap();
                    sleep(ms(1)).await;
                }
            };
            futures::future::select(Box::pin(stat), Box::pin(end.reached())).await;
        };
        join(rotate, count).await;
        end.open();
        assert!((READ_LEASE / 8..READ_LEASE / 2).contains(&longest.get()), "{longest:?}");
    });
}

#[test]
fn a_client_of_an_older_wire_is_refused_a_striped_directory_and_makes_none() {
    tell(async |stage| {
        let ((frames, [one, _]), old) = (parted(&stage).await, stage.cluster.client());
        stage.cluster.wires.borrow_mut().insert(old.number, 19);
        let errors = [
            old.client.lookup(frames, &one).await.err(),
            old.client.readdir(frames, NameHash(0)).await.err(),
            old.client.stat(frames).await.err(),
        ];
        assert_eq!(errors.map(|it| it == Some(Error::Refused(Refusal::NoAccess))), [true; 3]);
        old.rmdir(stage.shot, &name("frames")).await.unwrap();
        let plain = old.create(stage.shot, &name("frames"), Kind::Directory).await.unwrap();
        assert!(!plain.id.is_striped());
    });
}

#[cfg(debug_assertions)]
mod defences {
    use baton_protocol::sabotage::Defence;

    use super::*;
    use crate::defences::needs_on;

    #[test]
    fn a_subdirectory_that_changes_stripes_during_a_stat_counts_once() {
        let story = async |stage: Stage| {
            let (frames, [at_a, at_b]) = parted(&stage).await;
            let (mover, counter, slow) =
                (stage.cluster.client(), stage.bystander().await, Gate::default());
            mover.create(frames, &at_a, Kind::Directory).await.unwrap();
            stage.blame(&counter);
            let _late = Rule::hold(&slow, sent_by(&counter, Some(B), anything));
            let rename = async {
                sleep(ms(50)).await;
                mover.rename((frames, at_a), (frames, at_b), RenameMode::Replace).await.unwrap();
                slow.open();
            };
            assert_eq!(join(counter.stat(frames), rename).await.0.unwrap().nlink, 3, "miscounted");
        };
        let defence = Defence::StripesAreCompared;
        needs_on(&[Log::Keepers], Settings::default(), defence, "miscounted", story);
    }

    #[test]
    fn a_change_in_a_stripe_that_is_behind_raises_the_mtime() {
        let story = async |stage: Stage| {
            let ((frames, names), client) = (parted(&stage).await, stage.cluster.client());
            client.utimens(frames, Timestamp(1 << 62)).await.unwrap();
            for name in names {
                client.create(frames, &name, Kind::File).await.unwrap();
                client.stat(frames).await.unwrap();
            }
        };
        let defence = Defence::StripesCountTheirChanges;
        needs_on(&[Log::Keepers], Settings::default(), defence, "did not raise", story);
    }
}
