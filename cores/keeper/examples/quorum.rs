//! Times the keepers' cores on real files and loopback sockets, with three syncs of three and with two.
//!
//!     cargo run --profile sim -p baton-keeper --example quorum -- DIRECTORY
//!
//! Each keeper and each writer is a thread. Records have 600 bytes, and there is no TLS. A drain replaces a
//! file in the same directory, with two syncs. journal/keepers.md has the figures.

#![allow(clippy::disallowed_methods, reason = "this is a driver, and no core")]

#[cfg(debug_assertions)]
fn main() {
    bench::main(std::env::args().nth(1).expect("a directory").as_ref());
}

#[cfg(not(debug_assertions))]
fn main() {
    eprintln!("A release build has no switches. Use --profile sim.");
}

#[cfg(debug_assertions)]
mod bench {
    use std::collections::BTreeMap;
    use std::fs::File;
    use std::io::Write as _;
    use std::net::SocketAddr;
    use std::os::unix::fs::FileExt;
    use std::path::Path;
    use std::time::{Duration, Instant};

    use baton_keeper::keeper::{Effect, Link};
    use baton_keeper::log::{Limits, Listed, Setup};
    use baton_keeper::message::{DiskId, Life};
    use baton_keeper::{FromKeeper, Keeper, KeeperName, Replicated, ToKeeper};
    use baton_log::{Answer, Event, Log, Output};
    use baton_protocol::codec::{decode, encode_onto};
    use baton_protocol::sabotage::{Defence, without};
    use baton_protocol::store::{StoreOp, Version};
    use baton_protocol::{Level, ShardId, Tick};
    use bytes::Bytes;
    use serde::Serialize;
    use serde::de::DeserializeOwned;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::mpsc;

    const RING_BYTES: usize = 64 << 20;
    const RUN: Duration = Duration::from_secs(3);

    #[derive(Clone, Copy, Debug)]
    struct Load {
        syncs: u8,
        writers: u16,
        /// One keeper does nothing from the first second on.
        freezes: bool,
    }

    pub fn main(directory: &Path) {
        let directory = tempfile::tempdir_in(directory).unwrap();
        let directory = directory.path();
        for round in 0..3 {
            print!("load {}", std::fs::read_to_string("/proc/loadavg").unwrap());
            report("a bare sync", bare_syncs(directory, 1));
            report("a bare sync, three at once", bare_syncs(directory, 3));
            for (writers, freezes) in [(1, false), (24, false), (1, true)] {
                for syncs in if round == 1 { [2, 3] } else { [3, 2] } {
                    let load = Load { syncs, writers, freezes };
                    report(&format!("{load:?}"), play(directory, load));
                }
            }
        }
    }

    fn report(what: &str, mut waits: Vec<Duration>) {
        waits.sort();
        let [p50, p99, most] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        let rate = waits.len() as u64 / RUN.as_secs();
        println!("{what}: {rate} a second, p50 {p50:.2?}, p99 {p99:.2?}, most {most:.2?}");
    }

    fn ring(directory: &Path, number: usize) -> File {
        let mut file = File::create(directory.join(format!("ring-{number}"))).unwrap();
        (0..RING_BYTES / 4096).for_each(|_| file.write_all(&[0; 4096]).unwrap());
        file.sync_all().unwrap();
        file
    }

    fn bare_syncs(directory: &Path, threads: usize) -> Vec<Duration> {
        let rings = Vec::from_iter((0..threads).map(|it| ring(directory, it)));
        let end = Instant::now() + RUN;
        let sync = |file: &File, offset| {
            let began = Instant::now();
            file.write_all_at(&[1; 4096], offset).and_then(|()| file.sync_data()).unwrap();
            (began < end).then(|| began.elapsed())
        };
        let offsets = || (0..RING_BYTES as u64).step_by(4096).cycle();
        std::thread::scope(|scope| {
            let start = |file| {
                scope.spawn(move || Vec::from_iter(offsets().map_while(|it| sync(file, it))))
            };
            Vec::from_iter(rings.iter().map(start))
                .into_iter()
                .flat_map(|it| it.join().unwrap())
                .collect()
        })
    }

