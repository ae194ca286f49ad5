//! Runs nodes as child processes.

use std::{
    collections::BTreeMap,
    env,
    ffi::{CString, OsString},
    fs::{self, File},
    io,
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::mpsc,
    thread,
};

use kiroa_types::NodeId;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};

use crate::{NodeError, build::EXECUTABLE_PATH};

/// The environment variable with the process id of a node's supervisor.
const SUPERVISOR_VARIABLE: &str = "KIROA_SUPERVISOR_PID";

/// Makes the end of the supervisor, if there is one, kill this process. The supervisor has asked for
/// that, but the kernel forgets it when it executes a file with capabilities.
pub(crate) fn bind_to_supervisor() -> Result<(), NodeError> {
    let parse_pid = |text: String| Pid::from_raw(text.parse::<u32>().ok()?.try_into().ok()?);
    let Some(supervisor) = env::var(SUPERVISOR_VARIABLE).ok().and_then(parse_pid) else {
        return Ok(());
    };
    process::set_parent_process_death_signal(Some(Signal::KILL))
        .map_err(|error| NodeError::Resource(error.into()))?;
    // The parent may be a wrapper program, so another parent alone is no evidence.
    match process::test_kill_process(supervisor) {
        Err(rustix::io::Errno::SRCH) => Err(NodeError::SupervisorEnded(supervisor.as_raw_pid())),
        _ => Ok(()),
    }
}

/// Makes the kernel kill the process of `command` when the thread that spawns it ends.
pub fn bind_to_parent(command: &mut Command) {
    let parent = process::getpid();
    command.env(SUPERVISOR_VARIABLE, parent.as_raw_pid().to_string());
    let request_signal = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        match process::getppid() == Some(parent) {
            true => Ok(()),
            false => Err(io::ErrorKind::BrokenPipe.into()),
        }
    };
    // SAFETY: the closure makes two system calls and neither allocates nor takes a lock.
    unsafe { command.pre_exec(request_signal) };
}

/// Names the process after its first argument. The kernel names it `exe` if it was started as
/// [`EXECUTABLE_PATH`].
pub(crate) fn restore_process_name() {
    let program = PathBuf::from(env::args_os().next().unwrap_or_default());
    if let Some(Ok(name)) = (program.file_name()).map(|name| CString::new(name.as_bytes())) {
        rustix::thread::set_name(&name).ok();
    }
}

/// Replaces this process with a new start of its program. Returns only after a failure.
pub(crate) fn restart_process() -> io::Error {
    // `Command::exec` would first restore the default action of SIGPIPE, so a thread that still writes
    // to a closed connection would kill the process.
    let convert_text = |text: OsString| CString::new(text.as_bytes()).expect("it was a C string");
    let path = convert_text(EXECUTABLE_PATH.into());
    let arguments = Vec::from_iter(env::args_os().map(convert_text));
    let pointers = arguments.iter().map(|argument| argument.as_ptr());
    let pointers = Vec::from_iter(pointers.chain([std::ptr::null()]));
    crate::log_writer::flush_log_writers();
    crate::signals::stop_delaying_signals();
    // SAFETY: the strings outlive the call, and a null pointer ends their list.
    unsafe { libc::execv(path.as_ptr(), pointers.as_ptr()) };
    io::Error::last_os_error()
}

/// How a [`Supervisor`] starts nodes.
#[derive(Clone, Debug, Default)]
pub struct SupervisorOptions {
    /// A program that accepts `node --dir DIRECTORY --name NAME`; `None` selects the running one,
    /// whatever happens to its file.
    pub program: Option<PathBuf>,
    /// Further arguments for every node, such as `--inject-latency=500us`.
    pub arguments: Vec<OsString>,
    /// The directory in which each node appends to `NAME.log`; `None` shares this process's
    /// standard error.
    pub log_directory: Option<PathBuf>,
}

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The processes of a cluster's nodes. They are killed when this value is dropped, and by the
/// kernel when this process ends in any way. It restarts nothing by itself.
#[derive(Debug)]
pub struct Supervisor {
    directory: PathBuf,
    program: PathBuf,
    options: SupervisorOptions,
    children: BTreeMap<NodeId, Child>,
    has_process_groups: bool,
    /// The kernel kills a child when the *thread* that spawned it ends, so one thread spawns all.
    spawner: mpsc::Sender<SpawnRequest>,
}

