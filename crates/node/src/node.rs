//! Assembles one node.

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use kiroa_config::{Cluster, Identity, RevocationsIntegrity};
use kiroa_coordinator::Coordinator;
use kiroa_ed25519::Backend;
use kiroa_protocol::Endpoint;
use kiroa_shard::Shard;
use kiroa_state_service::{Replica, ReplicaDisk};
use kiroa_storage::{FileDisk, StorageError};
use kiroa_transport::{Faults, Transport, create_listener};
use kiroa_types::{GenesisSource, NodeId, Runtime};
use rustix::process::{self, Resource, Rlimit};
use tokio::net::TcpListener;

use crate::{
    NodeError,
    api::{ApiOptions, ApiServer, Role},
    driver::{Driver, Resources, StopCause},
    first_commit::FirstCommit,
    get_storage_identity,
    guarded_runtime::{guard_runtime, is_panic_guarded},
    list_versions,
    log_writer::FLUSH_TIMEOUT,
    memory::{compute_memory_share, measure_host_memory},
    memory_guard::start_memory_guard,
    own_host::check_own_host,
    pools::Pools,
    priority::Priority,
    process_metrics::ProcessMetrics,
    readiness::{compute_probe_address, report_to_systemd, serve_probes},
    reload::{Departure, Reloader},
    rules::OutdatedRules,
    settings::Settings,
    signals::{StoppingMachine, exit_first_process_on_signal, stop_on_signal},
    slow_blocks::SlowBlockLog,
    stopped_peers::report_stopped_nodes,
    supervisor::{bind_to_supervisor, restore_process_name},
    telemetry::Telemetry,
};

/// A killed process keeps its lock and port until the kernel has freed its memory.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The options of one start of a node. Lasting options are in `cluster.toml`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeOptions {
    /// Delays for the frames that the node receives.
    pub faults: Faults,
    /// Whether an admin client may make the node discard peers' frames. It is off because that can
    /// stop a cluster; turn it on only for fault tests (`journal/chaos.md`).
    pub is_fault_control_enabled: bool,
}

/// Runs `node` of the cluster in `directory` until it fails, and returns the cause.
///
/// `genesis` supplies the records of the cluster's base header; only a state node's first start
/// reads it. Any signal that ends the process is a safe way to stop the node; a state node delays
/// SIGTERM and SIGINT by a few seconds while a silent peer's demotion is pending. A panic on any thread
/// aborts the process, because a node without one of its threads would stall instead of failing.
/// One in a call of `runtime` with transactions fails only their block or check, if panics unwind.
///
/// When `cluster.toml` names another history, the process executes its program again with the same
/// arguments and process id.
pub fn run_node(
    directory: &Path,
    node: NodeId,
    runtime: Arc<dyn Runtime>,
    genesis: Option<Arc<dyn GenesisSource>>,
    options: NodeOptions,
) -> Result<Infallible, NodeError> {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        if is_panic_guarded() {
            return report_panic(information);
        }
        // The report blocks if nothing reads standard error.
        drop(thread::Builder::new().spawn(|| {
            thread::sleep(FLUSH_TIMEOUT);
            std::process::abort();
        }));
        report_panic(information);
        std::process::abort();
    }));
    restore_process_name();
    exit_first_process_on_signal();
    bind_to_supervisor()?;
    raise_descriptor_limit().map_err(NodeError::Resource)?;
    let cluster = Cluster::open(directory)?;
    let node = Node::start(&cluster, node, runtime, genesis, options)?;
    if let Some(limit_bytes) = node.memory_limit_bytes {
        start_memory_guard(limit_bytes).map_err(NodeError::Resource)?;
    }
    if let Some(machine) = node.stopping_machine.clone() {
        let _context = node.api_runtime.handle.enter();
        stop_on_signal(machine).map_err(NodeError::Resource)?;
    }
    let readiness = node.resources.readiness.subscribe();
    node.api_runtime.handle.spawn(report_to_systemd(readiness));
    let error = node.wait_for_failure();
    if let NodeError::Stopped(cause) = &error
        && needs_restart(&**cause)
    {
        tracing::warn!(%cause, "restarting the process");
        let cause = crate::supervisor::restart_process();
        tracing::error!(%cause, "cannot restart the process");
    }
    Err(error)
}

