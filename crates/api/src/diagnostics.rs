//! Conversions of metrics and trace stages.

use kiroa_protocol::{MetricKind, Sample, Stage};
use serde::{Deserialize, de::value::StrDeserializer};

use crate::proto;

/// Returns the name of `stage` in [`proto::TraceEvent`].
pub fn format_stage(stage: Stage) -> String {
    serde_json::json!(stage)
        .as_str()
        .unwrap_or_default()
        .to_owned()
}

/// Inverts [`format_stage`].
pub fn parse_stage(name: &str) -> Option<Stage> {
    Stage::deserialize(StrDeserializer::<serde::de::value::Error>::new(name)).ok()
}

impl From<Sample> for proto::MetricSample {
    fn from(sample: Sample) -> Self {
        let labels = sample.labels.into_iter();
        Self {
            name: sample.name.to_owned(),
            labels: labels.map(|(name, value)| (name.into(), value)).collect(),
            value: sample.value,
            is_counter: sample.kind == MetricKind::Counter,
        }
    }
}

impl proto::NodeDiagnostics {
    /// Sums the samples of `name` over all labels.
    pub fn sum_values(&self, name: &str) -> u64 {
        let samples = self.samples.iter().filter(|sample| sample.name == name);
        samples.map(|sample| sample.value).sum()
    }
}
