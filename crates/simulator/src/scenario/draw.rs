//! Derivation of a scenario from a seed.

use kiroa_coordinator::Overlap;
use kiroa_protocol::JobClass;
use kiroa_types::{Partitioning, Topology};

use super::{
    ClientProfile, Hardware, NodeOptions, Phase, Scenario, TrafficProfile, Workload,
    draw_changes::draw_changes,
    draw_elections::{draw_degraded_phase, draw_election_phase},
    draw_faults::{draw_arbitrary_phase, draw_tolerated_phase},
    draw_lasting::draw_lasting_phase,
    draw_moves::draw_moves,
    draw_splits::draw_splits,
};
use crate::{
    Fault, FaultKind, NodeSet,
    random::{Random, micros, millis},
};

impl Scenario {
    /// Draws the topology, options, workload and faults from `seed`.
    pub fn from_seed(seed: u64) -> Self {
        let mut scenario = Self::draw_resident(seed);
        draw_splits(&mut scenario, &mut Random::new(seed, 102));
        scenario.draw_paging(&mut Random::new(seed, 101));
        scenario.draw_backlog(&mut Random::new(seed, 120));
        scenario.draw_long_jobs(&mut Random::new(seed, 111));
        scenario.draw_rules_change(&mut Random::new(seed, 131));
        scenario.draw_busy_leader(&mut Random::new(seed, 143));
        scenario.draw_stalled_replica(&mut Random::new(seed, 125));
        scenario.draw_preloading(&mut Random::new(seed, 142));
        let random = &mut Random::new(seed, 117);
        if random.draw_bool(0.2) {
            scenario.finalization_time = random.draw_log_uniform(millis(500), millis(30_000));
        }
        scenario
    }

    /// Appends to a few scenarios a phase in which the leader's jobs wait for a core, so that it hands
    /// over among other faults.
    fn draw_busy_leader(&mut self, random: &mut Random) {
        let is_eligible = self.topology.coordinator_count > 1
            && self.phases.iter().all(|it| it.client_interval.is_none());
        if is_eligible && random.draw_bool(0.04) {
            let mut phase = draw_arbitrary_phase(random, self.topology, millis(3000));
            let kind = FaultKind::DelayJobs(JobClass::Critical, millis(50));
            let nodes = NodeSet::ActiveCoordinator;
            phase.faults.truncate(3);
            (phase.faults).push(Fault::new(millis(0), phase.duration, nodes, kind));
            phase.client_interval = Some(millis(200));
            self.phases.push(phase);
        }
    }

    /// Lets a client that preloads submit manifests, and leave time for early summaries and reads.
    fn draw_preloading(&mut self, random: &mut Random) {
        self.client.batch_manifest_probability = random.choose_item(&[0.0, 0.5, 1.0]);
        self.client.preload_lead *= random.choose_item(&[1, 3, 10]);
        // The client libraries name no batch that its shard has refused. Each block would wait for a poll.
        let refuses_batches = self.options.shard.max_preloaded_bytes < 1 << 20;
        if refuses_batches && self.phases.iter().any(|it| it.latency_limit.is_some()) {
            self.client.batch_manifest_probability = 0.0;
        }
    }

    /// Delays single jobs in some phases that have faults, and require nothing until those end.
    fn draw_long_jobs(&mut self, random: &mut Random) {
        for phase in &mut self.phases {
            let is_eligible = phase.latency_limit.is_none()
                && phase.expected_problem.is_none()
                && phase.required_block_count == 0;
            if !phase.faults.is_empty() && is_eligible && random.draw_bool(0.3) {
                phase.long_job_probability = random.choose_item(&[0.002, 0.01, 0.03, 0.08]);
            }
        }
    }

    /// As [`Self::from_seed`], without splits, long jobs, rules 2, a memory limit and the faults of paged stores.
    pub fn draw_resident(seed: u64) -> Self {
        let random = &mut Random::new(seed, 0);
        let mut scenario = Self::draw_general(seed, random);
        if random.draw_bool(0.25) {
            scenario.focus_on_elections(random);
        } else if random.draw_bool(0.2) {
            scenario.focus_on_lasting_faults(random);
        }
        scenario.options.replica.min_replay_block_count = random.choose_item(&[1, 1, 3, 16]);
        scenario.base_height = random.choose_item(&[0, 0, 0, 0, 1, 5]);
        scenario.are_builds_mixed = Random::new(seed, 83).draw_bool(0.25);
        scenario.are_rules_mixed =
            scenario.are_builds_mixed && Random::new(seed, 85).draw_bool(0.4);
        scenario.draw_overlap(&mut Random::new(seed, 61));
        scenario.draw_client_crashes(&mut Random::new(seed, 84));
        draw_moves(&mut scenario, &mut Random::new(seed, 87));
        let random = &mut Random::new(seed, 91);
        if scenario.topology.replica_count > 2 && random.draw_bool(0.05) {
            (scenario.phases).push(draw_degraded_phase(random, scenario.topology));
        }
        draw_changes(&mut scenario, &mut Random::new(seed, 95));
        scenario
    }