/// Returns whether a new process continues from `cause`. No connection, cache or queued message of
/// an old history or of other rules may survive.
fn needs_restart(cause: &(dyn std::error::Error + 'static)) -> bool {
    matches!(cause.downcast_ref(), Some(Departure::NewHistory(_)))
        || (cause.downcast_ref()).is_some_and(|rules: &OutdatedRules| rules.needs_restart)
}

/// Raises this process's soft limit on file descriptors to its hard limit.
pub fn raise_descriptor_limit() -> io::Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    Ok(process::setrlimit(Resource::Nofile, limit)?)
}

/// A node that runs on its own threads within this process, until it is dropped.
/// Jobs that are running then still finish, and keep the data directory locked until they do.
/// [`run_node`] is the usual way to run one.
pub struct Node {
    resources: Arc<Resources>,
    stop_receiver: mpsc::Receiver<StopCause>,
    _io_runtime: Executor,
    api_runtime: Executor,
    query_runtime: Executor,
    handshake_runtime: Executor,
    _upload_runtime: Option<Executor>,
    reloader_guard: Option<mpsc::Sender<()>>,
    /// `None` for a shard.
    stopping_machine: Option<StoppingMachine>,
    /// A state node's `storage.memory_bytes`.
    memory_limit_bytes: Option<u64>,
    /// Holds the lock of the data directory, also for a node that stores nothing in it.
    _disk: Arc<FileDisk>,
}

/// A tokio runtime that may be dropped within another one.
struct Executor {
    runtime: Option<tokio::runtime::Runtime>,
    handle: tokio::runtime::Handle,
}

impl Executor {
    fn start(name: &str, thread_count: usize, priority: Priority) -> Result<Self, NodeError> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .worker_threads(thread_count)
            .thread_name(name)
            .on_thread_start(move || priority.apply_to_thread())
            .enable_all();
        let runtime = builder.build().map_err(NodeError::Resource)?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        })
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.runtime
            .take()
            .into_iter()
            .for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

/// What starting the machine needs besides the machine.
struct Launch<'a> {
    cluster: &'a Cluster,
    node: NodeId,
    runtime: Arc<dyn Runtime>,
    settings: Settings,
    options: NodeOptions,
    incarnation: u64,
    listener: TcpListener,
}

