//! Runs state machines as tasks of one process. Frames move through channels without encoding,
//! and all machines share the thread pools.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiroa_protocol::{Effect, Endpoint, Frame, JobClass, LinkOptions, Machine, RequestId};
use kiroa_types::NodeId;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

type FrameSender = mpsc::UnboundedSender<(NodeId, Frame)>;
type FrameReceiver = mpsc::UnboundedReceiver<(NodeId, Frame)>;
type Call<M> = (
    <M as Machine>::Request,
    oneshot::Sender<<M as Machine>::Response>,
);
pub(crate) type CallSender<M> = mpsc::UnboundedSender<Call<M>>;

const BULK_NICE: i32 = 5;
const BACKGROUND_NICE: i32 = 10;
/// The wait of a machine that has no timeout.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

struct Shared {
    senders: BTreeMap<NodeId, FrameSender>,
    bulk_pool: ThreadPool,
    background_pool: ThreadPool,
}

pub(crate) struct Network {
    shared: Arc<Shared>,
    receivers: BTreeMap<NodeId, FrameReceiver>,
}

fn create_pool(nice: i32) -> anyhow::Result<ThreadPool> {
    let lower_priority = move |_| {
        rustix::process::nice(nice).expect("a thread may lower its own priority");
    };
    Ok(ThreadPoolBuilder::new()
        .start_handler(lower_priority)
        .build()?)
}

impl Network {
    pub(crate) fn new(nodes: impl Iterator<Item = NodeId>) -> anyhow::Result<Self> {
        let create_channel = |node| {
            let (sender, receiver) = mpsc::unbounded_channel();
            ((node, sender), (node, receiver))
        };
        let (senders, receivers) = nodes.map(create_channel).unzip();
        let shared = Arc::new(Shared {
            senders,
            bulk_pool: create_pool(BULK_NICE)?,
            background_pool: create_pool(BACKGROUND_NICE)?,
        });
        Ok(Self { shared, receivers })
    }

    /// Starts `machine` as `node`, and returns the channel for its requests.
    pub(crate) fn start_machine<M: Machine>(&mut self, node: NodeId, machine: M) -> CallSender<M> {
        let endpoint = Endpoint::new(node, machine, LinkOptions::default(), 1);
        let frames = self.receivers.remove(&node).expect("a node starts once");
        let (call_sender, calls) = mpsc::unbounded_channel();
        let shared = self.shared.clone();
        tokio::spawn(run_endpoint(node, endpoint, frames, calls, shared));
        call_sender
    }
}

fn spawn_job(shared: &Arc<Shared>, class: JobClass, task: impl FnOnce() + Send + 'static) {
    match class {
        JobClass::Critical | JobClass::Slice { .. } | JobClass::Disk { .. } | JobClass::Log => {
            drop(spawn_blocking(task))
        }
        JobClass::Bulk { .. } => shared.bulk_pool.spawn_fifo(task),
        JobClass::Background | JobClass::Query => {
            let shared = shared.clone();
            spawn_blocking(move || shared.background_pool.install(task));
        }
    }
}

async fn run_endpoint<M: Machine>(
    node: NodeId,
    mut endpoint: Endpoint<M>,
    mut frames: FrameReceiver,
    mut calls: mpsc::UnboundedReceiver<Call<M>>,
    shared: Arc<Shared>,
) {
    let origin = Instant::now();
    let (completion_sender, mut completions) = mpsc::unbounded_channel();
    let (mut responders, mut next_id) = (BTreeMap::new(), RequestId::MIN);
    loop {
        let deadline =
            origin + (endpoint.poll_timeout()).unwrap_or(origin.elapsed() + IDLE_TIMEOUT);
        tokio::select! {
            Some((peer, frame)) = frames.recv() => {
                endpoint.handle_frame(origin.elapsed(), peer, frame);
            }
            Some(completion) = completions.recv() => {
                endpoint.handle_completion(origin.elapsed(), completion);
            }
            Some((request, responder)) = calls.recv() => {
                next_id += 1;
                responders.insert(next_id, responder);
                endpoint.handle_request(origin.elapsed(), next_id, request);
            }
            () = sleep_until(deadline) => endpoint.handle_timeout(origin.elapsed()),
        }
        while let Some(effect) = endpoint.poll_effect() {
            match effect {
                Effect::Transmit { peer, frame } => drop(shared.senders[&peer].send((node, frame))),
                Effect::Run { class, job } => {
                    let sender = completion_sender.clone();
                    spawn_job(&shared, class, move || drop(sender.send(job())));
                }
                Effect::Respond { id, response } => {
                    let responder = responders.remove(&id).expect("one response for a request");
                    drop(responder.send(response));
                }
                Effect::Trace { .. } => {}
                Effect::Stop(cause) => panic!("{node} stopped: {cause}"),
            }
        }
    }
}
