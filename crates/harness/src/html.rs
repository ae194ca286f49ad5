//! The self-contained HTML report.

use std::collections::BTreeMap;

use kiroa_protocol::Stage;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::json;

use crate::{report::Report, run::Measurement, summary::Section};

/// Bound on the blocks with a timeline, which keeps the page of a long run to a few megabytes.
const MAX_TIMELINE_COUNT: usize = 2000;

/// For each height, its events as node index, stage index and microseconds after the schedule.
type Timelines = BTreeMap<u64, Vec<(usize, usize, i64)>>;

/// Selects the slowest blocks and an even sample of the rest.
fn select_heights(report: &Report) -> Timelines {
    let sample_step = match report.blocks.len() {
        ..=MAX_TIMELINE_COUNT => 1,
        block_count => block_count.div_ceil(MAX_TIMELINE_COUNT / 2),
    };
    let mut by_latency: Vec<_> = report.blocks.iter().collect();
    by_latency.sort_by(|left, right| right.latency_ms.total_cmp(&left.latency_ms));
    by_latency.truncate(MAX_TIMELINE_COUNT / 2);
    let selected = report.blocks.iter().step_by(sample_step).chain(by_latency);
    selected.map(|block| (block.height, Vec::new())).collect()
}

/// Encodes `value` for a `<script>` element. JSON has `<` only inside strings, where its escape
/// means the same, so no text can end the element.
fn encode_script_data(value: &serde_json::Value) -> PreEscaped<String> {
    PreEscaped(value.to_string().replace('<', "\\u003c"))
}

fn collect_chart_data(report: &Report, measurement: &Measurement) -> serde_json::Value {
    let nodes: Vec<_> = measurement.nodes.keys().copied().collect();
    let mut stages = BTreeMap::<usize, Stage>::new();
    let mut timelines = select_heights(report);
    for (node, record, event, offset_ms) in measurement.iter_events() {
        let stage = event.stage;
        if let Some(events) = timelines.get_mut(&record.get_height()) {
            let node_index = nodes.partition_point(|&other| other < node);
            stages.insert(stage as usize, stage);
            events.push((node_index, stage as usize, (offset_ms * 1e3) as i64));
        }
    }
    json!({
        "blocks": report.blocks,
        "faults": report.faults,
        "nodes": nodes.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "stages": stages,
        "timelines": timelines,
    })
}

fn render_section(section: &Section) -> Markup {
    html! {
        section {
            h2 { (section.title) }
            table {
                tr { @for name in section.header { th { (name) } } }
                @for row in &section.rows { tr { @for cell in row { td { (cell) } } } }
            }
        }
    }
}

/// Returns the page. `maud` escapes all text.
pub(crate) fn render_page(report: &Report, measurement: &Measurement) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Kiroa run report" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "Kiroa run report" }
                dl { @for (label, text) in report.list_headlines() { dt { (label) } dd { (text) } } }
                h2 { "Latency from the scheduled submission to the durable commit" }
                p.note {
                    "Click a block to see its timeline."
                    @if !report.faults.is_empty() { " Shaded ranges are injected faults." }
                }
                svg #latency role="img" aria-label="Latency over time" {}
                h2 {
                    "Timeline of block " input #height type="number" aria-label="Height";
                    " " span #selection {}
                }
                p.note { "Each bar ends when the node reaches a stage. Times use each node's wall clock." }
                p #legend {}
                svg #timeline role="img" aria-label="Stages of one block on every node" {}
                div.tables { @for section in report.list_sections().iter().rev() { (render_section(section)) } }
                script #data type="application/json" { (encode_script_data(&collect_chart_data(report, measurement))) }
                script { (PreEscaped(include_str!("report.js"))) }
            }
        }
    };
    page.into_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markup_in_text_is_escaped_in_tables_and_chart_data() {
        let text = "</script><b>&";
        let section = Section {
            title: "title".into(),
            header: &[],
            rows: vec![vec![text.into()]],
        };
        assert!(
            render_section(&section)
                .0
                .contains("&lt;/script&gt;&lt;b&gt;&amp;")
        );
        let data = encode_script_data(&json!(text)).0;
        assert!(!data.contains('<'));
        assert_eq!(serde_json::from_str::<String>(&data).unwrap(), text);
    }
}