    /// Adds crashes of the client to some phases that have faults and no limit on latency.
    fn draw_client_crashes(&mut self, random: &mut Random) {
        for phase in &mut self.phases {
            let is_eligible = (phase.latency_limit).is_none_or(|limit| limit.is_between_commits);
            if !phase.faults.is_empty() && is_eligible && random.draw_bool(0.15) {
                // Commits wait for the runs of a crashed client.
                phase.latency_limit = None;
                phase.faults.push(Fault::new(
                    random.draw_delay(phase.duration),
                    random.draw_log_uniform(millis(5), millis(2000)),
                    NodeSet::All,
                    FaultKind::CrashClient,
                ));
            }
        }
    }

    /// Draws how blocks overlap. Some clients send bursts, which form long chains.
    fn draw_overlap(&mut self, random: &mut Random) {
        use Overlap::{Lookback, Windows};
        let options = &mut self.options.coordinator;
        options.overlap = random.choose_item(&[
            Lookback,
            Lookback,
            Lookback,
            Lookback,
            Windows,
            Overlap::None,
        ]);
        options.lookback_depth = random.choose_item(&[0, 1, 2, 2, 4, 4, 16]);
        if options.lookback_depth < 16 {
            options.backlog_per_lookback_block = 1;
        }
        options.backlog_slice_count = random.choose_item(&[1, 2, 4]);
        if random.draw_bool(0.25) {
            options.pipeline_depth = random.choose_item(&[6, 16, 96]);
            self.client.burst_length = random.choose_item(&[4, 8, 20]);
            self.client.window = 40;
            // A block of a burst also waits for its predecessors, which the limit then excludes.
            for phase in &mut self.phases {
                if let Some(limit) = &mut phase.latency_limit {
                    limit.is_between_commits = true;
                    phase.required_block_count = 4;
                }
            }
            self.client.interval *= self.client.burst_length as u32 / 2;
            // Among few accounts, nearly every transaction of a window is dependent.
            if let Workload::Generated(traffic) = &mut self.workload {
                traffic.account_count *= random.choose_item(&[1, 4, 8]);
            }
        }
    }

    /// Replaces the faults with many short epochs, on a small cluster under frequent small blocks.
    fn focus_on_elections(&mut self, random: &mut Random) {
        self.topology = Topology {
            coordinator_count: random.choose_item(&[1, 1, 2, 3]),
            shard_count: random.choose_item(&[1, 2, 2]),
            partitioning: Partitioning::new(random.choose_item(&[1, 1, 2]))
                .expect("the count is a power of two"),
            replica_count: random.choose_item(&[3, 3, 3, 3, 5]),
        };
        self.phases = vec![Phase::default(), draw_election_phase(random, self.topology)];
        self.may_exceed_tolerance = false;
        self.client.interval = random.choose_item(&[15, 30, 60].map(millis));
        self.client.replacement_probability = random.choose_item(&[0.3, 1.0]);
        self.client.query_probability = 0.1;
        self.latency = self.latency.min(micros(500));
        self.job_delay = self.job_delay.min(micros(1000));
    }

    /// Replaces the faults with lasting partial ones, on machines that are fast enough for the load.
    fn focus_on_lasting_faults(&mut self, random: &mut Random) {
        self.topology.shard_count = self.topology.shard_count.max(2);
        let healthy = Phase {
            duration: millis(500),
            ..Phase::default()
        };
        let lasting = draw_lasting_phase(random, self.topology);
        self.phases = vec![Phase::default(), healthy, lasting];
        self.may_exceed_tolerance = false;
        self.client.interval = random.choose_item(&[100, 200].map(millis));
        self.client.leader_poll_interval = Some(millis(25));
        self.client.replacement_probability = 0.0;
        self.hardware.verification_time = self.hardware.verification_time.min(micros(200));
        self.latency = self.latency.min(micros(1000));
        self.job_delay = self.job_delay.min(micros(500));
    }

