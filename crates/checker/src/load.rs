//! The clients that submit blocks.

use std::{
    collections::VecDeque,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, channel::mpsc as stream_channel};
use kiroa_api::proto;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot, watch},
    time::{sleep, sleep_until},
};

use crate::{
    block::{Block, BlockReader, FILE_MAGIC, build_rival},
    cluster::open_log,
    grpc::{Coordinator, await_call, convert_result, record_refusal},
    history::Event,
    model::RecordId,
    observer::{Aborted, Observer, POLL_INTERVAL},
    transaction::Transaction,
};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Client {
    /// `SubmitBlocks`, through the checker's own gRPC client
    Grpc,
    /// `kiroa submit --json`
    Command,
    /// `kiroa submit --json --preload`
    Preload,
    /// `Speculate` for a rival and for the block, sometimes `Abandon`, then `Finalize`
    Speculation,
}

/// The source of the blocks, which copies each submitted one to `blocks.bin`.
pub(crate) struct Load<'a> {
    observer: &'a Observer,
    reader: BlockReader,
    copy: File,
    log_path: PathBuf,
    max_pending_count: u64,
    /// While it is set, no `kiroa submit` runs.
    pub(crate) is_submitter_down: watch::Sender<bool>,
}

impl<'a> Load<'a> {
    pub(crate) fn new(
        observer: &'a Observer,
        reader: BlockReader,
        output_directory: &Path,
        max_pending_count: u64,
    ) -> Result<Self> {
        let mut copy = File::create_new(output_directory.join("blocks.bin"))?;
        copy.write_all(FILE_MAGIC)?;
        Ok(Self {
            observer,
            reader,
            copy,
            log_path: output_directory.join("submit.log"),
            max_pending_count,
            is_submitter_down: watch::Sender::default(),
        })
    }

    /// Submits a block every `interval`, or at peak load, until `stop` or the block file ends. Then
    /// waits for their results.
    pub(crate) async fn submit_blocks(
        &mut self,
        client: Client,
        interval: Option<Duration>,
        stop: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (observer, log) = (self.observer, open_log(&self.log_path)?);
        let is_down = self.is_submitter_down.subscribe();
        let submit = async {
            match client {
                Client::Grpc => stream_blocks(observer, receiver).await,
                Client::Command => {
                    repeat_submit_command(observer, &[], log, receiver, is_down).await
                }
                Client::Preload => {
                    repeat_submit_command(observer, &["--preload"], log, receiver, is_down).await
                }
                Client::Speculation => speculate_blocks(observer, receiver).await,
            }
        };
        tokio::try_join!(self.release_blocks(interval, stop, sender), submit).map(drop)
    }

    async fn release_blocks(
        &mut self,
        interval: Option<Duration>,
        stop: impl Future<Output = Result<()>>,
        sender: mpsc::UnboundedSender<Bytes>,
    ) -> Result<()> {
        let (observer, mut due) = (self.observer, Instant::now());
        let mut height = observer.get_acknowledged_height();
        let (stop_sender, mut stop_receiver) = oneshot::channel::<()>();
        let release = async {
            loop {
                let wait = async {
                    sleep_until(due.into()).await;
                    let commit = observer
                        .wait_for_height((height + 1).saturating_sub(self.max_pending_count));
                    observer.await_recovery("the next commit", commit).await
                };
                tokio::select! {
                    biased;
                    _ = &mut stop_receiver => break,
                    result = wait => result?,
                }
                let Some(bytes) = self.reader.read_block().await? else {
                    break;
                };
                self.copy.write_all(&bytes)?;
                let block = Block::decode(&bytes).context("a block is wrongly framed")?;
                let transactions = block
                    .transactions
                    .iter()
                    .filter_map(|bytes| Transaction::decode(bytes, 2));
                let list_keys = |Transaction {
                                     asset,
                                     sender,
                                     lane,
                                     ..
                                 }| {
                    [
                        RecordId::Nonce(sender, lane),
                        RecordId::Balance(asset, sender),
                    ]
                    .map(RecordId::derive_key)
                };
                observer.set_query_keys(transactions.take(2).flat_map(list_keys).collect());
                height = block.height;
                observer.recorder.record_event(
                    interval.map_or_else(Instant::now, |_| due),
                    Event::Submission { height },
                )?;
                due += interval.unwrap_or_default();
                // A client that has ended reports its own failure.
                let _ = sender.send(bytes);
            }
            drop(sender);
            observer
                .await_recovery("every block has a result", observer.wait_for_height(height))
                .await
        };
        let stop = async {
            stop.await?;
            drop(stop_sender);
            std::future::pending().await
        };
        tokio::select! {
            result = release => result,
            result = stop => result,
        }
    }
}

