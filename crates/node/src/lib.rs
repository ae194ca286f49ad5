//! Runs Kiroa's state machines on real sockets, threads and disks.
//!
//! [`create_cluster`] writes a cluster directory, [`run_node`] runs one of its nodes with any
//! [`Runtime`](kiroa_types::Runtime), and [`Supervisor`] runs nodes as child processes. The crate
//! supports Linux only.

mod api;
mod build;
mod create;
mod driver;
mod error;
mod first_commit;
mod guarded_runtime;
mod home_core;
mod log_writer;
mod memory;
mod memory_guard;
mod node;
mod own_host;
mod pool;
mod pools;
mod priority;
mod process_metrics;
mod readiness;
mod reload;
mod rules;
mod settings;
mod signals;
mod slow_blocks;
mod stolen_time;
mod stopped_peers;
mod supervisor;
mod telemetry;

pub use build::{UnsupportedProtocol, get_build_id, list_versions};
pub use create::{check_tuning, create_cluster, get_storage_identity};
pub use error::{NodeError, STARTUP_EXIT_CODE, UNAVAILABLE_EXIT_CODE, is_disk_failure};
pub use kiroa_transport::{Faults, Stall};
pub use log_writer::LogWriter;
pub use memory_guard::register_memory_release;
pub use node::{Node, NodeOptions, raise_descriptor_limit, run_node};
pub use priority::make_thread_urgent;
pub use signals::exit_first_process_on_signal;
pub use stopped_peers::is_node_stopped;
pub use supervisor::{Supervisor, SupervisorOptions, bind_to_parent};