impl Supervisor {
    /// Creates a supervisor without processes for the cluster in `directory`.
    pub fn new(directory: impl AsRef<Path>, options: SupervisorOptions) -> io::Result<Self> {
        let program = options.program.clone().map_or_else(env::current_exe, Ok)?;
        options
            .log_directory
            .iter()
            .try_for_each(fs::create_dir_all)?;
        let (spawner, requests) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new()
            .name("spawner".into())
            .spawn(move || {
                for (mut command, reply) in requests {
                    drop(reply.send(command.spawn()));
                }
            })?;
        Ok(Self {
            directory: directory.as_ref().to_owned(),
            program,
            options,
            children: BTreeMap::new(),
            has_process_groups: false,
            spawner,
        })
    }

    /// Starts each node in its own process group, as [`Self::pause_node`] requires. In this
    /// process's group, a paused node gets SIGHUP when the shell that started this process ends.
    #[must_use]
    pub fn with_process_groups(mut self) -> Self {
        self.has_process_groups = true;
        self
    }

    /// Starts each of `nodes`, without waiting until it serves.
    pub fn start_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> io::Result<()> {
        nodes.into_iter().try_for_each(|node| self.start_node(node))
    }

    /// Starts `node`, which must not be running.
    pub fn start_node(&mut self, node: NodeId) -> io::Result<()> {
        self.start_node_with(node, &[])
    }