/// Kills `kiroa submit` when `is_down` is set, and then repeats it from the first block without a
/// result.
async fn repeat_submit_command(
    observer: &Observer,
    flags: &[&str],
    log: File,
    mut blocks: mpsc::UnboundedReceiver<Bytes>,
    mut is_down: watch::Receiver<bool>,
) -> Result<()> {
    let mut pending = VecDeque::new();
    loop {
        is_down.wait_for(|is_down| !is_down).await?;
        tokio::select! {
            result = run_submit_command(observer, flags, log.try_clone()?, &mut pending, &mut blocks) => {
                return result;
            }
            result = is_down.wait_for(|is_down| *is_down) => drop(result?),
        }
    }
}

/// Dropping the future kills the process.
async fn run_submit_command(
    observer: &Observer,
    flags: &[&str],
    log: File,
    pending: &mut VecDeque<Bytes>,
    blocks: &mut mpsc::UnboundedReceiver<Bytes>,
) -> Result<()> {
    let (start, mut command) = (Instant::now(), observer.create_command("submit"));
    command.args([
        "--blocks",
        "-",
        "--acknowledged-height",
        &observer.get_acknowledged_height().to_string(),
    ]);
    let mut process = command
        .args(flags)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(log)
        .kill_on_drop(true)
        .spawn()?;
    let (mut input, output) = process
        .stdin
        .take()
        .zip(process.stdout.take())
        .context("`kiroa submit` has no pipes")?;
    // A failed write means that the process has ended, which its exit status reports.
    let (sender, mut unwritten) = mpsc::unbounded_channel::<Bytes>();
    let writer = tokio::spawn(async move {
        input.write_all(FILE_MAGIC).await?;
        while let Some(block) = unwritten.recv().await {
            input.write_all(&block).await?;
        }
        std::io::Result::Ok(())
    });
    pending
        .iter()
        .for_each(|block| drop(sender.send(block.clone())));
    let (mut sender, mut lines) = (Some(sender), BufReader::new(output).lines());
    loop {
        tokio::select! {
            block = blocks.recv(), if sender.is_some() => match block.zip(sender.as_ref()) {
                Some((block, sender)) => {
                    pending.push_back(block.clone());
                    let _ = sender.send(block);
                }
                None => sender = None,
            },
            line = lines.next_line() => {
                let Some(line) = line? else { break };
                let outcome = serde_json::from_str(&line);
                pending.pop_front();
                observer.record_commit(outcome.with_context(|| format!("`kiroa submit` printed {line:?}"))?)?;
            }
        }
    }
    writer.abort();
    let status = process.wait().await?;
    if !status.success() {
        observer.recorder.record_event(
            start,
            Event::Exit {
                process: "kiroa submit".into(),
                status: status.to_string(),
            },
        )?;
        bail!(Aborted);
    }
    Ok(())
}

fn wrap_block(bytes: Bytes) -> Option<proto::Block> {
    Some(proto::Block {
        content: Some(proto::block::Content::Encoded(bytes)),
    })
}

