//! Child processes, and waiting with a timeout.

use std::{
    fs,
    process::{Child, Command, Output},
    thread,
    time::{Duration, Instant},
};

use tempfile::NamedTempFile;

/// Only a hung test reaches it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A child process that is killed when the test ends.
pub(crate) struct Process(pub(crate) Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Runs `command` to its end. After [`TIMEOUT`], it kills the process and panics with its log.
#[track_caller]
fn run_with_timeout(command: &mut Command) -> Output {
    // Unlike pipes, files need no concurrent reader.
    let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
    command.stdout(stdout.reopen().unwrap());
    command.stderr(stderr.reopen().unwrap());
    let mut process = Process(command.spawn().unwrap());
    let mut status = None;
    poll_until(|| {
        status = process.0.try_wait().unwrap();
        status.is_some()
    });
    let [stdout, stderr] = [stdout, stderr].map(|file| fs::read(file).unwrap());
    let Some(status) = status else {
        let log = String::from_utf8_lossy(&stderr);
        panic!("{command:?} did not end within {TIMEOUT:?}: {log}");
    };
    Output {
        status,
        stdout,
        stderr,
    }
}

/// Runs `command`, which must fail with an error that contains `cause`.
#[track_caller]
pub(crate) fn assert_refused(command: &mut Command, cause: &str) -> Output {
    let output = run_with_timeout(command);
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code().is_some_and(|code| code != 0),
        "{command:?}: {}: {log}",
        output.status
    );
    assert!(log.contains(cause), "expected {cause:?} in: {log}");
    output
}

/// Returns whether `is_satisfied` returns true within [`TIMEOUT`].
fn poll_until(mut is_satisfied: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}

#[track_caller]
pub(crate) fn wait_until(description: &str, is_satisfied: impl FnMut() -> bool) {
    assert!(
        poll_until(is_satisfied),
        "timeout while waiting until {description}"
    );
}
