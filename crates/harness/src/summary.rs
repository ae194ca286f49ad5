//! The readable form of a [`Report`], shared by the terminal and the HTML page.

use std::{collections::BTreeSet, fmt};

use comfy_table::{CellAlignment, Table, presets};
use indicatif::{DecimalBytes, HumanCount};

use crate::chaos::Findings;
use crate::report::Report;
use crate::trace::describe_path;

const AGES: [&str; 7] = ["0", "1", "2", "3", "4", "5", "6"];

/// A titled table whose first column names the row.
pub(crate) struct Section {
    pub(crate) title: String,
    pub(crate) header: &'static [&'static str],
    pub(crate) rows: Vec<Vec<String>>,
}

fn format_count(count: u64) -> String {
    HumanCount(count).to_string()
}

fn format_row(name: &str, counts: impl IntoIterator<Item = u64>) -> Vec<String> {
    std::iter::once(name.to_owned())
        .chain(counts.into_iter().map(format_count))
        .collect()
}

impl Report {
    /// Returns the parameters and main figures as labelled lines.
    pub(crate) fn list_headlines(&self) -> Vec<(&'static str, String)> {
        let (setup, latency) = (&self.setup, &self.latency_ms);
        let schedule = setup
            .interval_ms
            .map_or("as fast as accepted".into(), |interval| {
                format!("every {interval} ms")
            });
        let workload = format!(
            "{} {} blocks of {} transactions, {schedule}, over {} accounts",
            format_count(self.block_count as u64),
            setup.workload.kind,
            format_count(setup.workload.transaction_count as u64),
            format_count(setup.workload.account_count),
        );
        let cluster = format!(
            "coordinators {}, shards {}, partitions {}, replicas {}",
            setup.coordinators, setup.shards, setup.partitions, setup.replicas
        );
        let backends: BTreeSet<_> = (self.shards.iter())
            .filter_map(|shard| shard.signature_backend.as_deref())
            .collect();
        let tuning = setup
            .tuning
            .iter()
            .map(|(name, value)| format!("{name}={value}"));
        let settings: Vec<_> = tuning.chain(setup.node_arguments.clone()).collect();
        let percentiles = format!(
            "p50 {:.1} ms, p99 {:.1} ms, maximum {:.1} ms, {} over 300 ms",
            latency.p50, latency.p99, latency.max, self.blocks_over_300_ms
        );
        let throughput = format_count(self.transactions_per_second.round() as u64);
        let describe_blocks = |count, text| {
            if count == 0 {
                String::new()
            } else {
                format!("{count} blocks {text}")
            }
        };
        let lines = [
            ("workload", workload),
            ("cluster", cluster),
            ("signatures", Vec::from_iter(backends).join(", ")),
            ("settings", settings.join(" ")),
            (
                "preloaded",
                describe_blocks(
                    self.preloaded_block_count,
                    "had work done ahead of ordering",
                ),
            ),
            (
                "warm-up",
                describe_blocks(self.warmup_block_count, "are left out"),
            ),
            (
                "resubmitted",
                describe_blocks(self.resubmitted_block_count, "were sent more than once"),
            ),
            ("latency", percentiles),
            (
                "throughput",
                format!("{throughput} transactions/s over {:.1} s", self.duration_s),
            ),
            (
                "state root",
                format!("{} at height {}", self.state_root, self.committed_height),
            ),
            (
                "verified",
                format!(
                    "{} of {} roots equal the reference's",
                    self.verified_block_count, self.block_count
                ),
            ),
        ];
        lines
            .into_iter()
            .chain(self.chaos.iter().flat_map(Findings::list_headlines))
            .filter(|(_, text)| !text.is_empty())
            .collect()
    }

    fn describe_stages(&self) -> Section {
        let rows = self.stages.iter().map(|figures| {
            let last = figures.last_node_ms;
            let times = [figures.first_node_ms.p50, last.p50, last.p99, last.max];
            let times = times.map(|time| format!("{time:.1}"));
            std::iter::once(kiroa_api::format_stage(figures.stage))
                .chain(times)
                .chain([format!(
                    "{} ({}%)",
                    figures.usual_last_node, figures.usual_last_node_percent
                )])
                .collect()
        });
        Section {
            title: "Time by stage, in ms after the scheduled submission".into(),
            header: &[
                "stage",
                "first node p50",
                "last node p50",
                "p99",
                "maximum",
                "most often last",
            ],
            rows: rows.collect(),
        }
    }

