//! The checksums of the values in `cluster.toml` that only commands change.
//!
//! Each is a comment and covers parsed values, so everything else in the file can be edited. A file
//! without the comments is accepted.

use kiroa_types::Hash;

use crate::{ClusterConfig, Identity};

/// One comment line.
struct Checksum {
    prefix: &'static str,
    /// The text whose digest follows `prefix`.
    values: String,
    /// The error for a line with another digest.
    mismatch: &'static str,
}

impl Checksum {
    fn format_line(&self) -> String {
        format!(
            "{}{:.16}",
            self.prefix,
            Hash::digest(self.values.as_bytes())
        )
    }
}

impl ClusterConfig {
    fn format_credential_records(&self) -> String {
        let mut values = String::new();
        for (name, record) in &self.credentials {
            let role = record.role.map(|role| Identity::Client(role).to_string());
            values += &format!(
                "\n{name} {} {} {} {}",
                role.unwrap_or_default(),
                record.generation,
                record.min_generation,
                record.move_count
            );
            for (label, key) in [("key", record.key), ("min_key", record.min_key)] {
                values.extend(key.map(|key| format!(" {label}={key}")));
            }
        }
        values
    }

    fn format_replication_values(&self) -> String {
        let mut values = format!("{} {}", self.initial_replica_count, self.min_tolerance);
        values.extend(self.get_recovered_history_id().map(|id| format!(" {id}")));
        values.extend(self.splits.iter().map(|index| format!(" split {index}")));
        for table in self.targets.iter().chain(&self.parents) {
            values += &format!("\n{}", table.next_replica);
            for group in [&table.replicas, &table.spares, &table.leaving] {
                values += ";";
                values.extend(group.iter().map(|replica| format!(" {replica}")));
            }
        }
        values.extend(
            self.get_later_protocol_version()
                .map(|it| format!("\nprotocol {it}")),
        );
        values
    }

    /// Returns a digest of the node names, the history, the targets and the credential records, which
    /// are equal on all hosts that have one revision. It has 48 bits, which a metric represents exactly.
    pub fn compute_digest(&self) -> u64 {
        let names = String::from_iter(self.nodes.keys().map(|node| format!("{node} ")));
        let values = names + &self.format_replication_values() + &self.format_credential_records();
        Hash::digest(values.as_bytes()).get_metric_value()
    }

    fn list_checksums(&self) -> [Checksum; 2] {
        [
            Checksum {
                prefix: "# checksum of revision and credentials: ",
                values: self.revision.to_string() + &self.format_credential_records(),
                mismatch: "its revision or [credentials] do not match its checksum; take the file \
                    from a bundle or a host, and change them only with `kiroa credentials`",
            },
            Checksum {
                prefix: "# checksum of history and replicas: ",
                values: self.format_replication_values(),
                mismatch: "its history_id, initial_replicas, min_tolerance, splits, [[targets]] or \
                    [[parents]] do not match their checksum; take the file from a bundle or a host, \
                    and change them only with `kiroa cluster` and `kiroa recover`",
            },
        ]
    }

    /// Returns the first lines of `cluster.toml`.
    pub(crate) fn format_checksum_lines(&self) -> String {
        self.list_checksums()
            .map(|it| it.format_line() + "\n")
            .concat()
    }

    /// Fails if a checksum in `text`, from which `self` was parsed, does not match.
    pub(crate) fn verify_checksum(&self, text: &str) -> Result<(), &'static str> {
        for checksum in self.list_checksums() {
            let expected = checksum.format_line();
            let mut lines = text.trim_start_matches('\u{feff}').lines();
            if lines.any(|line| line.starts_with(checksum.prefix) && line.trim_end() != expected) {
                return Err(checksum.mismatch);
            }
        }
        Ok(())
    }
}