    fn draw_general(seed: u64, random: &mut Random) -> Self {
        let topology = draw_topology(random);
        let may_exceed_tolerance = random.draw_bool(0.06);
        let duration = random.draw_log_uniform(millis(300), millis(4000));
        // The larger count outruns the headers that nodes keep in memory.
        let action_count = if random.draw_bool(0.04) {
            200
        } else {
            random.draw_between(10, 40)
        };
        let mut client = draw_client(seed, random, duration / action_count as u32);
        if may_exceed_tolerance {
            // A cluster that has lost a block cannot tell a delayed rival from the original.
            client.replacement_probability = 0.0;
        }
        let mut phases = Vec::new();
        if random.draw_bool(0.6) {
            phases.push(Phase::default());
        }
        phases.push(draw_arbitrary_phase(random, topology, duration));
        if random.draw_bool(0.3) {
            phases.push(draw_tolerated_phase(random, topology));
        }
        Self {
            options: NodeOptions::draw_options(random),
            workload: Workload::Generated(draw_traffic(random)),
            has_compact_form: Random::new(seed, 60).draw_bool(0.8),
            client,
            hardware: Hardware {
                max_stolen_percent: (seed % 7 == 3).then_some(200),
                core_count: random.choose_item(&[1, 2, 4]),
                is_host_shared: random.draw_bool(0.3),
                verification_time: random.choose_item(&[8, 8, 200, 2000].map(micros)),
                ..Hardware::default()
            },
            latency: random.choose_item(&[20, 100, 250, 250, 500, 1000, 1000, 5000].map(micros)),
            job_delay: random.choose_item(&[20, 200, 500, 1000, 3000, 10_000].map(micros)),
            replay_probability: random.choose_item(&[0.0, 0.3, 1.0]),
            may_exceed_tolerance,
            phases,
            ..Self::new(seed, topology)
        }
    }
}

/// Most clusters are small, because the cost of a run grows with shards times replicas.
fn draw_topology(random: &mut Random) -> Topology {
    let shard_count = match random.draw_index(25) {
        0 => random.draw_between(6, 16) as u16,
        _ => random.choose_item(&[1, 2, 2, 2, 3, 3, 4, 5]),
    };
    let partition_count = match random.draw_index(50) {
        0 => random.choose_item(&[8, 16]),
        _ => random.choose_item(&[1, 1, 1, 2, 2, 2, 2, 4]),
    };
    Topology {
        coordinator_count: random.choose_item(&[1, 2, 2, 3]),
        shard_count,
        partitioning: Partitioning::new(partition_count).expect("the count is a power of two"),
        replica_count: random.choose_item(&[1, 1, 1, 3, 3, 3, 3, 3, 3, 5]),
    }
}

fn draw_client(seed: u64, random: &mut Random, interval: std::time::Duration) -> ClientProfile {
    ClientProfile {
        interval,
        window: random.choose_item(&[1, 2, 4, 4, 8, 8, 40]),
        burst_length: 1,
        timeout: random.draw_log_uniform(millis(200), millis(3000)),
        leader_poll_interval: None,
        speculation_probability: random.choose_item(&[0.0, 0.0, 0.3, 0.8]),
        abandonment_probability: 0.2,
        reproposal_probability: 0.3,
        preload_probability: random.choose_item(&[0.0, 0.0, 0.2, 0.9]),
        // About as long as a preparation and its keys take, so that the block races with both.
        preload_lead: millis(2),
        preload_lead_probability: 0.8,
        batch_manifest_probability: 0.0,
        forwarding_probability: Random::new(seed, 4).choose_item(&[0.0, 0.0, 0.5, 1.0]),
        upload_probability: Random::new(seed, 40).choose_item(&[0.0, 0.5, 1.0, 1.0]),
        unplaced_run_probability: 0.05,
        query_probability: random.choose_item(&[0.0, 0.2, 0.2, 0.9]),
        replacement_probability: random.choose_item(&[0.0, 0.1, 0.6]),
    }
}

fn draw_traffic(random: &mut Random) -> TrafficProfile {
    TrafficProfile {
        account_count: random.choose_item(&[2, 3, 5, 8, 16, 40]),
        idle_account_count: random.choose_item(&[0, 0, 20, 100]),
        max_transactions: random.choose_item(&[2, 6, 12, 12, 24, 48]),
        min_fee: random.choose_item(&[0, 0, 1]),
        chain_probability: random.choose_item(&[0.0, 0.3, 0.95]),
        sweep_probability: random.choose_item(&[0.05, 0.2, 0.6]),
    }
}
