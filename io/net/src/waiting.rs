//! Lets a mount tell a server that is waiting for its store from a wrong address.
//!
//! Such a server has no keys yet and knows no file system, so this is apart from the greeting.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const QUESTION: &[u8; 8] = b"waiting?";
const ANSWER: &[u8; 8] = b"waiting.";
const PATIENCE: Duration = Duration::from_secs(2);
const CALLERS_AT_ONCE: usize = 256;

/// Hangs up on any other caller, who then goes on as if nobody listened.
pub async fn say_so(listener: &TcpListener) -> Infallible {
    let answer = async |mut stream: TcpStream| {
        if hear(&mut stream).await? == *QUESTION {
            stream.write_all(ANSWER).await?;
        }
        io::Result::Ok(())
    };
    let callers = futures::stream::repeat(()).then(|()| listener.accept());
    let serve = async |caller: io::Result<(TcpStream, _)>| match caller {
        Ok((stream, _)) => drop(timeout(PATIENCE, answer(stream)).await),
        Err(_) => sleep(PATIENCE).await,
    };
    callers.for_each_concurrent(CALLERS_AT_ONCE, serve).await;
    unreachable!("callers never end")
}

pub async fn is_any_waiting(addresses: &[String]) -> bool {
    let ask = async |address: &String| {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(QUESTION).await?;
        hear(&mut stream).await
    };
    let answers = addresses.iter().map(|address| timeout(PATIENCE, ask(address)));
    let answers = futures::future::join_all(answers).await;
    answers.iter().any(|answer| matches!(answer, Ok(Ok(word)) if word == ANSWER))
}

async fn hear(stream: &mut TcpStream) -> io::Result<[u8; 8]> {
    let mut word = [0; 8];
    stream.read_exact(&mut word).await.map(|_| word)
}
