//! The serial executors that this shard hosts, one for each live chain.
//!
//! A chain's changes outlive the attempts that made them, so they cannot be in an attempt's state.
//! They are fenced by chain instead: only the admitted requests of the chain's live attempts reach
//! them, and they are dropped with its last attempt (P2). A chain can leave a shard and return under
//! the same key, so a job's completion names no key, but the instance that started it.

use std::collections::{BTreeMap, VecDeque};

use kiroa_protocol::{Fence, JobClass, LiveAttempt, Outbox, SliceFailure, Tag, Timestamp};
use kiroa_types::StateVersion;

use crate::{
    SerialExecutor, Shard, ShardCompletion,
    attempt::{Attempt, Environment, Scope},
    serial_work::{GroupResult, RequestGroup},
    shard::Completion,
};

/// The epoch and the identifier of a chain.
type ChainKey = (u64, u64);

fn get_chain_key(live: &LiveAttempt) -> Option<ChainKey> {
    Some((live.attempt.epoch, live.chain_id?))
}

/// A job executes up to this many ready blocks. That spares them the wait for the state machine,
/// and delays the replies of the first.
const MAX_JOB_BLOCKS: usize = 3;

/// The result of a serial executor's job.
pub(crate) struct SerialCompletion {
    instance_id: u64,
    executor: Box<SerialExecutor>,
    results: Vec<(Tag, GroupResult)>,
}

struct HostedChain {
    /// No other chain of this process has it, not even an earlier one with the same key.
    instance_id: u64,
    /// `None` while a job has it.
    executor: Option<Box<SerialExecutor>>,
    /// From the read version of the last started block to its base version, and to the version that
    /// it produces once a job has its last request.
    versions: VecDeque<StateVersion>,
    /// The attempt of that block.
    tag: Option<Tag>,
}

impl HostedChain {
    /// Starts the block of `live`, if the executor has every block above its read version.
    fn begin_block(&mut self, live: &LiveAttempt) -> bool {
        let base_version = live.session.base_version;
        if live.read_version == base_version {
            self.versions = [base_version].into();
        }
        let start = self
            .versions
            .iter()
            .position(|&version| version == live.read_version);
        let Some(start) = start.filter(|_| self.versions.back() == Some(&base_version)) else {
            return false;
        };
        self.versions.drain(..start);
        self.tag = Some(live.get_tag());
        tracing::debug!(height = live.session.height, "executing a serial slice");
        true
    }
}

#[derive(Default)]
pub(crate) struct SerialHost {
    chains: BTreeMap<ChainKey, HostedChain>,
    instance_count: u64,
    /// The memory of a retired chain. Every lone block starts a chain, and a first touch of a page
    /// costs up to 20 µs in a virtual machine. It binds templates for the next chain.
    spare_executor: Option<SerialExecutor>,
    /// Whether a job has the spare executor. No chain exists or starts meanwhile.
    is_binding: bool,
}

impl SerialHost {
    /// Drops the chains without a live attempt.
    pub(crate) fn remove_retired_chains(&mut self, fence: &Fence<Attempt>) {
        let attempts = &fence.live_attempts().attempts;
        let is_retired = |&key: &ChainKey, _: &mut HostedChain| {
            attempts.iter().all(|live| get_chain_key(live) != Some(key))
        };
        for (_, chain) in self.chains.extract_if(.., is_retired) {
            self.spare_executor = chain.executor.and_then(|it| it.recycle_memory());
        }
    }

    /// Lets the spare executor bind one more template, unless a chain exists. A block that arrives
    /// meanwhile waits for that job, so it is short and critical.
    pub(crate) fn start_binding(
        &mut self,
        environment: &mut Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        if self.is_binding || !self.chains.is_empty() {
            return;
        }
        let mut executor = self.spare_executor.take().unwrap_or_default();
        let Some(template) = environment.templates.take_unbound(&executor) else {
            return self.spare_executor = Some(executor);
        };
        self.is_binding = true;
        environment.counters.bound_templates += 1;
        outbox.run_job(JobClass::Critical, move || {
            executor.bind_template(&template);
            ShardCompletion(Completion::Binding(Box::new(executor)))
        });
    }

    /// Takes back the spare `executor` after [`Self::start_binding`].
    pub(crate) fn finish_binding(&mut self, executor: SerialExecutor) {
        assert!(
            self.is_binding && self.chains.is_empty(),
            "no chain starts during a binding"
        );
        (self.spare_executor, self.is_binding) = (Some(executor), false);
    }

