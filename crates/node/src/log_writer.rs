//! A log destination that never blocks or fails its caller.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

/// Bound on the lines that wait for the destination.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The time that an exiting process waits for its log destination.
pub(crate) const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

static STARTED_WRITERS: Mutex<Vec<LogWriter>> = Mutex::new(Vec::new());

/// Waits for the queued lines of every log writer of this process, which is about to be replaced.
pub(crate) fn flush_log_writers() {
    (STARTED_WRITERS.lock().iter()).for_each(LogWriter::wait_until_written);
}

/// Returns the number of lines that the log writers of this process have dropped.
pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

#[derive(Debug, Default)]
struct Queue {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that are being written.
    byte_count: usize,
    has_last_line: bool,
}

impl Queue {
    fn push_line(&mut self, line: &[u8]) {
        self.byte_count += line.len();
        self.lines.push(line.to_vec());
    }
}

#[derive(Debug, Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// Queues each write as one line for a thread of its own. A line that the queue or the destination
/// refuses is dropped and counted in `kiroa_dropped_log_lines_total`.
#[derive(Clone, Debug)]
pub struct LogWriter(Arc<Shared>);

impl LogWriter {
    /// Starts the thread that writes to `destination` until the process ends.
    pub fn start(mut destination: impl Write + Send + 'static) -> io::Result<Self> {
        let writer = Self(Arc::default());
        let shared = writer.0.clone();
        let write_lines = move || {
            loop {
                let mut queue = shared.queue.lock();
                (shared.changed).wait_while(&mut queue, |queue| queue.lines.is_empty());
                let lines = std::mem::take(&mut queue.lines);
                drop(queue);
                // One write for each line, because several nodes may share the destination.
                for line in lines {
                    if destination.write_all(&line).is_err() {
                        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
                    }
                    shared.queue.lock().byte_count -= line.len();
                }
                shared.changed.notify_all();
            }
        };
        (thread::Builder::new().name("logging".into())).spawn(write_lines)?;
        STARTED_WRITERS.lock().push(writer.clone());
        Ok(writer)
    }

    /// Queues `line` even if the queue is full, and drops all later ones.
    pub fn write_last_line(&self, line: &[u8]) {
        let mut queue = self.0.queue.lock();
        queue.push_line(line);
        queue.has_last_line = true;
        self.0.changed.notify_all();
    }

    /// Waits up to 1 s until every queued line is written. Call it before the process exits.
    pub fn wait_until_written(&self) {
        let is_pending = |queue: &mut Queue| queue.byte_count > 0;
        (self.0.changed).wait_while_for(&mut self.0.queue.lock(), is_pending, FLUSH_TIMEOUT);
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.0.queue.lock();
        if queue.has_last_line || queue.byte_count + line.len() > MAX_QUEUED_BYTES {
            DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        } else {
            queue.push_line(line);
            self.0.changed.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn blocked_destination_loses_only_counted_lines() {
        let (reader, destination) = io::pipe().unwrap();
        let mut writer = LogWriter::start(destination).unwrap();
        let line_count = 2 * MAX_QUEUED_BYTES / 1024;
        for index in 0..line_count {
            let line = format!("{index:1023}\n");
            writer.write_all(line.as_bytes()).unwrap();
        }
        writer.wait_until_written();
        let dropped_count = count_dropped_lines() as usize;
        assert!((1..=line_count / 2).contains(&dropped_count));
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        let indexes: Vec<usize> = (lines.by_ref().take(line_count - dropped_count))
            .map(|line| line.trim().parse().unwrap())
            .collect();
        assert!(indexes.is_sorted());
        writer.write_all(b"resumed\n").unwrap();
        assert_eq!(lines.next().unwrap(), "resumed");

        let filler = format!("{:1023}\n", "filler");
        (0..line_count).for_each(|_| writer.write_all(filler.as_bytes()).unwrap());
        writer.write_last_line(format!("{:2047}\n", "cause").as_bytes());
        assert!(lines.by_ref().any(|line| line.starts_with("cause")));
        writer.write_all(b"late\n").unwrap();
        writer.write_last_line(b"end\n");
        assert_eq!(lines.next().unwrap(), "end");
    }
}