impl Node {
    /// Locks the data directory, binds the port and starts the threads. The parameters are those
    /// of [`run_node`]. A state node loads its disk afterwards. The node follows later changes to
    /// the nodes and credentials in the directory of `cluster`.
    pub fn start(
        cluster: &Cluster,
        node: NodeId,
        runtime: Arc<dyn Runtime>,
        genesis: Option<Arc<dyn GenesisSource>>,
        options: NodeOptions,
    ) -> Result<Self, NodeError> {
        let (mut cluster, runtime) = (cluster.clone(), guard_runtime(runtime));
        if cluster.restore_revocations(node)? == RevocationsIntegrity::Damaged {
            tracing::warn!(
                "the node's file in data/revocations is damaged; using the revocations of cluster.toml"
            );
        }
        let (config, address) = (&cluster.config, cluster.get_address(node)?);
        if config.runtime != runtime.name() {
            return Err(NodeError::WrongRuntime {
                expected: config.runtime.clone(),
                actual: runtime.name().to_owned(),
            });
        }
        crate::build::check_protocol_version(config.protocol_version)?;
        let mut settings = Settings::parse(&config.tuning)?;
        settings.replica.storage.unrecorded_rules_version = runtime.get_unrecorded_rules_version();
        let credentials = cluster.load_credentials(Identity::Node(node))?;
        let mut restored_cluster = cluster.clone();
        restored_cluster.restore_generations(node)?;
        let cluster = &restored_cluster;
        let versions = list_versions(&*runtime).map_err(NodeError::Resource)?;
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let host_nodes = config.list_host_nodes(&address.host);
        let threads = settings
            .threads
            .resolve_counts(node, &host_nodes, core_count);
        let memory_share_bytes = matches!(node, NodeId::State { .. })
            .then(|| compute_memory_share(measure_host_memory(), &host_nodes));
        let memory_limit_bytes = memory_share_bytes.map(|share| settings.divide_memory(share));
        if let Some(memory_bytes) = memory_limit_bytes {
            let store_bytes = settings.replica.storage.memory_bytes;
            tracing::debug!(memory_bytes, store_bytes, "divided the memory");
        }
        let io_priority = threads.get_io_priority();
        if let Priority::Realtime(priority) = io_priority {
            (io_priority.check_permission())
                .map_err(|cause| NodeError::Realtime { priority, cause })?;
        }
        let is_host_local = check_own_host(cluster, node)?;
        let disk = lock_data_directory(&cluster.get_data_directory(node))?;
        sync_node_files(cluster, node);
        // The reloader repeats a failed write, and reports its failure.
        drop(cluster.store_revocations(node));
        let io_runtime = Executor::start("io", threads.io_count, io_priority)?;
        let io_handle = io_runtime.handle.clone();
        let _context = io_handle.enter();
        // Peers and the admin need handshakes too, so only the time slice is that of deferrable work.
        let handshake_runtime = Executor::start("handshake", 1, Priority::Deferrable(0))?;
        let listener = bind_listener(address.get_listen_address(), &handshake_runtime)?;
        let readiness = tokio::sync::watch::Sender::new(false);
        if let Some(address) = compute_probe_address(config, node, settings.health.port_offset)? {
            let listener = bind_listener(address, &handshake_runtime)?;
            (handshake_runtime.handle).spawn(serve_probes(listener, readiness.subscribe()));
        }
        let incarnation = rand::random();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let is_shard = matches!(node, NodeId::Shard(_));
        let is_coordinator = matches!(node, NodeId::Coordinator(_));
        let api_runtime = Executor::start(
            "api",
            if is_coordinator { core_count.min(3) } else { 1 },
            // A shard's API thread decrypts, parses and hashes every run.
            Priority::Urgent(if is_shard { threads.critical_nice } else { 0 }),
        )?;
        let query_runtime = Executor::start(
            "query",
            if is_coordinator {
                core_count.div_ceil(4).min(4)
            } else {
                1
            },
            Priority::Deferrable(threads.background_nice),
        )?;
        let upload_runtime = (is_coordinator
            .then(|| Executor::start("upload", core_count.min(2), io_priority)))
        .transpose()?;
        let resources = Resources {
            transport: Transport::new(config, node, credentials, options.faults)
                .map_err(NodeError::Resource)?,
            runtime: runtime.clone(),
            pools: Pools::start(node, threads).map_err(NodeError::Resource)?,
            telemetry: Telemetry::new(incarnation),
            slow_blocks: SlowBlockLog::new(node),
            process: ProcessMetrics::new(
                cluster.get_data_directory(node),
                versions,
                config.revision,
                config.tuning.format_assignments(),
                memory_share_bytes,
            ),
            io_runtime: io_handle.clone(),
            upload_runtime: upload_runtime
                .as_ref()
                .unwrap_or(&api_runtime)
                .handle
                .clone(),
            run_scheduler: (settings.coordinator.is_forwarding_enabled).then(Default::default),
            sequencer: Default::default(),
            coordinators: Default::default(),
            first_commit: FirstCommit::load_record(cluster, node)?,
            faults: options.faults,
            readiness,
            stop_sender,
        };
        let mut started = Self {
            resources: resources.into(),
            stop_receiver,
            _io_runtime: io_runtime,
            api_runtime,
            query_runtime,
            handshake_runtime,
            _upload_runtime: upload_runtime,
            reloader_guard: None,
            stopping_machine: None,
            memory_limit_bytes,
            _disk: disk.clone(),
        };
        let launch = Launch {
            cluster,
            node,
            runtime: runtime.clone(),
            settings,
            options,
            incarnation,
            listener,
        };
        let topology = config.topology;
        let build = crate::get_build_id().map_err(NodeError::Executable)?;
        // This line precedes all that the machine logs, so it separates the runs in a log.
        tracing::info!(%node, %address, pid = std::process::id(), "listening");
        // No peer dials the first coordinator, and elections tell a coordinator's processes apart.
        if is_host_local || is_coordinator {
            started.resources.transport.confirm_address();
        } else {
            tracing::info!(
                host = address.host,
                "the host is no known address of this machine; waiting for a peer to connect to it"
            );
        }
        match node {
            NodeId::Coordinator(index) => started
                .start_machine(
                    launch,
                    Coordinator::new(
                        topology,
                        index,
                        config.base,
                        incarnation,
                        kiroa_protocol::Build::new(build, &*runtime),
                        settings.coordinator,
                    )
                    .with_runtime(build, runtime.clone())
                    .with_stored_commit(started.resources.first_commit.stored_version),
                )
                .map(|driver| {
                    started.stopping_machine = Some(StoppingMachine::Coordinator(driver.clone()));
                    drop(
                        started
                            .api_runtime
                            .handle
                            .spawn(report_stopped_nodes(driver)),
                    )
                }),
            NodeId::Shard(index) => {
                let backend = settings
                    .signatures
                    .backend
                    .unwrap_or_else(Backend::get_selected);
                Backend::set_selected(backend);
                tracing::info!(backend = backend.as_str(), "selected the signature backend");

                let shard = Shard::new(topology, index, (build, runtime), settings.shard);
                let driver = started.start_machine(launch, shard)?;
                crate::stolen_time::start_stolen_time_meter(&driver).map_err(NodeError::Resource)
            }
            NodeId::State { partition, replica } => {
                let disk = ReplicaDisk {
                    disk,
                    identity: get_storage_identity(config, partition, replica),
                    history_id: config.history_id,
                    initial_replica_count: config.initial_replica_count,
                    rules: runtime.get_rules(),
                    protocol_version: config.protocol_version,
                    genesis,
                };
                let replica = Replica::new(topology, incarnation, disk, settings.replica);
                let driver = started.start_machine(launch, replica);
                driver
                    .map(|driver| started.stopping_machine = Some(StoppingMachine::Replica(driver)))
            }
        }?;
        tracing::debug!(?threads, "threads started");
        Ok(started)
    }

