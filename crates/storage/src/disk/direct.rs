//! Reading past the page cache, with many requests in flight.

use std::{
    any::Any,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Arc, LazyLock, mpsc},
};

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use super::{FileRead, ImmutableFile, ReadVisitor, ring::Ring};

/// The alignment of every buffer, and of file ranges if the file system reports none.
const PAGE_BYTES: usize = 4096;
/// Bound on the buffer of one large read.
const MAX_BUFFER_BYTES: usize = 1 << 20;
/// Number of reads in flight without io_uring. See `journal/segment-files.md`.
const THREAD_COUNT: usize = 64;

static READ_THREADS: LazyLock<Result<rayon::ThreadPool, rayon::ThreadPoolBuildError>> =
    LazyLock::new(|| {
        tracing::warn!("io_uring is unavailable; reading segments with {THREAD_COUNT} threads");
        rayon::ThreadPoolBuilder::new()
            .num_threads(THREAD_COUNT)
            .stack_size(128 << 10)
            .thread_name(|index| format!("read-{index}"))
            .build()
    });

/// Starts the threads that replace io_uring, if that is unavailable. They inherit the priority of
/// the caller, and otherwise that of the first reader.
pub fn prepare_read_threads() {
    if Ring::take_thread_local().is_err() {
        LazyLock::force(&READ_THREADS);
    }
}

/// Memory for `O_DIRECT` reads.
#[derive(Default)]
pub(super) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` bytes at a page boundary. They keep their contents unless the buffer grows.
    pub(super) fn get_bytes(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + PAGE_BYTES {
            self.0 = vec![0; length.next_multiple_of(PAGE_BYTES) + PAGE_BYTES];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        &mut self.0[start..start + length]
    }
}

/// The aligned range of a file that covers a read.
pub(super) struct AlignedRange {
    pub(super) offset: u64,
    pub(super) length: usize,
    /// The position of the requested bytes in the range.
    pub(super) requested: Range<usize>,
}

/// A file that is opened with `O_DIRECT`.
#[derive(Clone)]
pub(super) struct DirectFile {
    pub(super) file: Arc<File>,
    alignment: usize,
}

impl DirectFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options
            .read(true)
            .custom_flags(OFlags::DIRECT.bits() as i32);
        let file = match options.open(path) {
            // A file system without a device, such as tmpfs before Linux 6.6, refuses the flag.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => File::open(path)?,
            file => file?,
        };
        // Otherwise every read checks the access time. Only the file's owner may set the flag.
        _ = rustix::fs::fcntl_getfl(&file)
            .and_then(|flags| rustix::fs::fcntl_setfl(&file, flags | OFlags::NOATIME));
        let status = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let alignment = match status.map_or(0, |status| status.stx_dio_offset_align) {
            0 => PAGE_BYTES,
            alignment => alignment as usize,
        };
        let file = Arc::new(file);
        Ok(Self { file, alignment })
    }

    pub(super) fn from_read<'a>(read: &FileRead<'a>) -> &'a Self {
        let file: &dyn Any = read.file;
        file.downcast_ref()
            .expect("the files of one call are on one disk")
    }

    pub(super) fn align_range(&self, offset: u64, length: usize) -> AlignedRange {
        let start = (offset % self.alignment as u64) as usize;
        AlignedRange {
            offset: offset - start as u64,
            length: (start + length).next_multiple_of(self.alignment),
            requested: start..start + length,
        }
    }

    /// Reads `length` bytes at `offset` on the calling thread.
    pub(super) fn read_into<'a>(
        &self,
        buffer: &'a mut AlignedBuffer,
        offset: u64,
        length: usize,
    ) -> io::Result<&'a [u8]> {
        let range = self.align_range(offset, length);
        let (bytes, mut read_bytes) = (buffer.get_bytes(range.length), 0);
        while read_bytes < range.requested.end {
            // Only the end of the file makes a read stop between two boundaries.
            if read_bytes % self.alignment != 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let offset = range.offset + read_bytes as u64;
            match self.file.read_at(&mut bytes[read_bytes..], offset) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(byte_count) => read_bytes += byte_count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(&bytes[range.requested])
    }
}

impl ImmutableFile for DirectFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, mut offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut buffer = AlignedBuffer::default();
        for chunk in bytes.chunks_mut(MAX_BUFFER_BYTES) {
            chunk.copy_from_slice(self.read_into(&mut buffer, offset, chunk.len())?);
            offset += chunk.len() as u64;
        }
        Ok(())
    }

    fn read_many(&self, reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
        match Ring::take_thread_local() {
            Ok(ring) => ring.read_many(reads, visit),
            // Container runtimes forbid io_uring by default.
            Err(_) => read_with_threads(reads, visit),
        }
    }
}

fn read_with_threads(reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
    let (sender, receiver) = mpsc::channel();
    let start_read = |index: usize| {
        let (file, sender) = (DirectFile::from_read(&reads[index]).clone(), sender.clone());
        let FileRead { offset, length, .. } = reads[index];
        let run_read = move || {
            let mut bytes = vec![0; length];
            let result = file.read_at(offset, &mut bytes).map(|()| bytes);
            // The receiver is gone only if `visit` has panicked.
            _ = sender.send((index, result));
        };
        match &*READ_THREADS {
            Ok(threads) => threads.spawn(run_read),
            Err(_) => run_read(),
        }
    };
    let mut unstarted = 0..reads.len();
    unstarted
        .by_ref()
        .take(2 * THREAD_COUNT)
        .for_each(start_read);
    for (index, result) in receiver.iter().take(reads.len()) {
        unstarted.next().map(start_read);
        match result {
            Ok(bytes) => visit(index, Ok(&bytes)),
            Err(error) => visit(index, Err(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_way_of_reading_returns_every_range_once_and_fails_past_the_end() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let directory = tempfile::tempdir().unwrap();
        let contents = [3 * MAX_BUFFER_BYTES + 7, 5000, 4096].map(|length| {
            let mut bytes = vec![0; length];
            random.fill(&mut bytes[..]);
            bytes
        });
        let files = [0, 1, 2].map(|index| {
            let path = directory.path().join(index.to_string());
            std::fs::write(&path, &contents[index]).unwrap();
            DirectFile::open(&path).unwrap()
        });
        let mut reads = Vec::from_iter((0..3000).map(|index| FileRead {
            file: &files[index % 3],
            offset: random.random_range(0..contents[index % 3].len() as u64 + 100),
            length: random.random_range(1..3000),
        }));
        (reads[0].offset, reads[0].length) = (1, contents[0].len() - 1);
        type ReadAll = fn(&[FileRead<'_>], &mut ReadVisitor<'_>);
        let methods: [ReadAll; 2] = [
            |reads, visit| reads[0].file.read_many(reads, visit),
            read_with_threads,
        ];
        for read_all in methods {
            let mut visit_counts = vec![0; reads.len()];
            read_all(&reads, &mut |index, result| {
                let start = reads[index].offset as usize;
                let expected = contents[index % 3].get(start..start + reads[index].length);
                let expected = expected.ok_or(io::ErrorKind::UnexpectedEof);
                assert!(result.map_err(|error| error.kind()) == expected, "{index}");
                visit_counts[index] += 1;
                // A visitor may run other tasks of its thread pool, which read too.
                if index == 500 {
                    read_all(&reads[1..200], &mut |_, _| ());
                }
            });
            assert_eq!(visit_counts, vec![1; reads.len()]);
        }
    }
}