    fn describe_slowest_block(&self) -> Option<Section> {
        let blocks = self.blocks[self.warmup_block_count..].iter();
        let block = blocks.max_by(|left, right| left.latency_ms.total_cmp(&right.latency_ms))?;
        let title = format!(
            "Critical path of the slowest block, {}, in ms",
            block.height
        );
        Some(describe_path(title, &block.stages))
    }

    fn describe_roles(&self) -> Section {
        let rows = self.roles.iter().map(|(name, role)| {
            let per_key = role.bytes_per_key.zip(role.peak_bytes_per_key);
            vec![
                format!("{name} ({})", role.node_count),
                format!("{:.2}", role.cpu_cores),
                format!("{:.2}", role.cpu_us_per_transaction),
                DecimalBytes(role.initial_resident_bytes).to_string(),
                DecimalBytes(role.resident_bytes).to_string(),
                DecimalBytes(role.peak_resident_bytes).to_string(),
                per_key.map_or(String::new(), |(last, peak)| {
                    format!("{last:.0} (peak {peak:.0})")
                }),
            ]
        });
        Section {
            title: "CPU and resident memory by role".into(),
            header: &[
                "role",
                "cores",
                "µs/transaction",
                "at start",
                "at end",
                "peak",
                "bytes/key",
            ],
            rows: rows.collect(),
        }
    }

    fn describe_shards(&self) -> Section {
        let rows = self.shards.iter().map(|shard| {
            let counts = [
                shard.prefetched_keys,
                shard.verified_transactions,
                shard.executed_transactions,
                shard.dependency_messages_sent,
                shard.dependency_messages_received,
            ];
            format_row(&shard.node, counts)
        });
        Section {
            title: "Work by shard".into(),
            header: &[
                "shard",
                "keys prefetched",
                "verified",
                "executed",
                "dependencies sent",
                "received",
            ],
            rows: rows.collect(),
        }
    }

    fn describe_fence(&self) -> Section {
        let rows = self.fenced_messages.iter().map(|(verdict, ages)| {
            format_row(verdict, AGES.map(|age| ages.get(age).copied().unwrap_or(0)))
        });
        Section {
            title: "Messages by the fence's verdict and their age in blocks".into(),
            header: &["verdict", "0", "1", "2", "3", "4", "5", "6+"],
            rows: rows.collect(),
        }
    }

    fn describe_traffic(&self) -> Section {
        let traffic = &self.traffic;
        let describe_share = |name, count: u64, total: u64| {
            let mut row = format_row(name, [count]);
            row.push(format!(
                "{:.2}%",
                100.0 * count as f64 / total.max(1) as f64
            ));
            row
        };
        Section {
            title: "Traffic, hedging and checkpoints".into(),
            header: &["counter", "count", "extra traffic"],
            rows: vec![
                format_row("messages", [traffic.messages]),
                format_row("message bytes", [traffic.message_bytes]),
                describe_share("messages resent", traffic.resends, traffic.messages),
                describe_share("bytes resent", traffic.resend_bytes, traffic.message_bytes),
                describe_share("probes", traffic.probes, traffic.messages),
                describe_share("reads hedged", traffic.read_hedges, traffic.messages),
                format_row("attempts retried", [traffic.attempt_retries]),
                format_row("frames injected late", [traffic.injected_tail_delays]),
                format_row("checkpoints spanned", [self.checkpoint_count]),
            ],
        }
    }

    /// Returns the detailed tables.
    pub(crate) fn list_sections(&self) -> Vec<Section> {
        let mut sections = vec![
            self.describe_shards(),
            self.describe_fence(),
            self.describe_traffic(),
            self.describe_roles(),
            self.describe_stages(),
        ];
        sections.extend(self.describe_slowest_block());
        sections.extend(self.chaos.iter().map(Findings::describe_faults));
        sections
    }

    /// Formats [`Self::list_headlines`] for a terminal.
    pub fn format_headlines(&self) -> String {
        let lines = self.list_headlines().into_iter();
        lines
            .map(|(label, text)| format!("{label:12}{text}\n"))
            .collect()
    }
}

impl fmt::Display for Section {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = Table::new();
        table
            .load_style(presets::NOTHING)
            .set_header(self.header)
            .add_rows(&self.rows);
        for column in table.column_iter_mut().skip(1) {
            column.set_cell_alignment(CellAlignment::Right);
        }
        writeln!(formatter, "{}\n{}\n", self.title, table.trim_fmt())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.list_sections().iter()).try_for_each(|section| section.fmt(formatter))?;
        formatter.write_str(&self.format_headlines())
    }
}
