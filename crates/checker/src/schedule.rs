//! The named schedules: which faults and which load each episode has.

use std::{collections::BTreeSet, time::Duration};

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    cluster::{CLIENT, Disk, Fault, Layout},
    load::Client,
    proxy::{Direction, Effect},
};

const LATE: Effect = Effect::Delay(Duration::from_millis(500));
const FLAPPING: Effect = Effect::Flap(Duration::from_millis(300));
const EFFECTS: [Effect; 10] = [
    Effect::Delay(Duration::from_millis(25)),
    LATE,
    Effect::Cap(10_000),
    Effect::Cap(20_000),
    Effect::Cap(50_000),
    Effect::Cut,
    Effect::Cut,
    Effect::Stall,
    FLAPPING,
    Effect::Reset,
];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(crate) enum Schedule {
    /// Every kind of fault and client once
    Short,
    /// Several faults of any kind at once
    Random,
    /// One faulty shard, replica or link; blocks must commit within --latency-limit
    Single,
    /// Faults that spare a coordinator, a shard and a majority of each partition; blocks must commit within --latency-limit
    Progress,
    /// Faults that can stop commits; `kiroa status` must then fail within 2 s
    Status,
    /// A clean restart in degraded partitions, and later a restart with the copy from that stop
    Restarts,
    /// A replica crashes after a minority has been silent for 5 s; blocks must commit within 3 s
    Degraded,
    /// `kiroa submit` is killed and repeated, while the shards lose its uploads
    Interruptions,
}

/// A fault, its delay from the start of its episode, and its duration.
pub(crate) type TimedFault = (Fault, Duration, Duration);

/// A period of load with faults, after which the cluster must recover fully.
#[derive(Debug)]
pub(crate) struct Episode {
    pub(crate) client: Client,
    pub(crate) is_paced: bool,
    pub(crate) faults: Vec<TimedFault>,
}

fn list_directions(senders: &[String], receivers: &[String]) -> BTreeSet<Direction> {
    let pairs = senders.iter().flat_map(|sender| {
        receivers
            .iter()
            .map(|receiver| (sender.clone(), receiver.clone()))
    });
    pairs
        .filter(|(sender, receiver)| sender != receiver)
        .collect()
}

/// Applies `effect` to both directions between `left` and `right`.
fn affect_links(effect: Effect, left: &[String], right: &[String]) -> Fault {
    Fault::Links(
        effect,
        &list_directions(left, right) | &list_directions(right, left),
    )
}

/// The parties of one episode. Each list is shuffled, except that the active coordinator is first.
struct Generator {
    rng: ChaCha8Rng,
    coordinators: Vec<String>,
    shards: Vec<String>,
    partitions: Vec<Vec<String>>,
    /// Every node, then the client.
    parties: Vec<String>,
}

impl Schedule {
    pub(crate) fn get_default_episode_count(self) -> u64 {
        match self {
            Self::Short | Self::Status | Self::Restarts | Self::Degraded | Self::Interruptions => 5,
            Self::Random | Self::Single | Self::Progress => 20,
        }
    }

    /// Returns episode `index` of `seed`, for a cluster whose active coordinator is `leader`.
    pub(crate) fn draw_episode(
        self,
        seed: u64,
        index: u64,
        layout: Layout,
        leader: &str,
    ) -> Episode {
        let mut generator = Generator::new(seed, index, layout, leader);
        let faults = self.draw_timed_faults(&mut generator, index);
        let is_lasting = matches!(
            self,
            Self::Single | Self::Progress | Self::Status | Self::Degraded
        );
        // Only the product's client has a promised failover time.
        let clients: &[_] = match is_lasting || self == Self::Interruptions {
            true => &[Client::Command, Client::Preload],
            false => &[
                Client::Grpc,
                Client::Command,
                Client::Speculation,
                Client::Preload,
            ],
        };
        Episode {
            client: clients[index as usize % clients.len()],
            is_paced: index % 3 != 1 && self != Self::Interruptions,
            faults,
        }
    }

    fn draw_timed_faults(self, generator: &mut Generator, index: u64) -> Vec<TimedFault> {
        let faults = match self {
            Self::Short => generator.list_short_faults(index),
            Self::Random => generator.draw_random_faults(),
            Self::Single => vec![generator.draw_fault(&generator.coordinators.clone())],
            Self::Progress => generator.draw_partial_faults(index),
            Self::Status => generator.list_stalling_faults(index),
            Self::Restarts => return generator.list_restart_faults(index),
            Self::Degraded => return generator.list_degraded_faults(index),
            Self::Interruptions => return generator.draw_interruption(index),
        };
        let mut draw_duration = |range| Duration::from_millis(generator.rng.random_range(range));
        let add_times = |fault| match self {
            Self::Short => (fault, draw_duration(0..300), draw_duration(900..1500)),
            Self::Random => (fault, draw_duration(0..1500), draw_duration(0..3000)),
            _ => (fault, Duration::ZERO, Duration::from_secs(5)),
        };
        faults.into_iter().map(add_times).collect()
    }
}

