//! A local cluster of separate processes. Each node and the client has its own `cluster.toml`, in
//! which every other node's address is a listener of the proxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal, setsid};
use tokio::{
    process::{Child, Command},
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

use crate::{
    history::{Event, Recorder},
    model::Rules,
    proxy::{Direction, Effect, Proxy},
};

/// The name of the party that submits and queries.
pub(crate) const CLIENT: &str = "client";
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const THROTTLED_RUN_TIME: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Layout {
    /// The number of coordinators
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    pub(crate) coordinators: u16,
    /// The number of shards
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(2..))]
    pub(crate) shards: u16,
    /// The number of partitions
    #[arg(long, default_value_t = 2)]
    pub(crate) partitions: u16,
    /// The number of replicas of each partition
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    pub(crate) replicas: u16,
    /// The port of the first node, on a loopback address that is unique to this process
    // Above the ports that tests reserve, and below the ephemeral ones. A unique address is not
    // enough, because a node that listens on the wildcard address needs its port on all of them.
    #[arg(long, default_value_t = 31_000)]
    pub(crate) base_port: u16,
}

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Links(Effect, BTreeSet<Direction>),
    Pause(String),
    /// Lets the node run for a tenth of the time, in short intervals.
    Throttle(String),
    /// Kills the node and restarts it at the end of the fault.
    Kill(String, Disk),
    /// Like `Kill` with SIGTERM, so a voter first waits for a pending demotion.
    Stop(String, Disk),
    /// Kills `kiroa submit`, and repeats it at the end of the fault.
    KillSubmitter,
}

/// The data directory with which a killed node restarts.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Disk {
    /// Its own, which is also copied for a later `Old`.
    Current,
    Old,
    Empty,
}

/// Returns a command whose process ends with this one.
pub(crate) fn create_command(program: &Path) -> Command {
    let mut command = Command::new(program);
    command.kill_on_drop(true).stdin(Stdio::null());
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command
}

/// As [`create_command`], in a new session. Linux schedules a session as a group, so the niceness of
/// a node's threads does not yield the cores to other programs. A paused node also gets no SIGHUP
/// when the shell that started the checker ends.
fn create_node_command(program: &Path) -> Command {
    let mut command = create_command(program);
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
    command
}

