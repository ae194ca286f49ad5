//! Benchmarks, fault injection and the comparison of validators, as the `kiroa` commands run them.
//!
//! The root has what they share: blocks with their expected results, a cluster to run them on, the
//! load driver, the collection of diagnostics, and the report.

pub mod agreement;
mod block_file;
mod block_line;
mod block_set;
pub mod chaos;
mod external_feeders;
mod faults;
mod html;
mod interrupt;
mod load;
mod monitor;
mod output_file;
mod report;
mod run;
mod share;
mod summary;
mod test_cluster;
mod text;
mod trace;

pub use block_file::{read_ahead, write_blocks};
pub use block_line::BlockLine;
pub(crate) use block_line::read_json_lines;
pub(crate) use block_set::BlockSetArguments;
pub use block_set::{BlockSet, WorkloadArguments, prepare_block_hashes, prepare_selected_blocks};
pub use faults::FaultArguments;
pub use interrupt::{run_blocking, run_interruptible};
pub use load::{BlockRecord, LoadArguments, drive_load};
pub use monitor::NodeHistory;
pub use output_file::OutputFile;
pub use report::Distribution;
pub(crate) use report::Report;
pub(crate) use run::{FaultMark, Measurement};
pub use run::{RunArguments, Session};
pub use share::ShareArguments;
pub(crate) use summary::Section;
pub(crate) use test_cluster::{ClusterArguments, TestCluster};
pub use text::read_text;
pub use trace::BlockTrace;

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use kiroa_client::ClientOptions;
use kiroa_protocol::api::Standing;

/// Parses the value of a flag. One above [`ClientOptions::MAX_TIMEOUT`], which no process outlasts,
/// becomes that bound, so that it can be added to a time.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    Ok(humantime::parse_duration(text)?.min(ClientOptions::MAX_TIMEOUT))
}

/// Returns `duration` in milliseconds, to the microsecond.
pub fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// Names a replica's standing as a coordinator reports it.
pub fn format_voting_status(standing: Option<Standing>) -> String {
    standing.map_or("unreachable".into(), |standing| {
        format!("{standing:?}").to_lowercase()
    })
}

/// Returns a progress bar on standard error, which is hidden unless that is a terminal.
pub fn create_progress_bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:22} {wide_bar} {pos}/{len} {eta:>4}")
        .expect("the template is valid");
    let bar = ProgressBar::new(length)
        .with_style(style)
        .with_message(message);
    bar.with_finish(indicatif::ProgressFinish::AndClear)
}
