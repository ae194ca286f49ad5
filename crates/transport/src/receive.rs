//! Splitting a byte stream into frames.

use std::{io, time::Duration};

use kiroa_protocol::{Frame, MAX_FRAME_BYTES};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::Instant,
};

use crate::send::{MAX_RETAINED_BUFFER_BYTES, PREFIX_BYTES};

/// The plaintext size of a TLS record. The buffer grows only as bytes arrive.
const MIN_READ_BYTES: usize = 16 << 10;
/// A frame whose bytes arrive for longer is reported at this interval.
const PARTIAL_FRAME_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct FrameReader<R> {
    stream: R,
    buffer: Vec<u8>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(crate) fn new(stream: R) -> Self {
        Self {
            stream,
            buffer: Vec::new(),
        }
    }

    /// Waits for at least one frame, passes every complete one to `accept_frame`, and returns the
    /// number of bytes consumed. It calls `report_partial_frame` while a frame arrives slowly.
    pub(crate) async fn read_frames(
        &mut self,
        mut accept_frame: impl FnMut(Frame),
        mut report_partial_frame: impl FnMut(),
    ) -> io::Result<usize> {
        let (mut offset, mut reported_at) = (0, None);
        while offset == 0 {
            self.buffer.reserve(MIN_READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            while let Some(encoded) = find_frame(&self.buffer[offset..])? {
                accept_frame(Frame::decode(encoded).map_err(io::Error::other)?);
                offset += PREFIX_BYTES + encoded.len();
            }
            if offset == 0
                && reported_at.get_or_insert_with(Instant::now).elapsed() >= PARTIAL_FRAME_INTERVAL
            {
                reported_at = Some(Instant::now());
                report_partial_frame();
            }
        }
        self.buffer.drain(..offset);
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        Ok(offset)
    }
}

/// Returns the encoding of the first frame if it is complete.
fn find_frame(bytes: &[u8]) -> io::Result<Option<&[u8]>> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else {
        return Ok(None);
    };
    match u32::from_le_bytes(*prefix) as usize {
        length if length > MAX_FRAME_BYTES => Err(io::Error::other(format!(
            "frame length {length} is above the limit of {MAX_FRAME_BYTES}"
        ))),
        length => Ok(rest.get(..length)),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn read_error(bytes: &[u8]) -> String {
        let mut reader = FrameReader::new(bytes);
        let error = reader
            .read_frames(|frame| panic!("unexpected {frame:?}"), || {})
            .await
            .unwrap_err();
        assert!(reader.buffer.capacity() <= 4 * MIN_READ_BYTES);
        error.to_string()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_frame_that_arrives_slowly_is_reported_before_its_end() {
        let frame = Frame {
            padding: vec![0; 1000].into(),
            ..Frame::default()
        }
        .encode(Vec::new());
        let bytes = [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat();
        for (pause, expected_count) in [(Duration::from_millis(1), 0), (PARTIAL_FRAME_INTERVAL, 3)]
        {
            let (mut writer, stream) = tokio::io::duplex(bytes.len());
            let write_parts = async {
                for part in bytes.chunks(bytes.len().div_ceil(5)) {
                    writer.write_all(part).await.unwrap();
                    tokio::time::sleep(pause).await;
                }
            };
            let (mut reader, mut report_count) = (FrameReader::new(stream), 0);
            let (result, ()) =
                tokio::join!(reader.read_frames(drop, || report_count += 1), write_parts);
            assert_eq!(
                (result.unwrap(), report_count),
                (bytes.len(), expected_count)
            );
        }
    }

    #[tokio::test]
    async fn invalid_frames_fail_without_a_large_allocation() {
        assert!(
            read_error(&u32::MAX.to_le_bytes())
                .await
                .contains("above the limit")
        );
        assert!(
            read_error(&(MAX_FRAME_BYTES as u32).to_le_bytes())
                .await
                .contains("end of file")
        );
        assert!(read_error(&[0, 0, 0, 0]).await.contains("malformed"));
        assert!(
            read_error(&[3, 0, 0, 0, 255, 255, 255])
                .await
                .contains("malformed")
        );
    }
}
