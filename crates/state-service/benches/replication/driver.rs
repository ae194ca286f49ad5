//! Runs a replica on threads and a real directory. Frames travel through channels.

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError, Sender},
    time::{Duration, Instant},
};

use kiroa_protocol::{Effect, Endpoint, Frame, JobClass, LinkOptions, Message, Metrics};
use kiroa_state_service::{Completion, Replica};
use kiroa_types::NodeId;

pub(crate) enum Command {
    Start(Box<Replica>, u64),
    Stop,
    Frame(NodeId, Box<Frame>),
    Completion(u64, Completion),
    CollectMetrics(Sender<Metrics>),
}

impl Command {
    pub(crate) fn from_message(
        from: NodeId,
        message: Option<Message>,
        acknowledged: Option<u64>,
    ) -> Self {
        let frame = Frame {
            acknowledgements: Vec::from_iter(acknowledged),
            message,
            ..Frame::default()
        };
        Self::Frame(from, frame.into())
    }
}

/// Runs the replica `index` until the process ends. Its other messages go to `coordinator`.
pub(crate) fn run_replica(
    index: usize,
    commands: Receiver<Command>,
    replicas: Vec<Sender<Command>>,
    coordinator: Sender<(usize, Message)>,
) {
    let create_pool = |count| {
        rayon::ThreadPoolBuilder::new()
            .num_threads(count)
            .build()
            .unwrap()
    };
    let (critical_pool, background_pool, log_pool) =
        (create_pool(4), create_pool(4), create_pool(1));
    let node = NodeId::State {
        partition: 0,
        replica: index as u16,
    };
    let (origin, mut incarnation, mut running) = (Instant::now(), 0, None::<Endpoint<Replica>>);
    loop {
        let deadline = running.as_ref().and_then(Endpoint::poll_timeout);
        let timeout = deadline.map_or(Duration::from_secs(1), |at| {
            at.saturating_sub(origin.elapsed())
        });
        let command = commands.recv_timeout(timeout);
        let now = origin.elapsed();
        match (command, &mut running) {
            (Ok(Command::Start(replica, id)), _) => {
                incarnation = id;
                running = Some(Endpoint::new(node, *replica, LinkOptions::default(), id));
            }
            (Ok(Command::Stop), _) => running = None,
            (Ok(Command::Frame(from, frame)), Some(endpoint)) => {
                endpoint.handle_frame(now, from, *frame)
            }
            (Ok(Command::Completion(id, completion)), Some(endpoint)) if id == incarnation => {
                endpoint.handle_completion(now, completion);
            }
            (Ok(Command::CollectMetrics(reply)), Some(endpoint)) => {
                _ = reply.send(endpoint.collect_metrics())
            }
            (Err(RecvTimeoutError::Timeout), Some(endpoint)) => endpoint.handle_timeout(now),
            _ => {}
        }
        while let Some(effect) = running.as_mut().and_then(Endpoint::poll_effect) {
            match effect {
                Effect::Transmit {
                    peer: NodeId::State { replica, .. },
                    frame,
                } => {
                    _ = replicas[usize::from(replica)].send(Command::Frame(node, frame.into()));
                }
                Effect::Transmit { peer, frame } => {
                    _ = replicas[index].send(Command::from_message(peer, None, frame.sequence));
                    _ = frame
                        .message
                        .map(|message| coordinator.send((index, message)).is_ok());
                }
                Effect::Run { class, job } => {
                    let pool = match class {
                        JobClass::Log => &log_pool,
                        JobClass::Background | JobClass::Query => &background_pool,
                        _ => &critical_pool,
                    };
                    let sender = replicas[index].clone();
                    pool.spawn(move || _ = sender.send(Command::Completion(incarnation, job())));
                }
                Effect::Stop(error) => panic!("{node} stopped: {error}"),
                Effect::Respond { .. } | Effect::Trace { .. } => {}
            }
        }
    }
}
