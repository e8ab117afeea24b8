//! Programs that work under a lock, and carry on regardless when their client has expired.
//!
//! Each seat holds its own lock for as long as it can, and the seat before it keeps trying to take
//! that lock over. A successor that gets the lock writes all of the job's files, and then they are
//! watched. Drafts are published without a sync, as `cat new > draft && mv draft file` does it.

use super::actor::Actor;
use super::roles::any;
use super::tree::{JOBS, PUBLICATIONS};
use crate::history::{Call, File, Job, Key, Publication, Reply, SECOND, Seat, job_lock, now};

/// Which of the roles keeps a mapping dirty. On a mount it starts a process for that.
pub const MAPS: usize = 4;

pub const ROLES: [fn(&mut Actor); 13] = [
    hold_lock,
    |actor| work(actor, Job::Idle),
    |actor| work(actor, Job::Truncating),
    |actor| work(actor, Job::Owning),
    |actor| work(actor, Job::Mapping),
    truncate_by_path,
    take_over,
    watch,
    |actor| save(actor, Publication::Rename),
    |actor| save(actor, Publication::Exchange),
    |actor| save(actor, Publication::Link),
    keep_spares,
    sync_everything_again,
];

fn next_seat(actor: &Actor) -> Seat {
    (actor.seat() + 1) % actor.seats()
}

/// It lets go only after a sync has failed or been slow, and so never while its client is silent.
fn hold_lock(actor: &mut Actor) {
    let (lock, file) = (job_lock(actor.seat()), File::Job(actor.seat(), Job::Probing));
    while actor.pause(100) {
        if !actor.did(Call::AwaitLock(lock)) {
            continue;
        }
        if actor.did(Call::Open(file)) {
            // The truncate mends an earlier loss, so the syncs after it must succeed again.
            let mut fine = actor.did(Call::Truncate(file));
            while fine && actor.pause(1000) {
                let begin = now();
                fine = actor.did(Call::Write(file, 0..1))
                    && actor.did(Call::Sync(file))
                    && now() < begin + 3 * SECOND;
            }
            actor.raise_alarm();
            actor.call(Call::Close(file));
        }
        actor.call(Call::Unlock(lock));
    }
}

fn work(actor: &mut Actor, job: Job) {
    let file = File::Job(actor.seat(), job);
    while actor.pause(200) {
        let alarms = actor.alarms();
        if !actor.did(Call::Open(file)) {
            continue;
        }
        let mut fine = true;
        while fine && actor.pause(500) && actor.alarms() == alarms {
            fine = match job {
                Job::Truncating => actor.did(Call::Truncate(file)),
                Job::Owning if actor.one_in(4) => actor.did(Call::Chmod(file)),
                Job::Owning => actor.did(Call::Chown(file)),
                Job::Mapping => {
                    actor.did(Call::Store(file))
                        && (!actor.one_in(10) || actor.did(Call::Sync(file)))
                }
                _ => true,
            };
        }
        carry_on(actor, file);
        actor.call(Call::Close(file));
    }
}

/// Tries every change through a descriptor that may be from before an expiry, whatever it is told.
fn carry_on(actor: &mut Actor, file: File) {
    use Call::{Chmod, Chown, Punch, Store, Sync, Truncate, Write};
    let mut changes = match file {
        File::Job(_, Job::Mapping) => vec![Store(file)],
        _ => vec![Write(file, 0..1), Truncate(file), Punch(file), Chown(file), Chmod(file)],
    };
    actor.rng.shuffle(&mut changes);
    for call in changes.into_iter().chain([Sync(file), Sync(file)]) {
        actor.call(call);
        actor.pause(400);
    }
}

fn truncate_by_path(actor: &mut Actor) {
    let file = File::Job(actor.seat(), Job::TruncatingPath);
    while actor.pause(1000) {
        actor.call(Call::TruncatePath(file));
        actor.call(Call::Read(file, 0));
    }
}

/// It writes once each time that the lock falls free, so as not to cover up what happens afterwards.
fn take_over(actor: &mut Actor) {
    let (seat, mut written) = (next_seat(actor), false);
    while actor.pause(500) {
        let reply = actor.call(Call::Lock(job_lock(seat)));
        written &= reply != Reply::Taken;
        if reply != Reply::Done {
            continue;
        }
        for file in JOBS.map(|job| File::Job(seat, job)) {
            if !written && actor.did(Call::Open(file)) {
                for call in [Call::Write(file, 0..1), Call::Chown(file), Call::Sync(file)] {
                    actor.call(call);
                }
                actor.call(Call::Close(file));
            }
        }
        written = true;
        actor.call(Call::Unlock(job_lock(seat)));
    }
}

fn watch(actor: &mut Actor) {
    let seat = next_seat(actor);
    while actor.pause(50) {
        let (job, how) = (any(actor, JOBS), any(actor, PUBLICATIONS));
        let call = match actor.rng.u8(..4) {
            0 => Call::Get(Key::JobOwner(seat, job)),
            1 => Call::Get(Key::Saved(how)),
            _ => Call::Read(File::Job(seat, job), 0),
        };
        actor.call(call);
    }
}

/// It dawdles with its data unsent, so that a fault finds it so, and it ignores an error of `close`.
fn save(actor: &mut Actor, how: Publication) {
    while actor.pause(100) {
        let draft = File::Draft(actor.new_stamp());
        if !actor.did(Call::Open(draft)) {
            continue;
        }
        let written = actor.did(Call::Write(draft, 0..1));
        actor.pause(1000);
        actor.call(Call::Close(draft));
        if written && actor.did(Call::Put(Key::Saved(how))) {
            actor.call(Call::Get(Key::Saved(how)));
        }
    }
}

/// It makes files only while it has few, so that it has some to remove when the store is full.
fn keep_spares(actor: &mut Actor) {
    while actor.pause(1000) {
        let mut spares = Vec::new();
        while spares.len() < 60 && actor.pause(20) {
            let name = actor.new_stamp();
            if !actor.did(Call::Stock(name)) {
                break;
            }
            spares.push(name);
        }
        while let Some(name) = spares.pop().filter(|_| actor.pause(1000)) {
            actor.call(Call::Discard(name));
        }
    }
}

/// Another program's `syncfs`, which must not take an error away from the first program's.
fn sync_everything_again(actor: &mut Actor) {
    while actor.pause(0) {
        let alarms = actor.alarms();
        while actor.alarms() == alarms && actor.pause(100) {}
        actor.call(Call::SyncAll);
        actor.call(Call::SyncAll);
    }
}

pub fn audit(actor: &mut Actor) {
    for (seat, job) in (0..actor.seats()).flat_map(|seat| JOBS.map(|job| (seat, job))) {
        actor.call(Call::Read(File::Job(seat, job), 0));
        actor.call(Call::Get(Key::JobOwner(seat, job)));
    }
    for how in PUBLICATIONS {
        actor.call(Call::Get(Key::Saved(how)));
    }
}
