//! What a read that a program waits for has to wait behind.

use baton_net::blocks::{FRAME_MAX, LINK_WINDOW};
use baton_protocol::Ino;
use baton_protocol::block::{PartRead, Span};
use futures::FutureExt;

use super::*;

/// The store has all blocks of these sessions, and gives those of the second only when it is told to.
const QUICK: SessionId = SessionId(1);
const SLOW: SessionId = SessionId(2);
const BLOCK: u32 = 4 << 20;
const STRIPE: u32 = 64 << 10;

fn bytes_of(number: u64, len: u64) -> Bytes {
    (0..len).map(|at| (at % 251 + number) as u8).collect()
}

pub async fn stored(op: StoreOp, turns: &Semaphore) -> StoreReply {
    let StoreOp::GetRange { key, len, .. } = op else { return StoreReply::Missing };
    let Some((_, block)) = BlockId::from_key(&key) else { return StoreReply::Missing };
    match block.session {
        QUICK => {}
        SLOW => turns.acquire().await.unwrap().forget(),
        _ => return StoreReply::Missing,
    }
    StoreReply::Found { body: bytes_of(block.number, len), version: Version(String::new()) }
}

/// The first `len` bytes of a block. A program waits for a single stripe.
fn read(file: u64, session: SessionId, number: u64, len: u32) -> Request {
    let (file, block) = (Id::ROOT.file(Ino(file)), BlockId { session, token: Token(1), number });
    let (span, is_awaited) = (Span { start: 0, end: len }, len == STRIPE);
    let read = PartRead {
        file,
        block,
        block_len: BLOCK,
        needed: span,
        wanted: span,
        is_awaited,
        saves: 0,
    };
    Request::Part { read, bid: Duration::ZERO, width: u8::MAX }
}

async fn check(link: &BlockLink, request: Request) {
    let Request::Part { read, .. } = request else { unreachable!() };
    let (_, body) = timeout(HANG, link.call(request, Bytes::new())).await.unwrap().unwrap();
    assert!(body == bytes_of(read.block.number, request.cost(0).into()));
}

#[tokio::test]
async fn a_tile_passes_read_ahead_that_fills_a_window_and_a_gateways_memory() {
    let site = Site::start();
    let address = site.door(1).await;
    let (link, other) = (site.link(&address), site.link(&address));
    let mut ahead = join_all((0..80).map(|it| check(&link, read(10, SLOW, it, BLOCK / 8)))).boxed();
    tokio::select! {
        _ = &mut ahead => panic!("the store has answered unasked"),
        () = until(|| site.gateway.traffic().throttled >= 40) => {}
    }
    check(&link, read(11, QUICK, 1, STRIPE)).await;
    check(&other, read(11, QUICK, 2, STRIPE)).await;
    site.store.turns.add_permits(80);
    ahead.await;
    until(|| site.gateway.traffic().buffer_bytes == 0).await;
}

#[tokio::test]
async fn a_tile_passes_long_answers_that_are_on_their_way() {
    let site = Site::start();
    let connection = site.dialer.call_at(&site.door(1).await, Purpose::Blocks).await.unwrap();
    let (mut reader, mut writer) = connection.into_frames().unwrap();
    for (number, len) in [(1, BLOCK), (2, BLOCK), (3, STRIPE)] {
        writer.send(&Call { number, request: read(10, QUICK, number, len) }, &[]).await.unwrap();
        until(|| site.gateway.traffic().reads == number).await;
    }
    let mut passed = 0;
    loop {
        match reader.header::<Answer>().await.unwrap() {
            (Answer { reply: Some((3, _)), .. }, _) => break,
            (_, len) => passed += reader.body(len, drop).await.unwrap().len(),
        }
    }
    assert!(passed <= 4 * FRAME_MAX, "it came after {passed} bytes");
}

#[tokio::test]
async fn a_second_stream_takes_turns_with_one_that_has_filled_the_window() {
    let site = Site::start();
    let (link, ended) = (site.link(&site.door(1).await), Mutex::new(Vec::new()));
    let window = u64::from(LINK_WINDOW) / MIB as u64;
    let files = (0..3 * window).map(|_| 10).chain([11]).zip(0..);
    let reads = files.map(|(file, number)| {
        check(&link, read(file, QUICK, number, MIB as u32))
            .map(move |()| file)
            .map(|it| ended.lock().push(it))
    });
    // Each call has its place in line before any is answered.
    tokio::task::unconstrained(join_all(reads)).await;
    let place = ended.lock().iter().position(|file| *file == 11).unwrap() as u64;
    assert!(place < 2 * window, "it came after {place} others");
}

#[tokio::test]
async fn frames_that_fit_no_answer_break_the_link() {
    let part = |rest| Reply::Part {
        sent: Span::default(),
        wants_echo: false,
        hint: Default::default(),
        rest,
    };
    let lies = [
        vec![(1, Reply::More, 10)],
        vec![(1, part(u32::MAX), 10)],
        vec![(2, part(10), 10)],
        vec![(1, part(10), 10), (1, Reply::More, 11)],
        vec![(1, part(10), 10), (1, part(0), 10)],
    ];
    for frames in lies {
        let (site, listener) = (Site::start(), baton_net::listen("127.0.0.1:0").await.unwrap());
        let link = site.link(&listener.local_addr().unwrap().to_string());
        let liar = async {
            let key = Authority::new(0).unwrap().for_own_use("test").unwrap();
            let arrival =
                Admission::new(&key, false).accept(listener.accept().await.unwrap().0).await;
            let Ok(Arrival::Caller { mut connection, .. }) = arrival else { panic!("no caller") };
            connection.send(&baton_net::greeting::Welcome::Accepted { term: 0 }).await.unwrap();
            let (mut reader, mut writer) = connection.into_frames().unwrap();
            reader.header::<Call>().await.unwrap();
            for (number, reply, len) in frames {
                let (reply, received) = (Some((number, reply)), Default::default());
                let answer = Answer { reply, is_stalled: false, is_crowded: false, received };
                writer.send(&answer, &[vec![0; len].into()]).await.unwrap();
            }
            (reader, writer)
        };
        let call = timeout(HANG, link.call(read(10, QUICK, 1, STRIPE), Bytes::new()));
        assert!(tokio::join!(call, liar).0.unwrap().is_err());
    }
}