    /// Starts a job for each idle chain whose next block has new requests.
    pub(crate) fn start_jobs(
        &mut self,
        now: Timestamp,
        (fence, environment): (&mut Fence<Attempt>, &mut Environment),
        outbox: &mut Outbox<Shard>,
    ) {
        let (mut jobs, mut blocked) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (live, attempt) in fence.iter_states_mut() {
            // A backup hosts only some blocks of its chain. One without an assignment may be among them.
            let is_pending =
                attempt.exchange.assignment().is_none() || attempt.serial_work.is_pending();
            let key = get_chain_key(live).filter(|key| is_pending && !blocked.contains(key));
            let Some(key) = key else { continue };
            let scope = &mut Scope {
                now,
                live,
                environment,
                outbox,
            };
            let Some(group) = self.take_group(key, attempt, scope) else {
                blocked.push(key);
                continue;
            };
            let groups = jobs.entry(key).or_default();
            if !group.is_last || groups.len() + 1 == MAX_JOB_BLOCKS {
                blocked.push(key);
            }
            groups.push((live.get_tag(), group));
        }
        for (key, groups) in jobs {
            let chain = self.chains.get_mut(&key);
            let idle_chain = chain.and_then(|it| Some((it.instance_id, it.executor.take()?)));
            let (instance_id, mut executor) =
                idle_chain.expect("take_group returns requests of idle chains");
            outbox.run_job(JobClass::Critical, move || {
                let results = groups
                    .into_iter()
                    .map(|(tag, group)| (tag, group.execute_requests(&mut executor)))
                    .collect();
                ShardCompletion(Completion::Serial(SerialCompletion {
                    instance_id,
                    executor,
                    results,
                }))
            });
        }
    }

    /// Returns the next requests of `attempt`, if there are any and they continue its idle chain.
    fn take_group(
        &mut self,
        key: ChainKey,
        attempt: &mut Attempt,
        scope: &mut Scope<'_>,
    ) -> Option<RequestGroup> {
        let chain = self.chains.get(&key);
        if self.is_binding || chain.is_some_and(|chain| chain.executor.is_none()) {
            return None;
        }
        // A backup can get an earlier block between two requests of a later one, and has then dropped
        // the later one's cells (P1).
        let has_block = chain.is_some_and(|chain| chain.tag == Some(scope.live.get_tag()));
        let work = &mut attempt.serial_work;
        let group = work.take_group(&mut attempt.exchange, has_block, scope)?;
        let chain = self.chains.entry(key).or_insert_with(|| {
            self.instance_count += 1;
            scope.environment.templates.reset_bindings();
            HostedChain {
                instance_id: self.instance_count,
                executor: Some(Box::new(self.spare_executor.take().unwrap_or_default())),
                versions: VecDeque::new(),
                tag: None,
            }
        });
        if group.is_first && !chain.begin_block(scope.live) {
            work.fail_work(SliceFailure::ChainBroken, scope);
            return None;
        }
        scope.environment.counters.serial_blocks += u64::from(group.is_first);
        if group.is_last {
            let version = scope.live.session.derive_version();
            chain.versions.push_back(version);
        }
        Some(group)
    }

    /// Returns the executor to its chain and sends the replies, as far as either is still live.
    pub(crate) fn handle_completion(
        &mut self,
        completion: SerialCompletion,
        now: Timestamp,
        (fence, environment): (&mut Fence<Attempt>, &mut Environment),
        outbox: &mut Outbox<Shard>,
    ) {
        let SerialCompletion {
            instance_id,
            mut executor,
            results,
        } = completion;
        environment.counters.executed_transactions += executor.take_executed_count();
        let Some(chain) = (self.chains.values_mut()).find(|it| it.instance_id == instance_id)
        else {
            return;
        };
        let last_tag = results.last().map(|&(tag, _)| tag);
        assert!(
            chain.executor.is_none() && chain.tag == last_tag,
            "a serial job's completion reaches only the chain that started it"
        );
        chain.executor = Some(executor);
        for (tag, result) in results {
            let Some((live, attempt)) = fence.get_state(&tag) else {
                continue;
            };
            let scope = &mut Scope {
                now,
                live,
                environment,
                outbox,
            };
            attempt
                .serial_work
                .handle_result(result, &mut attempt.exchange, scope);
        }
        self.start_jobs(now, (fence, environment), outbox);
    }
}
