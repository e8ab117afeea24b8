//! Walks from each directory to those that were born in it, which no rename can disturb.
//!
//! The file system may change meanwhile, which looks like damage. So a problem is reported only if three
//! passes in a row have found it, in something whose ctime has stayed the same: all through the second, then.
//! What is wrong in each pass and has changed in between is neither sound nor damaged.
//!
//! A pass goes on without the directories that cannot be read. It then proves nothing about links or usage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use baton_net::{AdminClient, Dialer};
use baton_protocol::Id;
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::bookmark::Bookmark;
use super::home::{Findings, Job, is_cut_off};
use super::links::{Links, Verdict};
use super::pages::Listed;
use super::problem::{Fault, Place, Problem};
use super::scope::{Counts, Scope};
use super::sums::Sums;
use super::volumes::Usages;
use crate::output;

/// Requests in flight: enough to hide the store's latency, too few to crowd out the farm.
const WORKERS: usize = 32;
/// Jobs are taken at random, which spreads them over the shards. While there are more than this, the newest
/// goes first, so that they grow only with the tree's depth.
const JOBS_MIXED: usize = 1 << 18;
const PROBLEMS_MAX: usize = 300_000;
/// A pass ends early once its failed jobs have taken this long together.
const FAILURES_PATIENCE: Duration = Duration::from_secs(30 * WORKERS as u64);
const FAILURES_MAX: usize = 10_000;

/// All that a check has found so far, and where it goes on.
#[derive(Serialize, Deserialize)]
pub struct Check {
    /// The root, and the homes that their birthplaces do not lead to.
    roots: BTreeSet<Id>,
    passes_done: usize,
    /// What all of those have found, apart from [`Links`].
    standing: Vec<Problem>,
    /// What all but the first have found by those.
    standing_links: Vec<Problem>,
    /// Pages, log records and checkpoints.
    pub objects: u64,
    /// There were more problems than there was room for.
    is_incomplete: bool,
    /// What any pass of this run has had to do without.
    #[serde(skip)]
    skipped: Vec<Problem>,
    /// Where those jobs began. Later passes do not wait for them again.
    #[serde(skip)]
    failed: BTreeSet<(Id, Bytes)>,
    pass: Pass,
}

#[derive(Serialize, Deserialize)]
struct Pass {
    jobs: Vec<Job>,
    /// By their workers, and after those the jobs that have failed. A resumed check does them again.
    running: BTreeMap<usize, Job>,
    counts: Counts,
    problems: Vec<Problem>,
    links: Links,
    in_doubt: FxHashSet<Id>,
    usages: Usages,
    pages: Sums,
    /// A name of each inode that is doubted.
    places: FxHashMap<Id, Place>,
}

impl Pass {
    fn new(roots: &BTreeSet<Id>, links: Links) -> Pass {
        let (running, counts, problems, in_doubt, usages, pages, places) = Default::default();
        let jobs = roots.iter().copied().map(Job::new).collect();
        Pass { jobs, running, counts, problems, links, in_doubt, usages, pages, places }
    }
}

impl Default for Check {
    fn default() -> Check {
        Check::from_roots([Id::ROOT].into())
    }
}

/// Keeps those problems that the last pass found too.
pub fn confirm(problems: &mut Vec<Problem>, last: &[Problem]) {
    let last = BTreeSet::from_iter(last.iter().map(Problem::essence));
    problems.retain(|problem| last.contains(&problem.essence()));
}

/// As [`confirm`], but a count that was wrong in another way in the last pass stays as a doubt. Changes may explain
/// that, and so may damage.
fn confirm_or_doubt(problems: &mut Vec<Problem>, last: &[Problem]) {
    let mut doubts = problems.clone();
    confirm(problems, last);
    // One rename may have come before its inode was read in the last pass, and another after it in this one.
    let doubted = BTreeSet::from_iter(last.iter().filter(|it| !it.is_damage).map(|it| &it.subject));
    problems.iter_mut().for_each(|it| it.is_damage &= !doubted.contains(&it.subject));
    let counts = last.iter().filter(|it| it.fault.is_of_a_count());
    let mut open = BTreeSet::from_iter(counts.map(|it| &it.subject));
    problems.iter().for_each(|it| _ = open.remove(&it.subject));
    doubts.retain(|it| it.fault.is_of_a_count() && open.remove(&it.subject));
    problems.extend(doubts.into_iter().map(|it| Problem { is_damage: false, ..it }));
}

