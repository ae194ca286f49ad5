//! The demonstration: starts the validators, kills and restarts one, and checks every commit.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kiroa_ledger::Ledger;
use kiroa_reference::Reference;
use kiroa_types::{Block, Header};
use serde::Serialize;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    signal::unix::{SignalKind, signal},
    time::timeout,
};

use crate::{
    finalizer::{Commit, CommitLine},
    network::{VALIDATOR_COUNT, create_clusters, get_validator_directory},
    payments::build_genesis,
};

/// The validator that is killed.
const FAULTY_INDEX: u16 = VALIDATOR_COUNT - 1;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Blocks before the kill, during the outage, and after the validator has proposed again
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    phase_blocks: u32,
    /// Keep the clusters, block logs and process logs in this new directory
    #[arg(long = "dir")]
    directory: Option<PathBuf>,
    /// Print one JSON object for each event
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Started {
        validator: u16,
    },
    Killed {
        validator: u16,
    },
    Committed {
        validator: u16,
        #[serde(flatten)]
        commit: Commit,
    },
    Finished {
        height: u64,
        payment_count: usize,
    },
}

impl Event {
    fn format_text(&self) -> String {
        match *self {
            Self::Started { validator } => format!("validator {validator} started"),
            Self::Killed { validator } => format!("validator {validator} killed with its cluster"),
            Self::Committed { validator, commit } => format!(
                "validator {validator}  height {:3}  proposer {}  root {:.16}  {}",
                commit.header.version.height,
                commit.proposer,
                commit.header.state_root.to_string(),
                if commit.is_replayed {
                    "replayed"
                } else {
                    "finalized"
                }
            ),
            Self::Finished {
                height,
                payment_count,
            } => {
                format!(
                    "all {VALIDATOR_COUNT} validators match the reference up to height {height}, with {payment_count} payments"
                )
            }
        }
    }
}

/// A validator ends when its standard input closes, so it cannot outlive this process.
struct Validator {
    index: u16,
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
    log_path: PathBuf,
    committed_height: u64,
}

impl Validator {
    fn start(directory: &Path, index: u16) -> Result<Self> {
        let log_path = get_validator_directory(directory, index).join("validator.log");
        let mut process = Command::new(std::env::current_exe()?)
            .args(["validator", "--index", &index.to_string(), "--dir"])
            .arg(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log_path)?)
            // Ctrl-C then reaches only this process, which stops the validators.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let lines = BufReader::new(process.stdout.take().context("stdout is not a pipe")?).lines();
        Ok(Self {
            index,
            process,
            lines,
            log_path,
            committed_height: 0,
        })
    }

    async fn read_commit(&mut self) -> Result<(u16, CommitLine)> {
        let Some(line) = self.lines.next_line().await? else {
            let log = fs::read_to_string(&self.log_path)?;
            bail!("validator {} ended; its log:\n{log}", self.index);
        };
        let line: CommitLine = serde_json::from_str(&line)?;
        self.committed_height = line.commit.header.version.height;
        Ok((self.index, line))
    }
}

struct Launcher {
    directory: PathBuf,
    is_json: bool,
    validators: Vec<Validator>,
    payment_count: usize,
    reference: Reference,
    /// The reference's headers, indexed by height.
    expected: Vec<Header>,
}

impl Launcher {
    fn print_event(&self, event: Event) -> Result<()> {
        let line = match self.is_json {
            true => serde_json::to_string(&event)?,
            false => event.format_text(),
        };
        println!("{line}");
        Ok(())
    }

    fn start_validator(&mut self, validator: u16) -> Result<()> {
        self.validators
            .push(Validator::start(&self.directory, validator)?);
        self.print_event(Event::Started { validator })
    }

    /// Reads the next commit of any validator and compares it with the reference.
    async fn check_next_commit(&mut self) -> Result<Commit> {
        let reads = (self.validators.iter_mut()).map(|validator| Box::pin(validator.read_commit()));
        let (validator, CommitLine { commit, block }) =
            timeout(PROGRESS_TIMEOUT, futures::future::select_all(reads))
                .await
                .with_context(|| format!("no validator committed within {PROGRESS_TIMEOUT:?}"))?
                .0?;
        self.print_event(Event::Committed { validator, commit })?;
        let height = commit.header.version.height;
        if height == self.expected.len() as u64 {
            let block = Block::parse(hex::decode(block)?.into())?;
            let result = self.reference.execute_block(&block)?;
            ensure!(
                result.statuses.iter().all(|&status| status == 0),
                "a payment of height {height} failed, or was included twice"
            );
            self.payment_count += block.transaction_count();
            self.expected.push(result.header);
        }
        let expected = self.expected.get(height as usize);
        ensure!(
            expected == Some(&commit.header),
            "validator {validator} committed {:?}, but the reference has {expected:?}",
            commit.header
        );
        Ok(commit)
    }

    /// Waits until every running validator is `block_count` blocks past the current highest block,
    /// and returns that height.
    async fn check_blocks(&mut self, block_count: u32) -> Result<u64> {
        let height = self.reference.header().version.height + u64::from(block_count);
        while (self.validators.iter()).any(|validator| validator.committed_height < height) {
            self.check_next_commit().await?;
        }
        Ok(height)
    }

    async fn run_phases(&mut self, phase_blocks: u32) -> Result<()> {
        (0..VALIDATOR_COUNT).try_for_each(|index| self.start_validator(index))?;
        self.check_blocks(phase_blocks).await?;
        // The kernel kills the validator's nodes with it.
        self.validators
            .remove(FAULTY_INDEX.into())
            .process
            .kill()
            .await?;
        self.print_event(Event::Killed {
            validator: FAULTY_INDEX,
        })?;
        let restart_height = self.check_blocks(phase_blocks).await?;
        self.start_validator(FAULTY_INDEX)?;
        loop {
            let commit = self.check_next_commit().await?;
            if commit.proposer == FAULTY_INDEX && commit.header.version.height > restart_height {
                break;
            }
        }
        let height = self.check_blocks(phase_blocks).await?;
        self.print_event(Event::Finished {
            height,
            payment_count: self.payment_count,
        })
    }
}

#[tokio::main]
pub(crate) async fn run_demo(arguments: Arguments) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let temporary_directory = tempfile::TempDir::with_prefix("kiroa-consensus-")?;
    let directory = (arguments.directory).unwrap_or_else(|| temporary_directory.path().to_owned());
    let _ports = create_clusters(&directory)?;
    let reference = Reference::new(Arc::new(Ledger), &build_genesis()?);
    let mut launcher = Launcher {
        directory,
        is_json: arguments.json,
        validators: Vec::new(),
        payment_count: 0,
        expected: vec![*reference.header()],
        reference,
    };
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
        result = launcher.run_phases(arguments.phase_blocks) => result,
    };
    // `wait` closes standard input first. After the timeout, dropping a validator kills it.
    let exits = (launcher.validators.iter_mut()).map(|validator| validator.process.wait());
    timeout(SHUTDOWN_TIMEOUT, futures::future::join_all(exits))
        .await
        .ok();
    result
}