impl Generator {
    fn new(seed: u64, index: u64, layout: Layout, leader: &str) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(index);
        let mut list_names = |prefix: &str, count: u16| {
            let mut names: Vec<_> = (0..count)
                .map(|index| format!("{prefix}-{index}"))
                .collect();
            names.shuffle(&mut rng);
            names
        };
        let (mut coordinators, shards) = (
            list_names("coordinator", layout.coordinators),
            list_names("shard", layout.shards),
        );
        coordinators.sort_by_key(|name| name != leader);
        let partitions: Vec<_> = (0..layout.partitions)
            .map(|index| list_names(&format!("state-{index}"), layout.replicas))
            .collect();
        let parties = [
            coordinators.clone(),
            shards.clone(),
            partitions.concat(),
            vec![CLIENT.into()],
        ]
        .concat();
        Self {
            rng,
            coordinators,
            shards,
            partitions,
            parties,
        }
    }

    fn get_nodes(&self) -> &[String] {
        &self.parties[..self.parties.len() - 1]
    }

    fn list_short_faults(&self, index: u64) -> Vec<Fault> {
        let (leader, shards, replicas) =
            (&self.coordinators[..1], &self.shards, &self.partitions[0]);
        match index % 5 {
            0 => vec![
                affect_links(Effect::Cut, leader, self.get_nodes()),
                affect_links(LATE, &shards[..1], &shards[1..2]),
                Fault::Kill(replicas[0].clone(), Disk::Empty),
                Fault::Throttle(shards[0].clone()),
            ],
            1 => vec![
                Fault::Kill(leader[0].clone(), Disk::Current),
                Fault::Pause(shards[0].clone()),
                affect_links(Effect::Cap(10_000), &replicas[..1], &self.parties),
            ],
            2 => vec![
                Fault::Pause(leader[0].clone()),
                Fault::Kill(replicas[0].clone(), Disk::Old),
                Fault::Links(Effect::Cut, list_directions(&shards[..1], &self.parties)),
            ],
            3 => vec![
                affect_links(Effect::Reset, &shards[..1], &self.parties),
                affect_links(Effect::Stall, &replicas[..1], &self.parties),
                affect_links(FLAPPING, leader, &[CLIENT.into()]),
                Fault::Kill(shards[1].clone(), Disk::Current),
            ],
            _ => self.list_kills(),
        }
    }

    fn list_kills(&self) -> Vec<Fault> {
        self.get_nodes()
            .iter()
            .map(|name| Fault::Kill(name.clone(), Disk::Current))
            .collect()
    }

    /// Draws a fault of one node outside `spared`: of its process, one link or all links.
    fn draw_fault(&mut self, spared: &[String]) -> Fault {
        let mut nodes: Vec<_> = self
            .get_nodes()
            .iter()
            .filter(|name| !spared.contains(name))
            .cloned()
            .collect();
        let node = [nodes.swap_remove(self.rng.random_range(0..nodes.len()))];
        let mut peers: Vec<_> = self
            .parties
            .iter()
            .filter(|name| **name != node[0])
            .cloned()
            .collect();
        if self.rng.random() {
            peers = peers.choose(&mut self.rng).into_iter().cloned().collect();
        }
        let effect = EFFECTS[self.rng.random_range(0..EFFECTS.len())];
        match self.rng.random_range(0..9) {
            0 => Fault::Pause(node[0].clone()),
            1 => Fault::Kill(node[0].clone(), Disk::Current),
            2 => Fault::Links(effect, list_directions(&node, &peers)),
            3 => Fault::Links(effect, list_directions(&peers, &node)),
            4 => Fault::Throttle(node[0].clone()),
            _ => affect_links(effect, &node, &peers),
        }
    }

    fn draw_random_faults(&mut self) -> Vec<Fault> {
        let mut faults: Vec<_> = (0..self.rng.random_range(1..=3))
            .map(|_| self.draw_fault(&[]))
            .collect();
        let leader = &self.coordinators[..1];
        match self.rng.random_range(0..8) {
            0 => faults.push(Fault::Pause(leader[0].clone())),
            1 => faults.push(Fault::Kill(leader[0].clone(), Disk::Current)),
            2 => faults.push(affect_links(Effect::Cut, leader, self.get_nodes())),
            3 => faults.extend(self.list_kills()),
            _ => {}
        }
        // One disk of a partition is a minority, because every replica votes between episodes.
        if let Some(Some(disk)) = [None, Some(Disk::Old), Some(Disk::Empty)].choose(&mut self.rng) {
            faults.extend(
                self.partitions
                    .iter()
                    .map(|replicas| Fault::Kill(replicas[0].clone(), *disk)),
            );
        }
        faults
    }

    /// In each partition, a minority is paused while one replica restarts cleanly and commits with
    /// the rest. That replica then returns with the copy from its clean stop. If the copy voted, it
    /// would form a quorum with the lagging minority, without the blocks in between.
    fn list_restart_faults(&self, index: u64) -> Vec<TimedFault> {
        let mut faults = Vec::new();
        let mut add_fault = |fault, start_ms: u64, end_ms: u64| {
            let [delay, duration] = [start_ms, end_ms - start_ms].map(Duration::from_millis);
            faults.push((fault, delay, duration));
        };
        for replicas in &self.partitions {
            let (majority, minority) = replicas.split_at(replicas.len() / 2 + 1);
            let (restarted, other_voters) = (&majority[0], &majority[1..]);
            for name in minority {
                add_fault(Fault::Pause(name.clone()), 0, 5500);
            }
            add_fault(Fault::Stop(restarted.clone(), Disk::Current), 1500, 1600);
            let restoration = match index % 2 {
                0 => Fault::Kill(restarted.clone(), Disk::Old),
                _ => Fault::Stop(restarted.clone(), Disk::Old),
            };
            add_fault(restoration, 4000, 4100);
            // The other voters still answer the copy, but are paused before the next election.
            for name in other_voters {
                add_fault(Fault::Pause(name.clone()), 5200, 8500);
            }
        }
        for name in &self.coordinators {
            add_fault(Fault::Kill(name.clone(), Disk::Current), 4000, 5500);
        }
        faults
    }

    /// In each partition, a minority is paused until it has been demoted. Another replica then
    /// crashes, and returns with its disk or with a copy whose record still has all voters.
    fn list_degraded_faults(&self, index: u64) -> Vec<TimedFault> {
        let disk = [Disk::Current, Disk::Old][index as usize / 2 % 2];
        let mut faults = Vec::new();
        for replicas in &self.partitions {
            for name in &replicas[replicas.len() / 2 + 1..] {
                faults.push((
                    Fault::Pause(name.clone()),
                    Duration::ZERO,
                    Duration::from_secs(10),
                ));
            }
            let crash = Fault::Kill(replicas[0].clone(), disk);
            faults.push((crash, Duration::from_secs(5), Duration::from_millis(100)));
        }
        faults
    }

    /// Kills the submitter for longer than a block needs to stall, with all, one or none of the
    /// shards, which hold the only copies of its runs.
    fn draw_interruption(&mut self, index: u64) -> Vec<TimedFault> {
        let delay = Duration::from_millis(self.rng.random_range(200..700));
        let shard_count = [self.shards.len(), 1, 0][index as usize % 3];
        let kill_shard = |name: &String| {
            (
                Fault::Kill(name.clone(), Disk::Current),
                delay,
                Duration::ZERO,
            )
        };
        let mut faults = vec![(Fault::KillSubmitter, delay, Duration::from_millis(2500))];
        faults.extend(self.shards[..shard_count].iter().map(kill_shard));
        faults
    }

    /// Each shard reaches a majority of the first partition, but no majority reaches every shard.
    fn list_crossed_cuts(&self) -> Vec<Fault> {
        let minority_count = (self.partitions[0].len() - 1) / 2;
        let cuts = self
            .shards
            .chunks(1)
            .zip(self.partitions[0].chunks(minority_count))
            .take(2);
        cuts.map(|(shard, replicas)| affect_links(Effect::Cut, shard, replicas))
            .collect()
    }

    fn draw_partial_faults(&mut self, index: u64) -> Vec<Fault> {
        let (client, shards) = ([CLIENT.to_owned()], &self.shards);
        match index {
            0 => self.list_crossed_cuts(),
            1 => vec![affect_links(Effect::Cut, &shards[..1], &client)],
            2 => vec![affect_links(LATE, &shards[..1], &shards[1..2])],
            3 => vec![affect_links(Effect::Cut, &self.coordinators[..1], &client)],
            _ => {
                let majorities = self
                    .partitions
                    .iter()
                    .flat_map(|replicas| &replicas[..=replicas.len() / 2]);
                let coordinator = self.coordinators.choose(&mut self.rng);
                let spared: Vec<_> = majorities
                    .chain(coordinator)
                    .chain([&shards[0], &client[0]])
                    .cloned()
                    .collect();
                (0..self.rng.random_range(2..=8))
                    .map(|_| self.draw_fault(&spared))
                    .collect()
            }
        }
    }

    fn list_stalling_faults(&self, index: u64) -> Vec<Fault> {
        let (nodes, replicas) = (self.get_nodes(), &self.partitions[0]);
        let majority = &replicas[..=replicas.len() / 2];
        match index % 5 {
            0 => self.list_crossed_cuts(),
            1 => vec![affect_links(Effect::Cut, &self.shards, replicas)],
            2 => majority.iter().cloned().map(Fault::Pause).collect(),
            3 => vec![Fault::Links(
                Effect::Cap(100),
                list_directions(nodes, majority),
            )],
            _ => vec![affect_links(Effect::Cut, &self.shards, nodes)],
        }
    }
}
