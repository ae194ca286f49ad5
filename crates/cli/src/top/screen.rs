//! The layout of the screen.

use indicatif::{DecimalBytes, HumanCount};
use kiroa_client::ClusterStatus;
use kiroa_types::NodeId;
use ratatui::{
    Frame,
    layout::{Constraint, Layout, Rect},
    style::{Style, Stylize},
    text::{Line, Text},
    widgets::{Block, Paragraph, Row, Sparkline, Table, TableState, Wrap},
};

use super::overview::{NodeInterval, Overview};
use crate::harness::{Distribution, format_standing};

const COLUMNS: [(&str, u16); 9] = [
    ("node", 14),
    ("state", 10),
    ("height", 7),
    ("CPU", 5),
    ("memory", 9),
    ("work/s", 9),
    ("MB/s", 6),
    ("resent", 6),
    ("fenced", 6),
];

fn format_rate(rate: f64) -> String {
    HumanCount(rate.round() as u64).to_string()
}

fn describe_cluster(overview: &Overview) -> Text<'static> {
    let (index, status) = match &overview.status {
        None => return "connecting".into(),
        Some(Err(cause)) => return format!("no coordinator answers: {cause}").red().into(),
        Some(Ok(answer)) => answer,
    };
    let sum_rates = |name| {
        let intervals = overview.nodes.values().flatten();
        intervals
            .map(|interval| interval.get_counter_rate(name))
            .sum::<f64>()
    };
    let health = match &status.problem {
        None => "ready".green(),
        Some(problem) => problem.to_string().red(),
    };
    let (height, root) = (status.committed.version.height, status.committed.state_root);
    let position = format!(
        "  coordinator-{index}  epoch {}  height {height}  root {root:.16}",
        status.epoch
    );
    let rates = format!(
        "{} transactions/s  {:.1} blocks/s  {:.1} retries/s  {} shards usable",
        format_rate(sum_rates("committed_transactions")),
        sum_rates("committed_blocks"),
        sum_rates("attempt_retries"),
        status.usable_shards.len(),
    );
    vec![
        Line::from(vec![health.bold(), position.into()]),
        rates.into(),
    ]
    .into()
}

/// Returns the coordinator's view of `node`, and whether that is a healthy state.
fn describe_state(node: NodeId, coordinator_index: u16, status: &ClusterStatus) -> (String, bool) {
    let state = match node {
        NodeId::Coordinator(index) if index == coordinator_index && status.is_active => {
            "active".into()
        }
        NodeId::Coordinator(_) => "standby".into(),
        NodeId::Shard(index) if status.usable_shards.contains(&index) => "usable".into(),
        NodeId::Shard(_) => return ("unused".into(), false),
        NodeId::State { .. } => {
            let replica = status.replicas.iter().find(|replica| replica.node == node);
            format_standing(replica.and_then(|replica| replica.standing))
        }
    };
    let is_healthy = !matches!(node, NodeId::State { .. }) || state == "voting";
    (state, is_healthy)
}

fn list_figures(node: NodeId, interval: &NodeInterval) -> [String; 7] {
    let history = &interval.history;
    let (height, work_counter) = match node {
        NodeId::Coordinator(_) => (
            Some(history.get_gauge("committed_height")),
            "committed_transactions",
        ),
        NodeId::Shard(_) => (None, "verified_transactions"),
        NodeId::State { .. } => (Some(history.get_gauge("durable_height")), "answered_reads"),
    };
    let fenced = history
        .iter_fence_counts()
        .filter(|&(verdict, ..)| !matches!(verdict, "current" | "early"));
    [
        height.map(|height| height.to_string()).unwrap_or_default(),
        format!("{:.0}%", interval.compute_rate(history.cpu_time_us) / 1e4),
        DecimalBytes(history.resident_bytes.last().copied().unwrap_or(0)).to_string(),
        format_rate(interval.get_counter_rate(work_counter)),
        format!(
            "{:.1}",
            interval.get_counter_rate("transport_sent_bytes") / 1e6
        ),
        format_rate(interval.get_counter_rate("link_resends")),
        format_rate(interval.compute_rate(fenced.map(|(.., count)| count).sum())),
    ]
}

/// Aligns the first two cells to the left and the figures to the right.
fn create_row(cells: impl IntoIterator<Item = String>) -> Row<'static> {
    Row::new(
        cells
            .into_iter()
            .map(Line::from)
            .enumerate()
            .map(|(index, cell)| match index {
                0 | 1 => cell,
                _ => cell.right_aligned(),
            }),
    )
}

fn describe_node(
    overview: &Overview,
    node: NodeId,
    interval: Option<&NodeInterval>,
) -> Row<'static> {
    let Some(interval) = interval else {
        return create_row([node.to_string(), "no answer".into()]).red();
    };
    let (state, is_healthy) = match &overview.status {
        Some(Ok((index, status))) => describe_state(node, *index, status),
        _ => ("unknown".into(), false),
    };
    let row = create_row(
        [node.to_string(), state]
            .into_iter()
            .chain(list_figures(node, interval)),
    );
    if is_healthy { row } else { row.yellow() }
}

fn draw_latency(frame: &mut Frame, area: Rect, overview: &Overview) {
    let hidden_count = overview
        .latencies_us
        .len()
        .saturating_sub(area.width.into());
    let latencies_us: Vec<_> = overview
        .latencies_us
        .range(hidden_count..)
        .copied()
        .collect();
    let latency = Distribution::new(latencies_us.iter().map(|&latency| latency as f64 / 1e3));
    let title = format!(
        "Received to committed, last {} blocks: p50 {:.1} ms, maximum {:.1} ms",
        latencies_us.len(),
        latency.p50,
        latency.max
    );
    let chart = Sparkline::default()
        .block(Block::new().title(title.reset().bold()))
        .data(latencies_us);
    frame.render_widget(chart.cyan(), area);
}

/// Draws one frame. `table_state` holds the scroll position.
pub(crate) fn draw_overview(frame: &mut Frame, overview: &Overview, table_state: &mut TableState) {
    use Constraint::{Fill, Length};
    let [cluster_area, latency_area, table_area, help_area] =
        Layout::vertical([Length(3), Length(4), Fill(1), Length(1)]).areas(frame.area());
    frame.render_widget(
        Paragraph::new(describe_cluster(overview)).wrap(Wrap { trim: true }),
        cluster_area,
    );
    draw_latency(frame, latency_area, overview);
    let rows = (overview.nodes.iter())
        .map(|(&node, interval)| describe_node(overview, node, interval.as_ref()));
    let table = Table::new(rows, COLUMNS.map(|(_, width)| Constraint::Min(width)))
        .header(create_row(COLUMNS.map(|(name, _)| name.to_owned())).reversed())
        .row_highlight_style(Style::new().bold());
    frame.render_stateful_widget(table, table_area, table_state);
    let help = "q quit  ↑↓ scroll  work: transactions, or reads; resent, fenced: messages/s";
    frame.render_widget(help.dim(), help_area);
}
