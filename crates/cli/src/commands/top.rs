//! `kiroa top`.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use kiroa_client::{Client, ClientOptions};
use ratatui::{
    DefaultTerminal,
    crossterm::event::{self, KeyCode, KeyModifiers},
};
use tokio::sync::watch;

use crate::top::{Overview, draw_overview, watch_cluster};

/// Longest wait for a key before new figures are drawn.
const INPUT_TIMEOUT: Duration = Duration::from_millis(100);
const PAGE_ROW_COUNT: usize = 10;

/// Show a live view of a cluster: latency, throughput, and the load and state of every node.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle. Query-only credentials suffice.
    #[arg(long)]
    dir: PathBuf,
    /// Time between refreshes.
    #[arg(long, default_value = "1s", value_parser = kiroa_harness::parse_duration)]
    refresh: Duration,
}

fn run_terminal(
    terminal: &mut DefaultTerminal,
    overview: &watch::Receiver<Overview>,
) -> Result<()> {
    let mut first_row = 0;
    loop {
        terminal.draw(|frame| draw_overview(frame, &overview.borrow(), &mut first_row))?;
        if !event::poll(INPUT_TIMEOUT)? {
            continue;
        }
        let Some(key) = event::read()?.as_key_press_event() else {
            continue;
        };
        match key.code {
            KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
            KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
            KeyCode::Down | KeyCode::Char('j') => first_row += 1,
            KeyCode::Up | KeyCode::Char('k') => first_row = first_row.saturating_sub(1),
            KeyCode::PageDown => first_row += PAGE_ROW_COUNT,
            KeyCode::PageUp => first_row = first_row.saturating_sub(PAGE_ROW_COUNT),
            _ => {}
        }
    }
}

#[tokio::main(worker_threads = 1)]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::open(&arguments.dir, ClientOptions::default())?;
    ensure!(!arguments.refresh.is_zero(), "--refresh must be above zero");
    ensure!(
        io::stdout().is_terminal(),
        "standard output is not a terminal; scripts can use `kiroa status --json`"
    );
    let (sender, overview) = watch::channel(Overview::default());
    tokio::spawn(watch_cluster(client, arguments.refresh, sender));
    let result = run_terminal(&mut ratatui::try_init()?, &overview);
    ratatui::restore();
    result
}
