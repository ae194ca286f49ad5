//! The layout of the screen.

use indicatif::HumanCount;
use kiroa_client::ClusterStatus;
use kiroa_harness::{Distribution, NodeHistory, format_voting_status};
use kiroa_protocol::api::Standing;
use kiroa_types::NodeId;
use ratatui::{
    Frame,
    layout::{Constraint, Layout, Rect},
    style::Stylize,
    text::{Line, Text},
    widgets::{Block, Paragraph, Row, Sparkline, Table, Wrap},
};

use super::overview::{NodeWindow, Overview};

/// With their separators, the minimum widths fill 80 columns.
const COLUMNS: [(&str, u16); 9] = [
    ("node", 14),
    ("state", 11),
    ("height", 9),
    ("CPU", 5),
    ("memory", 7),
    ("work/s", 9),
    ("MB/s", 5),
    ("resent", 6),
    ("fenced", 6),
];

/// The most urgent comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Unresponsive,
    Unused,
    Healthy,
}

fn format_memory(byte_count: u64) -> String {
    match byte_count {
        ..1_000_000_000 => format!("{} MB", byte_count / 1_000_000),
        _ => format!("{:.1} GB", byte_count as f64 / 1e9),
    }
}

fn format_rate(rate: f64) -> String {
    HumanCount(rate.round() as u64).to_string()
}

fn describe_cluster(overview: &Overview, healthy_count: usize) -> Text<'static> {
    let (index, status) = match &overview.status {
        None => return "connecting".into(),
        Some(Err(cause)) => return format!("no coordinator answers: {cause}").red().into(),
        Some(Ok(answer)) => answer,
    };
    let sum_rates = |name| {
        let windows = overview.nodes.values();
        windows
            .map(|window| window.compute_counter_rate(name))
            .sum::<f64>()
    };
    let (health, problem) = match &status.problem {
        None => ("ready".green(), String::new()),
        Some(problem) => ("not ready".red(), problem.to_string()),
    };
    let (height, root) = (status.committed.version.height, status.committed.state_root);
    let position = format!(
        "  coordinator-{index}  epoch {}  height {height}  root {root:.16}",
        status.epoch
    );
    let rates = format!(
        "{} transactions/s  {:.1} blocks/s  {:.1} retries/s  {healthy_count} of {} nodes healthy",
        format_rate(sum_rates("committed_transactions")),
        sum_rates("committed_blocks"),
        sum_rates("attempt_retries"),
        overview.nodes.len(),
    );
    vec![
        Line::from(vec![health.bold(), position.into()]),
        rates.into(),
        problem.red().into(),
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
            let standing = replica.and_then(|replica| replica.standing);
            let is_healthy = matches!(standing, Some(Standing::Voting | Standing::Spare));
            return (format_voting_status(standing), is_healthy);
        }
    };
    (state, true)
}