    fn on_this_thread<T>(work: impl Future<Output = T>) -> T {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
    }

    fn play(directory: &Path, load: Load) -> Vec<Duration> {
        let rings = [0, 1, 2].map(|it| ring(directory, it));
        let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let began = Instant::now();
        std::thread::scope(|scope| {
            for (number, (ring, listener)) in rings.into_iter().zip(listeners).enumerate() {
                let freezes_at = (load.freezes && number == 0).then_some(began + RUN / 3);
                scope.spawn(move || on_this_thread(keep(ring, listener, load.writers, freezes_at)));
            }
            let start = |shard| {
                let write =
                    move || on_this_thread(write(directory, ShardId(shard), addresses, load));
                scope.spawn(move || {
                    if load.syncs == 2 { without(Defence::AllMembersSync, write) } else { write() }
                })
            };
            Vec::from_iter((0..load.writers).map(start))
                .into_iter()
                .flat_map(|it| it.join().unwrap())
                .collect()
        })
    }

    /// Passes what arrives to `inputs`, and returns the queue of what is to be sent.
    fn connect<In: DeserializeOwned, Out: Serialize + Send + 'static, Input: Send + 'static>(
        stream: TcpStream,
        inputs: mpsc::Sender<Input>,
        wrap: impl Fn(In) -> Input + Send + 'static,
    ) -> mpsc::Sender<Out> {
        stream.set_nodelay(true).unwrap();
        let (reader, mut writer) = stream.into_split();
        tokio::spawn(async move {
            let mut reader = BufReader::new(reader);
            while let Ok(len) = reader.read_u32().await {
                let mut frame = vec![0; len as usize];
                reader.read_exact(&mut frame).await.ok()?;
                let input = wrap(decode(&frame).unwrap());
                inputs.send(input).await.ok()?;
            }
            Some(())
        });
        let (queue, mut queued) = mpsc::channel::<Out>(1024);
        tokio::spawn(async move {
            while let Some(message) = queued.recv().await {
                let mut frame = encode_onto(&message, vec![0; 4]);
                let len = frame.len() as u32 - 4;
                frame[..4].copy_from_slice(&len.to_be_bytes());
                writer.write_all(&frame).await.ok()?;
            }
            Some(())
        });
        queue
    }

    async fn keep(
        ring: File,
        listener: std::net::TcpListener,
        writers: u16,
        freezes_at: Option<Instant>,
    ) {
        let (life, disk) = (Life(fastrand::u64(..)), DiskId(fastrand::u64(..)));
        let mut keeper = Keeper::start(&vec![0; RING_BYTES], life, disk).unwrap();
        let (mut out, mut links, mut arrived) = (Vec::new(), Vec::new(), Vec::new());
        keeper.heard(Link(u64::MAX), ToKeeper::Found { file_system: 1, replaces: None }, &mut out);
        listener.set_nonblocking(true).unwrap();
        let (listener, (inputs, mut input)) =
            (TcpListener::from_std(listener).unwrap(), mpsc::channel(1024));
        for link in (0..writers.into()).map(Link) {
            links.push(connect(
                listener.accept().await.unwrap().0,
                inputs.clone(),
                move |it: ToKeeper| (link, it),
            ));
        }
        drop(inputs);
        while input.recv_many(&mut arrived, 1024).await > 0 {
            if freezes_at.is_some_and(|at| at < Instant::now()) {
                return std::thread::sleep(RUN * 3 / 4);
            }
            arrived.drain(..).for_each(|(link, message)| keeper.heard(link, message, &mut out));
            keeper.poll(&mut out);
            while !out.is_empty() {
                for effect in std::mem::take(&mut out) {
                    match effect {
                        Effect::Send { link, message } => {
                            _ = links.get(link.0 as usize).map(|it| it.try_send(message).ok())
                        }
                        Effect::Write(it) => {
                            ring.write_all_at(&it.bytes, it.offset)
                                .and_then(|()| ring.sync_data())
                                .unwrap();
                            keeper.synced(&mut out);
                        }
                    }
                }
            }
        }
    }