impl Check {
    fn from_roots(roots: BTreeSet<Id>) -> Check {
        let (passes_done, standing, standing_links, objects, is_incomplete) = Default::default();
        let pass = Pass::new(&roots, Links::Summed(Sums::default()));
        Check {
            roots,
            passes_done,
            standing,
            standing_links,
            objects,
            is_incomplete,
            skipped: Vec::new(),
            failed: BTreeSet::new(),
            pass,
        }
    }

    /// Of the latest pass.
    pub fn counts(&self) -> Counts {
        self.pass.counts
    }

    /// Wherever this fails, it can be called again.
    pub async fn finish(
        &mut self,
        dialer: &Dialer,
        mut scope: Scope,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<Problem>> {
        let client = &mut AdminClient::new(dialer);
        loop {
            let doubted = self.standing.iter().chain(&self.standing_links).filter_map(Problem::id);
            scope.doubted = (self.passes_done > 0).then(|| Arc::new(doubted.collect()));
            self.walk(dialer, &scope, bookmark).await?;
            let mut listed = Listed::default();
            if let Err(why) = self.list(&scope, &mut listed).await {
                self.skipped.push(Problem::unchecked("the stored metadata", why));
            }
            let verdict = if self.skipped.is_empty() {
                self.pass.links.judge(client, &self.pass.in_doubt).await?
            } else {
                bookmark.save_for_good(self)?;
                listed.homes.clear();
                Verdict::default()
            };

            let (mut roots, mut homes) = (self.roots.clone(), listed.homes);
            homes.extend(&verdict.missed_homes);
            for home in homes.difference(&self.roots) {
                roots.extend(is_cut_off(client, *home).await?.then_some(home));
            }
            if roots != self.roots {
                *self = Check::from_roots(roots);
                continue;
            }

            let mut problems = [&self.pass.problems[..], &listed.problems].concat();
            if self.skipped.is_empty()
                && !problems.iter().any(|it| it.is_damage && it.fault == Fault::Unreadable)
            {
                problems.extend(self.pass.usages.check(client).await?);
            }
            if self.passes_done == 0 {
                self.objects = listed.objects;
            }
            if !self.begin_another_pass(problems, verdict) {
                let mut problems =
                    [&self.standing[..], &self.standing_links, &self.skipped].concat();
                let why = "too much looked wrong to follow it all up";
                problems.extend(self.is_incomplete.then(|| Problem::unchecked("everything", why)));
                for problem in problems.iter_mut().filter(|it| it.place.is_none()) {
                    let id = problem.subject.parse().ok();
                    problem.place = id.and_then(|id| self.pass.places.get(&id).cloned());
                }
                return Ok(problems);
            }
        }
    }

    /// Returns false if none is needed.
    fn begin_another_pass(&mut self, mut problems: Vec<Problem>, verdict: Verdict) -> bool {
        let Verdict { problems: mut of_links, suspects, has_overflowed, .. } = verdict;
        if self.passes_done >= 1 {
            // What has only now been read is neither sound nor proven to be damaged.
            let unread = self.standing.iter().filter(|it| !it.is_damage);
            let unread = BTreeSet::from_iter(unread.map(|it| &it.subject));
            let doubts =
                problems.extract_if(.., |it| !it.is_damage || unread.contains(&it.subject));
            let doubts = Vec::from_iter(doubts.map(|it| Problem { is_damage: false, ..it }));
            confirm_or_doubt(&mut problems, &self.standing);
            problems.extend(doubts);
        }
        if self.passes_done >= 2 {
            confirm_or_doubt(&mut of_links, &self.standing_links);
        }
        let is_needed = match self.passes_done {
            0 => !problems.is_empty() || !suspects.is_empty(),
            1 => !problems.is_empty() || !of_links.is_empty(),
            2 => !of_links.is_empty(),
            _ => false,
        };
        (self.standing, self.standing_links) = (problems, of_links);
        self.is_incomplete |= has_overflowed;
        if is_needed {
            self.passes_done += 1;
            self.pass = Pass::new(&self.roots, Links::among(suspects));
        }
        is_needed
    }

    async fn walk(
        &mut self,
        dialer: &Dialer,
        scope: &Scope,
        bookmark: &mut Bookmark,
    ) -> Result<()> {
        let what = if self.passes_done == 0 { "files checked" } else { "files checked again" };
        let (progress, mut tasks) = (output::counter(what), JoinSet::new());
        let mut idle = Vec::from_iter((0..WORKERS).map(|it| (it, AdminClient::new(dialer))));
        self.pass.jobs.extend(std::mem::take(&mut self.pass.running).into_values());
        let (mut failures, mut wasted) = (0, Duration::ZERO);
        loop {
            while !self.pass.jobs.is_empty()
                && failures < FAILURES_MAX
                && wasted < FAILURES_PATIENCE
                && let Some((worker, mut client)) = idle.pop()
            {
                let waiting = self.pass.jobs.len();
                let at =
                    if waiting > JOBS_MIXED { waiting - 1 } else { fastrand::usize(..waiting) };
                let (job, scope) = (self.pass.jobs.swap_remove(at), scope.clone());
                self.pass.running.insert(worker, job.clone());
                let began = Instant::now();
                tasks.spawn(
                    async move { (job.step(&mut client, &scope).await, worker, client, began) },
                );
            }
            let Some(done) = tasks.join_next().await else { break };
            let (found, worker, client, began) = done?;
            let job = self.pass.running.remove(&worker).expect("it was running");
            match found {
                Ok(found) => self.add(job.home, found, scope),
                Err(why) => {
                    self.skipped.push(Problem::unchecked(job.home, why));
                    self.failed.insert((job.home, job.from.clone()));
                    self.pass.running.insert(WORKERS + failures, job);
                    (failures, wasted) = (failures + 1, wasted + began.elapsed());
                }
            }
            idle.push((worker, client));
            progress.set_position(self.pass.counts.files + self.pass.counts.directories);
            if bookmark.is_due() {
                bookmark.save(self)?;
            }
        }
        progress.finish_and_clear();
        Ok(())
    }

    fn add(&mut self, home: Id, found: Findings, scope: &Scope) {
        let pass = &mut self.pass;
        pass.counts += found.counts;
        pass.problems.extend(found.problems);
        self.is_incomplete |= pass.problems.len() > PROBLEMS_MAX;
        pass.problems.truncate(PROBLEMS_MAX);
        for (name, entry) in found.names {
            pass.links.add_name(home, &name, entry);
            if self.passes_done > 0 && scope.reads(entry.id) {
                pass.places.insert(entry.id, (home, name));
            }
        }
        found.inodes.into_iter().for_each(|(id, inode)| pass.links.add_inode(id, inode));
        pass.in_doubt.extend(found.in_doubt);
        pass.usages.merge(found.usages);
        found.pages.iter().for_each(|key| pass.pages.add(key.as_bytes(), (), 1));
        let children = found.children.into_iter().filter(|home| !self.roots.contains(home));
        let jobs = found.rest.into_iter().chain(children.map(Job::new));
        pass.jobs.extend(jobs.filter(|it| !self.failed.contains(&(it.home, it.from.clone()))));
    }

    async fn list(&self, scope: &Scope, listed: &mut Listed) -> Result<()> {
        let store = &*scope.store;
        if scope.has_metadata && self.passes_done == 0 {
            listed.check_other_pages(store, self.pass.pages.clone()).await?;
            listed.check_logs(store).await?;
        } else if self.standing.iter().any(|it| it.fault == Fault::DamagedObject) {
            listed.recheck(store, &self.standing).await?;
            listed.check_logs(store).await?;
        }
        Ok(())
    }
}
