//! The procedures of `docs/operations.md`.

mod copies;
mod demotion;
mod full_disk;
mod new_history;
mod old_disks;
mod paging;
mod quorum;
mod releases;
mod replicated;
mod rival_histories;
mod scrubbing;
mod single_replica;
mod witnesses;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use kiroa_node::STARTUP_EXIT_CODE;
use kiroa_types::NodeId;

use crate::fixture::{Fixture, PROGRAM, assert_refused, wait_until};

const REPLICATED: &str = "--shards 1 --partitions 1 --replicas 3";
/// The segment that a replica begins at its first start.
const FIRST_SEGMENT: &str = "log-0000000000001000";

/// The contents of a data directory, by file name.
type Files = BTreeMap<String, Vec<u8>>;

const fn name_replica(partition: u16, replica: u16) -> NodeId {
    NodeId::State { partition, replica }
}

/// Returns the length of a file without the pages of zeros that may follow a log's last frame.
fn count_written_bytes(bytes: &[u8]) -> usize {
    let last_offset = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    (last_offset + 1).next_multiple_of(4096)
}

fn read_files(directory: &Path) -> Files {
    let read_file = |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry.unwrap();
        let name = entry.file_name().into_string().unwrap();
        (name, fs::read(entry.path()).unwrap())
    };
    fs::read_dir(directory).unwrap().map(read_file).collect()
}

impl Fixture {
    fn get_data_path(&self, node: NodeId, name: &str) -> PathBuf {
        self.cluster.get_data_directory(node).join(name)
    }

    fn list_segments(&self, node: NodeId) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.cluster.get_data_directory(node)).unwrap();
        entries
            .map(Result::unwrap)
            .filter(|entry| entry.file_name().to_string_lossy().starts_with("log-"))
            .map(|entry| entry.path())
            .collect()
    }

    fn read_log(&self, node: NodeId) -> String {
        fs::read_to_string(self.supervisor.get_log_path(node).unwrap()).unwrap()
    }

    /// Kills `node` and returns its files.
    fn stop_and_read_files(&mut self, node: NodeId) -> Files {
        self.supervisor.kill_node(node).unwrap();
        read_files(&self.cluster.get_data_directory(node))
    }

    /// Kills `node` and makes `files` the contents of its data directory.
    fn stop_and_replace_files(&mut self, node: NodeId, files: &Files) {
        self.supervisor.kill_node(node).unwrap();
        let directory = self.cluster.get_data_directory(node);
        fs::remove_dir_all(&directory).unwrap();
        fs::create_dir(&directory).unwrap();
        for (name, bytes) in files {
            fs::write(directory.join(name), bytes).unwrap();
        }
    }

    fn restart_with_files(&mut self, node: NodeId, files: &Files) {
        self.stop_and_replace_files(node, files);
        self.supervisor.start_node(node).unwrap();
    }

    /// Waits until the running process of `node` has logged its admission as a voter.
    fn wait_for_admission(&mut self, node: NodeId) {
        wait_until("the replica votes", || {
            self.supervisor.check_running().unwrap();
            let log = self.read_log(node);
            let pid = self.supervisor.get_pid(node).unwrap();
            let start = log.rfind(&format!("pid={pid}"));
            start.is_some_and(|start| log[start..].contains("admitted as a voting replica"))
        });
    }

    /// Waits until the restarted `node` can replace another voter. If the leader has demoted it
    /// meanwhile, commits need the other voters until its promotion has finished.
    fn wait_for_promotion(&mut self, node: NodeId) {
        self.wait_for_admission(node);
        wait_until("the replica is a voter", || {
            let status = self.poll_status();
            let mut replicas = status["replicas"].as_array().into_iter().flatten();
            replicas.any(|it| it["node"] == node.to_string() && it["standing"] == "voting")
        });
    }

    /// Waits until the data directory of `node` holds the header of the committed `height`.
    fn wait_for_logged_header(&self, node: NodeId, height: usize) {
        let header = ["block_hash", "state_root", "receipts_root"]
            .map(|field| {
                hex::decode(self.vector.expected[height][field].as_str().unwrap()).unwrap()
            })
            .concat();
        // Two heights can have one state root, so each pattern includes a neighbouring field. A
        // sector's checksum may interrupt one of them.
        let is_match = |window: &[u8]| [&header[24..40], &header[56..72]].contains(&window);
        wait_until("the header is logged", || {
            self.list_segments(node)
                .iter()
                .any(|path| fs::read(path).is_ok_and(|bytes| bytes.windows(16).any(is_match)))
        });
    }

    /// Waits until every coordinator has stored its first commit. A slow standby would otherwise store
    /// a later height, and know it after every restart.
    fn wait_for_first_commit_records(&self) {
        for index in self.cluster.config.list_coordinators() {
            let path = self.get_data_path(NodeId::Coordinator(index), "first_commit.toml");
            wait_until("the coordinator has its record", || path.exists());
        }
    }

    /// Waits until `kiroa status` fails with an error that contains `cause`.
    #[track_caller]
    pub(crate) fn wait_for_refusal(&self, cause: &str) {
        wait_until(&format!("the status reports {cause:?}"), || {
            let output = self.create_command("status").output().unwrap();
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(cause)
        });
    }

    /// Asserts that the stopped `node` exits with `cause` and status 78, and changes no file.
    #[track_caller]
    fn assert_start_refused(&mut self, node: NodeId, cause: &str) {
        let files = self.stop_and_read_files(node);
        let output = assert_refused(
            &mut self.create_command(&format!("node --name {node}")),
            cause,
        );
        assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
        assert!(self.stop_and_read_files(node) == files);
    }

    /// Returns `kiroa node`, for which a write beyond `limit_bytes` of any file fails.
    fn create_limited_node(&self, node: NodeId, limit_bytes: usize) -> Command {
        let script = format!("trap '' XFSZ; ulimit -f {}; exec \"$@\"", limit_bytes / 512);
        let mut command = Command::new("sh");
        command.args([
            "-c",
            &script,
            "sh",
            PROGRAM,
            "node",
            "--name",
            &node.to_string(),
            "--dir",
        ]);
        command.arg(&self.cluster.directory);
        command
    }

    /// Asserts that `node` rejoins, and then replaces another replica in the majority (P3).
    fn assert_replica_rejoins(&mut self, node: NodeId, other: NodeId) {
        self.wait_for_promotion(node);
        self.supervisor.kill_node(other).unwrap();
        self.submit_prefix(self.vector.blocks.len());
        self.supervisor.check_running().unwrap();
    }
}
