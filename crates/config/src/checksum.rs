//! The checksum of `revision` and `[credentials]` in `cluster.toml`, which only commands change.
//!
//! It is a comment and covers parsed values, so earlier builds read the file, and everything else in
//! it can be edited. A file without the comment is accepted.

use kiroa_types::Hash;

use crate::{ClusterConfig, Identity};

const PREFIX: &str = "# checksum of revision and credentials: ";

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
        }
        values
    }

    /// Returns a digest of the node names and the credential records, which are equal on all hosts
    /// that have one revision. It has 48 bits, which a metric represents exactly.
    pub fn compute_digest(&self) -> u64 {
        let names = String::from_iter(self.nodes.keys().map(|node| format!("{node} ")));
        Hash::digest((names + &self.format_credential_records()).as_bytes()).get_metric_value()
    }

    /// Returns the first line of a `cluster.toml` that has a revision.
    pub(crate) fn format_checksum_line(&self) -> String {
        let values = self.revision.to_string() + &self.format_credential_records();
        format!("{PREFIX}{:.16}", Hash::digest(values.as_bytes()))
    }

    /// Fails if the checksum in `text`, from which `self` was parsed, does not match.
    pub(crate) fn verify_checksum(&self, text: &str) -> Result<(), &'static str> {
        let expected = self.format_checksum_line();
        let mut lines = text.trim_start_matches('\u{feff}').lines();
        match lines.any(|line| line.starts_with(PREFIX) && line.trim_end() != expected) {
            true => Err(
                "its revision or [credentials] do not match its checksum; take the file from a \
                 bundle or a host, and change them only with `kiroa credentials`",
            ),
            false => Ok(()),
        }
    }
}