pub(crate) async fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().await;
    let output = output.with_context(|| format!("cannot run {:?}", command.as_std()))?;
    ensure!(
        output.status.success(),
        "{:?} failed: {}",
        command.as_std(),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

pub(crate) fn open_log(path: &Path) -> Result<File> {
    Ok(File::options().create(true).append(true).open(path)?)
}

/// Does nothing if the exit status of `process` has been collected.
fn send_signal(process: &Child, signal: Signal) -> Result<()> {
    let pid = process.id().and_then(|id| Pid::from_raw(id as i32));
    Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
}

pub(crate) struct Cluster {
    /// Set during a [`Fault::KillSubmitter`].
    pub(crate) is_submitter_down: watch::Sender<bool>,
    program: PathBuf,
    directory: PathBuf,
    proxy: Proxy,
    /// A fault holds its node's lock, so the faults of one process do not overlap.
    processes: BTreeMap<String, Mutex<Child>>,
    recorder: Arc<Recorder>,
}

impl Cluster {
    /// Creates and starts a cluster in `directory`, from its `genesis.json`.
    pub(crate) async fn start(
        program: &Path,
        directory: &Path,
        layout: Layout,
        rules: Rules,
        is_feed_enabled: bool,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let original = directory.join("cluster");
        let mut command = create_command(program);
        command
            .args(["init", "--dir"])
            .arg(&original)
            .arg("--genesis")
            .arg(directory.join("genesis.json"));
        let Layout {
            coordinators,
            shards,
            partitions,
            replicas,
            base_port,
        } = layout;
        command.args(format!("--coordinators {coordinators} --shards {shards} --partitions {partitions} --replicas {replicas}").split(' '));
        command.args(["--rules", &rules.to_string()]);
        if is_feed_enabled {
            command.args(["--set", "storage.is_feed_enabled=true"]);
        }
        run_command(&mut command).await?;
        let mut config: toml::Table = fs::read_to_string(original.join("cluster.toml"))?.parse()?;
        let nodes = config
            .get("nodes")
            .and_then(toml::Value::as_table)
            .context("cluster.toml has no nodes")?;
        let names: Vec<_> = nodes.keys().cloned().collect();
        // Process ids are below 2^22.
        let host = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
        let mut cluster = Self {
            is_submitter_down: watch::Sender::default(),
            program: program.into(),
            directory: directory.into(),
            proxy: Proxy::default(),
            processes: BTreeMap::new(),
            recorder,
        };
        for party in names.iter().map(String::as_str).chain([CLIENT]) {
            for (name, port) in names.iter().zip(base_port..) {
                let mut address = SocketAddr::from((host, port));
                if name != party {
                    address = cluster
                        .proxy
                        .add_listener((party.into(), name.clone()), address)
                        .await?;
                }
                config["nodes"][name]["host"] = host.to_string().into();
                config["nodes"][name]["port"] = i64::from(address.port()).into();
            }
            let party_directory = directory.join(party);
            fs::create_dir(&party_directory)?;
            fs::write(party_directory.join("cluster.toml"), config.to_string())?;
            for name in ["credentials", "genesis.json", "data"] {
                symlink(original.join(name), party_directory.join(name))?;
            }
        }
        for name in names {
            let process = cluster.start_node(&name)?;
            cluster.processes.insert(name, Mutex::new(process));
        }
        Ok(cluster)
    }

    fn start_node(&self, name: &str) -> Result<Child> {
        let directory = self.directory.join(name);
        let mut command = create_node_command(&self.program);
        command
            .args(["node", "--name", name, "--dir"])
            .arg(&directory);
        Ok(command
            .stdout(Stdio::null())
            .stderr(open_log(&directory.join("node.log"))?)
            .spawn()?)
    }

    /// Injects `fault`, and repairs it after `duration`.
    pub(crate) async fn apply_fault(&self, fault: &Fault, duration: Duration) -> Result<()> {
        let start = Instant::now();
        match fault {
            Fault::Links(effect, directions) => {
                self.proxy
                    .apply_effect(directions.clone(), *effect, duration)
                    .await
            }
            Fault::KillSubmitter => {
                self.is_submitter_down.send_replace(true);
                sleep(duration).await;
                self.is_submitter_down.send_replace(false);
            }
            Fault::Pause(name) => self.pause_node(name, duration).await?,
            Fault::Throttle(name) => {
                while start.elapsed() < duration {
                    self.pause_node(name, 9 * THROTTLED_RUN_TIME).await?;
                    sleep(THROTTLED_RUN_TIME).await;
                }
            }
            Fault::Kill(name, disk) | Fault::Stop(name, disk) => {
                let mut process = self.processes[name].lock().await;
                let signal = match fault {
                    Fault::Stop(..) => Signal::TERM,
                    _ => Signal::KILL,
                };
                self.end_node(name, &mut process, signal).await?;
                tokio::join!(self.replace_disk(name, *disk), sleep(duration)).0?;
                *process = self.start_node(name)?;
            }
        }
        self.recorder.record_event(
            start,
            Event::Fault {
                description: format!("{fault:?}"),
            },
        )
    }

    /// Kills every node, copies its disk for a later `Disk::Old`, and restarts it.
    pub(crate) async fn restart_nodes(&self) -> Result<()> {
        let faults: Vec<_> = self
            .processes
            .keys()
            .map(|name| Fault::Kill(name.clone(), Disk::Current))
            .collect();
        try_join_all(
            faults
                .iter()
                .map(|fault| self.apply_fault(fault, Duration::from_millis(100))),
        )
        .await?;
        Ok(())
    }

    pub(crate) async fn stop_nodes(&self) -> Result<()> {
        for (name, process) in &self.processes {
            self.end_node(name, &mut *process.lock().await, Signal::KILL)
                .await?;
        }
        Ok(())
    }

    async fn pause_node(&self, name: &str, duration: Duration) -> Result<()> {
        let process = self.processes[name].lock().await;
        send_signal(&process, Signal::STOP)?;
        sleep(duration).await;
        send_signal(&process, Signal::CONT)
    }

    async fn end_node(&self, name: &str, process: &mut Child, signal: Signal) -> Result<()> {
        match process.try_wait()? {
            Some(status) => self.recorder.record_event(
                Instant::now(),
                Event::Exit {
                    process: name.into(),
                    status: status.to_string(),
                },
            ),
            None => {
                send_signal(process, signal)?;
                let exit = timeout(EXIT_TIMEOUT, process.wait()).await;
                exit.with_context(|| {
                    format!("{name} still runs {EXIT_TIMEOUT:?} after {signal:?}")
                })??;
                Ok(())
            }
        }
    }

    async fn replace_disk(&self, name: &str, disk: Disk) -> Result<()> {
        let (data, copy) = (
            self.directory.join("cluster/data").join(name),
            self.directory.join(name).join("old-data"),
        );
        let (source, target) = match disk {
            Disk::Current => (Some(&data), &copy),
            Disk::Old => (Some(&copy), &data),
            Disk::Empty => (None, &data),
        };
        if target.exists() {
            fs::remove_dir_all(target)?;
        }
        match source {
            Some(source) => {
                run_command(
                    Command::new("cp")
                        .args(["-a", "--sparse=always"])
                        .arg(source)
                        .arg(target),
                )
                .await
            }
            None => Ok(fs::create_dir(target)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn node_has_its_own_session() {
        let mut command = create_node_command(Path::new("sleep"));
        let process = command.arg("600").spawn().unwrap();
        let pid = Pid::from_raw(process.id().unwrap() as i32);
        assert_eq!(rustix::process::getsid(pid).ok(), pid);
    }
}