    /// Starts `node` with `extra_arguments`, such as `--enable-fault-control`, for this start only.
    pub fn start_node_with(&mut self, node: NodeId, extra_arguments: &[&str]) -> io::Result<()> {
        if let Some(child) = self.children.get_mut(&node)
            && child.try_wait()?.is_none()
        {
            return Err(io::Error::other(format!("{node} is already running")));
        }
        let mut command =
            Command::new((self.options.program.as_deref()).unwrap_or(EXECUTABLE_PATH.as_ref()));
        command
            .arg0(&self.program)
            .arg("node")
            .arg("--dir")
            .arg(&self.directory)
            .arg("--name")
            .arg(node.to_string());
        command.args(&self.options.arguments).args(extra_arguments);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        if self.has_process_groups {
            command.process_group(0);
        }
        if let Some(path) = self.get_log_path(node) {
            match File::options().create(true).append(true).open(&path) {
                Ok(file) => _ = command.stderr(file),
                Err(error) => tracing::warn!(
                    %node, ?path, %error,
                    "cannot open the log file; the node logs to standard error"
                ),
            }
        }
        bind_to_parent(&mut command);
        let (reply, result) = mpsc::channel();
        drop(self.spawner.send((command, reply)));
        let child = result.recv().map_err(io::Error::other)?.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot run {}: {error}", self.program.display()),
            )
        })?;
        self.children.insert(node, child);
        Ok(())
    }

    /// Sends SIGKILL to `node`, if it is running, and waits for its exit.
    pub fn kill_node(&mut self, node: NodeId) -> io::Result<()> {
        self.kill_nodes([node])
    }

    /// Sends SIGKILL to all of `nodes` that are running, then waits for their exits.
    pub fn kill_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> io::Result<()> {
        let mut children: Vec<_> = nodes
            .into_iter()
            .filter_map(|node| self.children.remove(&node))
            .collect();
        children.iter_mut().try_for_each(Child::kill)?;
        children
            .iter_mut()
            .try_for_each(|child| child.wait().map(drop))
    }

    /// Sends SIGTERM to all of `nodes` that are running, resumes the paused ones, and waits for their
    /// exits. There is no deadline, because a state node limits its own stop unless it is repairing files.
    pub fn stop_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> io::Result<()> {
        let nodes: Vec<_> = nodes.into_iter().collect();
        let mut children: Vec<_> = (self.children.iter_mut())
            .filter_map(|(node, child)| nodes.contains(node).then_some(child))
            .collect();
        for child in &mut children {
            if child.try_wait()?.is_none() {
                process::kill_process(Pid::from_child(child), Signal::TERM)?;
                process::kill_process(Pid::from_child(child), Signal::CONT)?;
            }
        }
        for child in children {
            child.wait()?;
        }
        self.kill_nodes(nodes)
    }

    /// Kills `node` if it is running, then starts it.
    pub fn restart_node(&mut self, node: NodeId) -> io::Result<()> {
        self.kill_node(node)?;
        self.start_node(node)
    }

    /// Sends SIGSTOP to `node`. Its threads keep running until one of them has handled the signal.
    pub fn request_pause(&self, node: NodeId) -> io::Result<()> {
        self.send_signal(node, Signal::STOP).map(drop)
    }

    /// Sends SIGSTOP to `node`, and blocks until all of its threads have stopped or it has exited.
    pub fn pause_node(&self, node: NodeId) -> io::Result<()> {
        let pid = self.send_signal(node, Signal::STOP)?;
        // `NOWAIT` leaves an exit status to `Child`.
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), options))?;
        Ok(())
    }

    /// Sends SIGCONT to `node`.
    pub fn resume_node(&self, node: NodeId) -> io::Result<()> {
        self.send_signal(node, Signal::CONT).map(drop)
    }

    fn send_signal(&self, node: NodeId, signal: Signal) -> io::Result<Pid> {
        let child = self
            .children
            .get(&node)
            .ok_or_else(|| io::Error::other(format!("{node} is not running")))?;
        let pid = Pid::from_child(child);
        process::kill_process(pid, signal)?;
        Ok(pid)
    }

    /// Returns the process id of `node`, until it is killed or [`Self::collect_exits`] reports it.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.children.get(&node).map(Child::id)
    }

    /// Lists the nodes that have a process id.
    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        self.children.keys().copied().collect()
    }

    /// Returns the path of the log of `node`, if there is a log directory.
    pub fn get_log_path(&self, node: NodeId) -> Option<PathBuf> {
        Some(
            self.options
                .log_directory
                .as_ref()?
                .join(format!("{node}.log")),
        )
    }

    /// Returns the nodes that have exited since the last call, except those that this value killed.
    pub fn collect_exits(&mut self) -> io::Result<Vec<(NodeId, ExitStatus)>> {
        let mut exits = Vec::new();
        for (&node, child) in &mut self.children {
            exits.extend(child.try_wait()?.map(|status| (node, status)));
        }
        for (node, _) in &exits {
            self.children.remove(node);
        }
        Ok(exits)
    }

    /// Fails if a node has exited since the last call, with the last line of its log.
    pub fn check_running(&mut self) -> io::Result<()> {
        let Some(&(node, status)) = self.collect_exits()?.first() else {
            return Ok(());
        };
        let log = self
            .get_log_path(node)
            .and_then(|path| fs::read_to_string(path).ok());
        let last_line = log.as_deref().and_then(|log| log.lines().last());
        Err(io::Error::other(format!(
            "{node} ended with {status}: {}",
            last_line.unwrap_or("see its log")
        )))
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if let Err(error) = self.kill_nodes(self.list_running_nodes()) {
            tracing::warn!(%error, "cannot stop every node");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::process::ExitStatusExt, sync::Barrier};

    use super::*;

    /// The test runs itself in a child process, which restarts until the file has this many bytes.
    const RESTART_COUNT: u64 = 20;
    const COUNTER_VARIABLE: &str = "KIROA_TEST_RESTART_COUNTER";

    fn restart_beside_failing_writes() -> ! {
        let (mut writer, barrier) = (io::pipe().unwrap().1, Barrier::new(2));
        thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                while writer.write(&[0]).is_err() {}
            });
            barrier.wait();
            eprintln!("{}", restart_process());
            std::process::exit(1)
        })
    }

    /// Writes each line to standard error after 10 ms.
    struct SlowDestination;

    impl Write for SlowDestination {
        fn write(&mut self, line: &[u8]) -> io::Result<usize> {
            thread::sleep(std::time::Duration::from_millis(10));
            io::stderr().write(line)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn restart_loses_neither_a_delayed_signal_nor_a_queued_log_line() {
        if let Some(path) = env::var_os(COUNTER_VARIABLE) {
            if fs::remove_file(path).is_ok() {
                let _signal = crate::signals::delay_signals().unwrap();
                // SAFETY: the handlers only record the signal.
                unsafe { libc::raise(libc::SIGTERM) };
                let mut writer = crate::LogWriter::start(SlowDestination).unwrap();
                writer.write_all(b"restarting\n").unwrap();
                panic!("{}", restart_process());
            }
            return;
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command
            .arg("restart_loses_neither")
            .env(COUNTER_VARIABLE, file.path());
        let output = command.output().unwrap();
        assert_eq!(output.status.signal(), Some(libc::SIGTERM));
        assert_eq!(output.stderr, b"restarting\n");
    }

    #[test]
    fn restart_survives_the_writes_of_other_threads_to_closed_connections() {
        if let Some(path) = env::var_os(COUNTER_VARIABLE) {
            let mut file = File::options().append(true).open(path).unwrap();
            if file.metadata().unwrap().len() < RESTART_COUNT {
                file.write_all(&[0]).unwrap();
                restart_beside_failing_writes();
            }
            return;
        }
        let counter = tempfile::NamedTempFile::new().unwrap();
        let output = Command::new(EXECUTABLE_PATH)
            .args(["--exact", thread::current().name().unwrap()])
            .env(COUNTER_VARIABLE, counter.path())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(counter.as_file().metadata().unwrap().len(), RESTART_COUNT);
    }
}
