//! Frames on a link for blocks: the lengths of the header and of the body, and then those two.

use std::io::IoSlice;
use std::time::Duration;

use baton_protocol::block::OBJECT_MAX;
use baton_protocol::codec;
use bytes::{BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};

use crate::transport::Transport;
use crate::{Connection, Error, clock};

const LENGTHS: usize = 8;
const HEADER_MAX: usize = 16 << 10;
/// Headers are read through a buffer of this size. Larger reads go straight to their destination.
const BUFFER: usize = 2 << 10;
/// The reader of a long body is told of its progress after this many bytes, or after so long.
const PROGRESS: usize = super::ECHO_AFTER;
const PROGRESS_GAP: Duration = Duration::from_millis(5);

/// Some bytes of bodies, and the time that they took to arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub bytes: u64,
    pub took: Duration,
}

pub struct FrameReader(BufReader<ReadHalf<Box<dyn Transport>>>);
pub struct FrameWriter(WriteHalf<Box<dyn Transport>>);

impl Connection {
    /// For a connection whose greeting is over, and on which nothing else has been sent.
    pub fn into_frames(self) -> Result<(FrameReader, FrameWriter), Error> {
        let mut transport = self.into_transport()?;
        transport.socket().read_ahead();
        transport.gather_up_to(super::FRAME_MAX + HEADER_MAX);
        let (reader, writer) = tokio::io::split(transport);
        Ok((FrameReader(BufReader::with_capacity(BUFFER, reader)), FrameWriter(writer)))
    }
}

impl FrameReader {
    /// Returns the next header and the length of its body, which must be read or skipped next.
    pub async fn header<T: DeserializeOwned>(&mut self) -> Result<(T, usize), Error> {
        let header_len = self.0.read_u32_le().await? as usize;
        let body_len = self.0.read_u32_le().await? as usize;
        if header_len > HEADER_MAX || body_len > OBJECT_MAX as usize {
            return Err(Error::TooLong(header_len + body_len));
        }
        let mut header = vec![0; header_len];
        self.0.read_exact(&mut header).await?;
        Ok((codec::decode(&header).map_err(|_| Error::Junk)?, body_len))
    }

    pub async fn body(
        &mut self,
        len: usize,
        progress: impl FnMut(Progress),
    ) -> Result<Bytes, Error> {
        let mut body = Vec::with_capacity(len);
        self.append_body(&mut body, len, progress).await?;
        Ok(body.into())
    }

    pub async fn append_body(
        &mut self,
        body: &mut Vec<u8>,
        len: usize,
        mut progress: impl FnMut(Progress),
    ) -> Result<(), Error> {
        let (len, mut told, mut told_at) = (body.len() + len, body.len(), clock::tick());
        while body.len() < len {
            let missing = len - body.len();
            if self.0.read_buf(&mut (&mut *body).limit(missing)).await? == 0 {
                return Err(Error::Closed);
            }
            let (bytes, took) = (body.len() - told, clock::tick() - told_at);
            if bytes >= PROGRESS || took >= PROGRESS_GAP || body.len() == len {
                progress(Progress { bytes: bytes as u64, took });
                (told, told_at) = (body.len(), told_at + took);
            }
        }
        Ok(())
    }

    pub async fn skip_body(
        &mut self,
        mut len: usize,
        progress: impl Fn(usize),
    ) -> Result<(), Error> {
        while len > 0 {
            let skipped = self.0.fill_buf().await?.len().min(len);
            if skipped == 0 {
                return Err(Error::Closed);
            }
            self.0.consume(skipped);
            len -= skipped;
            progress(skipped);
        }
        Ok(())
    }
}

impl FrameWriter {
    /// The body is the pieces, one after another.
    pub async fn send(&mut self, header: &impl Serialize, body: &[Bytes]) -> Result<(), Error> {
        self.send_and_tell(header, body, drop).await
    }

    /// `progress` is told how many more bytes the connection has taken.
    pub async fn send_and_tell(
        &mut self,
        header: &impl Serialize,
        body: &[Bytes],
        progress: impl Fn(usize),
    ) -> Result<(), Error> {
        let mut head = codec::encode_onto(header, vec![0; LENGTHS]);
        let (header_len, body_len) = (head.len() - LENGTHS, body.iter().map(Bytes::len).sum());
        for (place, len) in head.chunks_mut(LENGTHS / 2).zip([header_len, body_len]) {
            place.copy_from_slice(&(len as u32).to_le_bytes());
        }
        let mut slices = vec![IoSlice::new(&head)];
        slices.extend(body.iter().map(|piece| IoSlice::new(piece)));
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            match self.0.write_vectored(unsent).await? {
                0 => return Err(Error::Closed),
                written => {
                    IoSlice::advance_slices(&mut unsent, written);
                    progress(written);
                }
            }
        }
        Ok(self.0.flush().await?)
    }
}