    enum Input {
        Heard(KeeperName, FromKeeper),
        Stored(baton_log::Tag, Answer),
    }

    fn store(directory: &Path, op: StoreOp) -> Answer {
        let StoreOp::Put { key, body, .. } = op else { return Answer::Missing };
        let mut file = tempfile::NamedTempFile::new_in(directory).unwrap();
        file.write_all(&body).and_then(|()| file.as_file().sync_all()).unwrap();
        file.persist(directory.join(key.replace('/', "-"))).unwrap();
        File::open(directory).and_then(|it| it.sync_all()).unwrap();
        Answer::Won(Version(String::new()))
    }

    /// Appends one record after the other, and returns how long each took to be committed.
    async fn write(
        directory: &Path,
        shard: ShardId,
        addresses: [SocketAddr; 3],
        load: Load,
    ) -> Vec<Duration> {
        let mut limits = Limits::of_read_lease(Duration::from_secs(2));
        if load.syncs == 2 {
            // That design waits for no member, so none is ever late.
            limits.late = Duration::from_secs(60);
        }
        let setup = Setup {
            file_system: 1,
            shard,
            term: 1,
            nonce: 1,
            level: Level::NEWEST,
            first: Some(0),
            limits,
        };
        let (mut log, mut out, mut links) = (Replicated::new(setup), Vec::new(), BTreeMap::new());
        let (inputs, mut input) = mpsc::channel(1024);
        for address in addresses {
            let name = KeeperName::from(&address.to_string()[..]);
            let (stream, from) = (TcpStream::connect(address).await.unwrap(), name.clone());
            links.insert(
                name,
                connect(stream, inputs.clone(), move |it| Input::Heard(from.clone(), it)),
            );
        }
        log.set_keepers(
            links.keys().map(|it| Listed { name: it.clone(), machine: it.to_string() }).collect(),
        );
        let (began, record) = (Instant::now(), Bytes::from(vec![7; 600]));
        let clock = || Tick(began.elapsed().as_nanos() as u64);
        log.read(clock(), 0, &mut out);
        let (mut next, mut sent, mut waits) = (1, None::<Instant>, Vec::new());
        while began.elapsed() < RUN {
            if log.progress().committed == next && log.window(clock()) > 0 {
                waits.extend(sent.replace(Instant::now()).map(|it| it.elapsed()));
                log.append(clock(), next, record.clone(), &mut out);
                next += 1;
            }
            let mut wake_at = log.poll(clock(), &mut out);
            log.take_messages()
                .into_iter()
                .for_each(|(to, message)| _ = links[&to].try_send(message));
            for output in std::mem::take(&mut out) {
                match output {
                    Output::Store { tag, op } => {
                        let (directory, inputs) = (directory.to_owned(), inputs.clone());
                        tokio::task::spawn_blocking(move || {
                            inputs.blocking_send(Input::Stored(tag, store(&directory, op))).ok()
                        });
                    }
                    Output::Event(Event::End) => {
                        log.fence(clock(), 0, record.clone(), &mut out);
                        wake_at = Some(Tick(0));
                    }
                    Output::Event(Event::Fenced { .. }) => {}
                    other => panic!("{other:?}"),
                }
            }
            match tokio::time::timeout(wake_at.map_or(RUN, |it| it - clock()), input.recv()).await {
                Ok(Some(Input::Heard(from, message))) => {
                    log.heard(clock(), &from, message, &mut out)
                }
                Ok(Some(Input::Stored(tag, answer))) => log.stored(clock(), tag, answer, &mut out),
                Ok(None) | Err(_) => {}
            }
        }
        waits
    }
}