/// Commits `blocks` by the submission rules of `docs/api.md`.
async fn stream_blocks(
    observer: &Observer,
    mut blocks: mpsc::UnboundedReceiver<Bytes>,
) -> Result<()> {
    let mut pending = VecDeque::new();
    while !(pending.is_empty() && blocks.is_closed() && blocks.is_empty()) {
        let (name, client) = observer.wait_for_leader(None).await?;
        tokio::select! {
            result = run_stream(observer, client, &mut pending, &mut blocks) => result?,
            result = observer.wait_for_leader(Some(&name)) => drop(result?),
        }
    }
    Ok(())
}

/// Uses one `SubmitBlocks` stream until it fails or every block has a result.
async fn run_stream(
    observer: &Observer,
    mut client: Coordinator,
    pending: &mut VecDeque<Bytes>,
    blocks: &mut mpsc::UnboundedReceiver<Bytes>,
) -> Result<()> {
    let (start, (sender, requests)) = (Instant::now(), stream_channel::unbounded());
    // A failed send shows as the end of the response stream.
    let send_block = |block: &Bytes| {
        let acknowledged_height = observer.get_acknowledged_height();
        let _ = sender.unbounded_send(proto::SubmitRequest {
            is_interleaved: false,
            parent_lineage: None,
            block: wrap_block(block.clone()),
            acknowledged_height,
        });
    };
    pending.iter().for_each(send_block);
    let mut results = Box::pin(
        client
            .submit_blocks(requests)
            .map_ok(tonic::Response::into_inner)
            .try_flatten_stream(),
    );
    loop {
        tokio::select! {
            Some(block) = blocks.recv() => {
                send_block(&block);
                pending.push_back(block);
            }
            result = results.next(), if !pending.is_empty() => match result {
                Some(Ok(result)) => {
                    pending.pop_front();
                    observer.record_commit(convert_result(result))?;
                }
                failure => {
                    if let Some(Err(status)) = failure {
                        record_refusal(&observer.recorder, start, None, &status)?;
                    }
                    sleep(POLL_INTERVAL).await;
                    return Ok(());
                }
            },
            else => return Ok(()),
        }
    }
}

async fn speculate_blocks(
    observer: &Observer,
    mut blocks: mpsc::UnboundedReceiver<Bytes>,
) -> Result<()> {
    while let Some(block) = blocks.recv().await {
        match finalize_proposal(observer, &block).await? {
            Some(result) => observer.record_commit(convert_result(result))?,
            None => {
                let (sender, receiver) = mpsc::unbounded_channel();
                sender.send(block)?;
                drop(sender);
                stream_blocks(observer, receiver).await?;
            }
        }
    }
    Ok(())
}

/// Proposes a rival, which is abandoned at even heights, and then finalizes `block`. Returns `None`
/// if a call fails.
async fn finalize_proposal(
    observer: &Observer,
    block: &Bytes,
) -> Result<Option<proto::BlockResult>> {
    let (recorder, acknowledged_height) = (&observer.recorder, observer.get_acknowledged_height());
    let (height, mut client, mut version) = (
        acknowledged_height + 1,
        observer.wait_for_leader(None).await?.1,
        None,
    );
    for (is_rival, bytes) in [(true, build_rival(block)), (false, block.clone())] {
        let request = proto::SpeculateRequest {
            block: wrap_block(bytes),
            ..Default::default()
        };
        let Some((start, result)) =
            await_call(recorder, Some(height), client.speculate(request)).await?
        else {
            return Ok(None);
        };
        version = result.header.clone().and_then(|header| header.version);
        recorder.record_event(
            start,
            Event::Proposal {
                height,
                is_rival,
                outcome: convert_result(result),
            },
        )?;
        if is_rival && height.is_multiple_of(2) {
            await_call(
                recorder,
                Some(height),
                client.abandon(proto::AbandonRequest { height }),
            )
            .await?;
        }
    }
    let request = proto::FinalizeRequest {
        version,
        acknowledged_height,
    };
    Ok(await_call(recorder, Some(height), client.finalize(request))
        .await?
        .map(|(_, result)| result))
}