    fn start_machine<M: Role>(
        &mut self,
        launch: Launch<'_>,
        machine: M,
    ) -> Result<Arc<Driver<M>>, NodeError> {
        let memory_pool = machine.get_memory_pool();
        let endpoint = Endpoint::new(
            launch.node,
            machine,
            launch.settings.link,
            launch.incarnation,
        );
        let driver = Driver::start(endpoint, &launch.cluster.config, self.resources.clone())
            .map_err(NodeError::Resource)?;
        let reloader = Reloader::start(launch.cluster, (launch.node, launch.runtime), &driver);
        self.reloader_guard = Some(reloader.map_err(NodeError::Resource)?);
        let options = ApiOptions {
            history_id: launch.cluster.config.history_id,
            admin_runtime: self.api_runtime.handle.clone(),
            query_runtime: self.query_runtime.handle.clone(),
            query_timeout: launch.settings.coordinator.request_timeout,
            memory_pool,
            is_fault_control_enabled: launch.options.is_fault_control_enabled,
        };
        let server = Arc::new(ApiServer::new(driver.clone(), options));
        (self.resources.transport).start(launch.listener, &self.handshake_runtime.handle, server);
        Ok(driver)
    }

    /// Blocks until the state machine stops the node, and returns the cause.
    pub fn wait_for_failure(self) -> NodeError {
        let cause = (self.stop_receiver.recv()).expect("`resources` holds the sender");
        NodeError::Stopped(cause)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.resources.pools.close();
    }
}

/// Repeats `acquire` while its error `is_in_use`, up to [`RELEASE_TIMEOUT`].
fn wait_for_release<T, E>(
    acquire: impl Fn() -> Result<T, E>,
    is_in_use: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match acquire() {
            Err(error) if is_in_use(&error) && Instant::now() < deadline => {
                thread::sleep(RELEASE_POLL_INTERVAL)
            }
            result => return result,
        }
    }
}

/// A failure stops no node, because a read-only mount may refuse to sync.
pub(crate) fn sync_node_files(cluster: &Cluster, node: NodeId) {
    if let Err(error) = cluster.sync_node_files(node) {
        tracing::warn!(%error, "the cluster directory may not survive a power loss");
    }
}

fn lock_data_directory(path: &Path) -> Result<Arc<FileDisk>, NodeError> {
    wait_for_release(
        || FileDisk::open(path),
        |error| matches!(error, StorageError::Locked { .. }),
    )
    .map(Arc::new)
    .map_err(NodeError::Storage)
}

fn bind_listener(address: SocketAddr, runtime: &Executor) -> Result<TcpListener, NodeError> {
    let _context = runtime.handle.enter();
    let bind = || create_listener(address);
    wait_for_release(bind, |error| error.kind() == io::ErrorKind::AddrInUse)
        .map_err(|cause| NodeError::Listen { address, cause })
}