fn list_figures(node: NodeId, window: &NodeWindow, history: &NodeHistory) -> [String; 7] {
    let (height, work_counter) = match node {
        NodeId::Coordinator(_) => (
            Some(history.get_gauge("committed_height")),
            "committed_transactions",
        ),
        NodeId::Shard(_) => (None, "verified_transactions"),
        NodeId::State { .. } => (Some(history.get_gauge("durable_height")), "answered_reads"),
    };
    let count_fenced = |history: &NodeHistory| {
        let counts = history.iter_fence_counts();
        let fenced = counts.filter(|&(verdict, ..)| !matches!(verdict, "current" | "early"));
        fenced.map(|(.., count)| count).sum()
    };
    [
        height.map(|height| height.to_string()).unwrap_or_default(),
        format!(
            "{:.0}%",
            window.compute_rate(|history| history.cpu_time_us) / 1e4
        ),
        format_memory(history.resident_bytes.last().copied().unwrap_or(0)),
        format_rate(window.compute_counter_rate(work_counter)),
        format!(
            "{:.0}",
            window.compute_counter_rate("transport_sent_bytes") / 1e6
        ),
        format_rate(window.compute_counter_rate("link_resends")),
        format_rate(window.compute_rate(count_fenced)),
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

fn describe_node(overview: &Overview, node: NodeId, window: &NodeWindow) -> (Health, Row<'static>) {
    let Some(history) = window.get_latest() else {
        let row = create_row([node.to_string(), "no answer".into()]);
        return (Health::Unresponsive, row.red());
    };
    let (state, is_healthy) = match &overview.status {
        Some(Ok((index, status))) => describe_state(node, *index, status),
        _ => ("unknown".into(), false),
    };
    let figures = list_figures(node, window, history);
    let row = create_row([node.to_string(), state].into_iter().chain(figures));
    match is_healthy {
        true => (Health::Healthy, row),
        false => (Health::Unused, row.yellow()),
    }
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
    let title = match latencies_us.len() {
        0 => "No block has been committed since the coordinator started".to_owned(),
        count => format!(
            "Received to committed, last {count} blocks: p50 {:.1} ms, maximum {:.1} ms",
            latency.p50, latency.max
        ),
    };
    let chart = Sparkline::default()
        .block(Block::new().title(title.reset().bold()))
        .data(latencies_us);
    frame.render_widget(chart.cyan(), area);
}

/// Draws one frame, with unhealthy nodes first. `first_row` is the scroll position, which this
/// limits to the rows that exist.
pub(crate) fn draw_overview(frame: &mut Frame, overview: &Overview, first_row: &mut usize) {
    use Constraint::{Fill, Length};
    let [cluster_area, latency_area, table_area, help_area] =
        Layout::vertical([Length(4), Length(4), Fill(1), Length(1)]).areas(frame.area());
    let mut rows: Vec<_> = (overview.nodes.iter())
        .map(|(&node, window)| describe_node(overview, node, window))
        .collect();
    rows.sort_by_key(|row| row.0);
    let healthy_count = rows.iter().filter(|row| row.0 == Health::Healthy).count();
    let summary = Paragraph::new(describe_cluster(overview, healthy_count));
    frame.render_widget(summary.wrap(Wrap { trim: true }), cluster_area);
    draw_latency(frame, latency_area, overview);

    let row_count = rows.len();
    let visible_count = row_count.min(table_area.height.saturating_sub(1).into());
    *first_row = (*first_row).min(row_count - visible_count);
    let rows = rows.into_iter().skip(*first_row).map(|row| row.1);
    let table = Table::new(rows, COLUMNS.map(|(_, width)| Constraint::Min(width)))
        .header(create_row(COLUMNS.map(|(name, _)| name.to_owned())).reversed());
    frame.render_widget(table, table_area);
    let help = format!(
        "q quit  ↑↓ {}-{} of {row_count}  work: transactions or reads; resent, fenced: messages/s",
        *first_row + 1,
        *first_row + visible_count
    );
    frame.render_widget(help.dim(), help_area);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ratatui::{Terminal, backend::TestBackend};

    use super::{super::overview::NodeInterval, *};

    fn create_interval(transaction_count: u64, seconds: Option<u64>) -> Option<NodeInterval> {
        let mut history = NodeHistory::default();
        let series = ("verified_transactions".to_owned(), Default::default());
        history.counters.insert(series, transaction_count);
        let duration = seconds.map(Duration::from_secs);
        Some(NodeInterval { history, duration })
    }

    fn render_lines(overview: &Overview, height: u16, mut first_row: usize) -> Vec<String> {
        let mut terminal = Terminal::new(TestBackend::new(80, height)).unwrap();
        terminal
            .draw(|frame| draw_overview(frame, overview, &mut first_row))
            .unwrap();
        let lines = terminal.backend().buffer().content.chunks(80);
        lines
            .map(|cells| cells.iter().map(|cell| cell.symbol()).collect())
            .collect()
    }

    #[test]
    fn unresponsive_node_is_shown_first_and_scrolling_stops_at_the_last_row() {
        let mut overview = Overview::default();
        (0..30).for_each(|index| {
            overview.add_interval(NodeId::Shard(index), create_interval(0, None))
        });
        overview.add_interval(NodeId::Shard(25), None);
        let lines = render_lines(&overview, 24, 0);
        assert!(
            lines[9].starts_with("shard-25       no answer"),
            "{lines:#?}"
        );
        let lines = render_lines(&overview, 24, usize::MAX);
        assert!(
            lines[22].starts_with("shard-29") && lines[23].contains("17-30 of 30"),
            "{lines:#?}"
        );
        assert_eq!(render_lines(&overview, 2, 5).len(), 2);
    }

    #[test]
    fn voters_and_idle_spares_are_healthy() {
        use Standing::{Learner, Spare, Voting};
        let standings = [Some(Voting), Some(Spare), Some(Learner), None];
        let (mut overview, mut replicas) = (Overview::default(), Vec::new());
        for (index, standing) in standings.into_iter().enumerate() {
            let node = format!("state-0-{index}").parse().unwrap();
            overview.add_interval(node, create_interval(0, None));
            replicas.push(kiroa_protocol::api::ReplicaSummary {
                node,
                standing,
                durable_height: 0,
                damage: None,
            });
        }
        let status = ClusterStatus {
            is_active: true,
            epoch: 1,
            committed: kiroa_types::Header::from_genesis_root(kiroa_types::Hash::ZERO),
            rules: Default::default(),
            problem: None,
            usable_shards: Vec::new(),
            replicas,
            partitions: Vec::new(),
            awaited_nodes: Vec::new(),
        };
        overview.status = Some(Ok((0, status)));
        let lines = render_lines(&overview, 24, 0);
        assert!(lines[1].contains("2 of 4 nodes healthy"), "{lines:#?}");
    }

    #[test]
    fn rate_is_averaged_without_the_totals_of_the_first_answer() {
        let mut overview = Overview::default();
        for (count, seconds) in [(9_000_000, None), (3000, Some(1)), (4000, Some(1))] {
            overview.add_interval(NodeId::Shard(0), create_interval(count, seconds));
        }
        let lines = render_lines(&overview, 24, 0);
        assert!(lines[9].contains(" 3,500 "), "{lines:#?}");
    }
}
