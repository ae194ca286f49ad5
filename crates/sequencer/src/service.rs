//! A shared mempool that gets its evidence from a cluster.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_client::{ApiError, BlockResult, CheckOptions, Client, ClientError, Submission};
use kiroa_ledger::{Ledger, Status};
use kiroa_mempool::{
    Admission, BlockLimits, Candidate, Evidence, Funds, Mempool, MempoolOptions, Refusal,
};
use kiroa_types::{
    AccessSets, Block, BlockContext, Hash, Key, Runtime, StateVersion, Value,
    limits::{MAX_CHECK_KEYS, MAX_CHECK_TRANSACTIONS, MAX_QUERY_KEYS},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
};

/// Leaves room for the other fields within the 256 KiB of a request.
const MAX_CHECK_BYTES: usize = 240 << 10;
/// Keeps this service within the cluster's limit on the unanswered queries of one client.
const MAX_CONCURRENT_CHECKS: usize = 32;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// An answer, with the mempool's committed height before and after the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MempoolAnswer<T> {
    /// A transaction that the mempool has was neither committed nor obsolete at this height.
    pub start_height: u64,
    /// A transaction that the mempool lacks may have committed at or below this height.
    pub end_height: u64,
    /// The answer.
    pub value: T,
}

struct State {
    pool: Mempool,
    expired_at: Instant,
    /// Whether a task runs [`MempoolService::recheck_stale`].
    is_rechecking: bool,
}

/// A mempool for concurrent tasks. Clones share it.
#[derive(Clone)]
pub struct MempoolService {
    client: Client,
    state: Arc<Mutex<State>>,
    committed_height: watch::Sender<u64>,
    check_permits: Arc<Semaphore>,
    runtime: Handle,
}

/// A candidate without a decision.
struct Undecided {
    /// In the caller's list.
    index: usize,
    candidate: Candidate,
}

/// Returns how many of `candidates` are within the limits of one check.
fn count_checkable(candidates: &[Undecided]) -> usize {
    let candidates = candidates.iter().take(MAX_CHECK_TRANSACTIONS);
    let transactions = Vec::from_iter(candidates.map(|it| it.candidate.as_bytes()));
    let (mut sets, mut byte_count) = (AccessSets::default(), 0);
    Ledger::VERSION_2.declare_unordered_accesses(&transactions, &mut sets);
    let is_within_limits = |&(bytes, &access_count): &(&&[u8], &u32)| {
        byte_count += bytes.len();
        // Another schedule declares at most one more key, which is the config of asset 0.
        byte_count <= MAX_CHECK_BYTES && (access_count as usize) < MAX_CHECK_KEYS
    };
    let pairs = transactions.iter().zip(&sets.ends);
    pairs.take_while(is_within_limits).count()
}

impl MempoolService {
    /// Creates an empty mempool on the committed `version`. Call it within a Tokio runtime, on which
    /// it checks transactions again that a commit may have left unable to pay.
    pub fn new(client: Client, version: StateVersion, options: MempoolOptions) -> Self {
        let state = State {
            pool: Mempool::new(version, options),
            expired_at: Instant::now(),
            is_rechecking: false,
        };
        Self {
            client,
            state: Arc::new(Mutex::new(state)),
            committed_height: watch::Sender::new(version.height),
            check_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CHECKS)),
            runtime: Handle::current(),
        }
    }

    fn read_pool<T>(&self, read: impl FnOnce(&Mempool) -> T) -> MempoolAnswer<T> {
        let pool = &self.state.lock().pool;
        MempoolAnswer {
            start_height: pool.version().height,
            end_height: pool.version().height,
            value: read(pool),
        }
    }

    /// Returns the height of the last [`Self::handle_commit`].
    pub fn get_committed_height(&self) -> u64 {
        *self.committed_height.borrow()
    }

    /// Waits until [`Self::get_committed_height`] is at least `min_height`.
    pub(crate) async fn wait_for_height(&self, min_height: u64) {
        let mut heights = self.committed_height.subscribe();
        heights.wait_for(|&it| it >= min_height).await.ok();
    }

    /// Returns whether a transaction with `id` is stored.
    pub fn contains(&self, id: &Hash) -> MempoolAnswer<bool> {
        self.read_pool(|pool| pool.contains(id))
    }

    /// See [`Mempool::find_pending_nonce`].
    pub fn find_pending_nonce(&self, nonce_key: &Key) -> MempoolAnswer<Option<u64>> {
        self.read_pool(|pool| pool.find_pending_nonce(nonce_key))
    }

    /// See [`Mempool::build_block`].
    pub fn build_block<'a>(
        &self,
        context: BlockContext,
        ancestors: impl IntoIterator<Item = &'a Block>,
        limits: BlockLimits,
    ) -> Block {
        let pool = &self.state.lock().pool;
        pool.build_block(context, ancestors, limits)
    }

    /// See [`Mempool::build_block_at`].
    pub fn build_block_at<'a>(
        &self,
        context: BlockContext,
        timestamp_ms: Option<u64>,
        ancestors: impl IntoIterator<Item = &'a Block>,
        limits: BlockLimits,
    ) -> Block {
        let pool = &self.state.lock().pool;
        pool.build_block_at(context, timestamp_ms, ancestors, limits)
    }

    /// Gives the batches of `block` to the shards, which verify them while the block is ordered.
    pub async fn preload_block(&self, block: Block) -> Submission {
        let shards = self.client.list_upload_shards();
        self.client.preload_block(block, &shards).await
    }

    /// Applies a committed block. Call it for every block in height order, whoever proposed it.
    pub fn handle_commit(&self, block: &Block, result: &BlockResult) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let (version, receipts) = (result.header.version, result.receipts.as_deref());
        state.pool.handle_commit(version, block, receipts);
        if now - state.expired_at >= EXPIRY_INTERVAL {
            state.pool.remove_expired(now);
            state.expired_at = now;
        }
        if !state.is_rechecking && state.pool.iter_stale().next().is_some() {
            state.is_rechecking = true;
            self.runtime.spawn(self.clone().recheck_stale());
        }
        self.committed_height
            .send_replace(state.pool.version().height);
    }

    /// Checks `transactions` on the cluster and stores those that can pay. Returns a refusal or
    /// `None` for each. It is safe to repeat or cancel, and waits while the cluster is ahead of
    /// [`Self::handle_commit`] by more than its retained versions.
    pub async fn admit_transactions(
        &self,
        transactions: &[impl AsRef<[u8]>],
    ) -> Result<MempoolAnswer<Vec<Option<Refusal>>>, ClientError> {
        let mut refusals = vec![None; transactions.len()];
        let mut undecided = Vec::with_capacity(transactions.len());
        for (index, bytes) in transactions.iter().enumerate() {
            match Candidate::parse(bytes.as_ref()) {
                Some(candidate) => undecided.push(Undecided { index, candidate }),
                None => refusals[index] = Some(Refusal::Status(Status::Malformed as u8)),
            }
        }
        let _permit = self.check_permits.acquire().await;
        let start_height = self.get_committed_height();
        while !undecided.is_empty() {
            let version = self.read_pool(Mempool::version).value;
            let count = count_checkable(&undecided);
            let result = tokio::select! {
                result = self.admit_checked(&undecided[..count], version, &mut refusals) => result,
                // While a replica is down, a read of a version that the others have dropped is
                // retried instead of refused.
                () = self.wait_for_height(version.height + Mempool::MAX_EVIDENCE_AGE + 1) => continue,
            };
            match result {
                Ok(repeated) => drop(undecided.splice(..count, repeated)),
                Err(ClientError::Api(ApiError::NotRetained { .. })) => {
                    self.wait_for_height(version.height + 1).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(MempoolAnswer {
            start_height,
            ..self.read_pool(|_| refusals)
        })
    }

    /// Decides `candidates` by one check on `version`. Returns those that need another check.
    async fn admit_checked(
        &self,
        candidates: &[Undecided],
        version: StateVersion,
        refusals: &mut [Option<Refusal>],
    ) -> Result<Vec<Undecided>, ClientError> {
        let transactions = Vec::from_iter(candidates.iter().map(|it| it.candidate.as_bytes()));
        let options = CheckOptions {
            parent: Some(version),
            is_independent: true,
            ..CheckOptions::default()
        };
        let report = self.client.check_transactions(&transactions, options);
        let evidence = report.await?.results.into_iter().map(|check| Evidence {
            height: version.height,
            status: check.status,
            expected_nonce: check.expected_nonce.unwrap_or(0),
            funds: None,
        });
        let mut remaining = Vec::from_iter(candidates.iter().zip(evidence));
        let mut repeated = Vec::new();
        while !remaining.is_empty() {
            {
                let (pool, now) = (&mut self.state.lock().pool, Instant::now());
                remaining.retain(|&(Undecided { index, candidate }, evidence)| {
                    let admission = pool.admit_transaction(candidate, evidence, now);
                    refusals[*index] = admission.err();
                    if admission == Ok(Admission::NeedsCheck) {
                        repeated.push(Undecided {
                            index: *index,
                            candidate: candidate.clone(),
                        });
                    }
                    admission == Ok(Admission::NeedsFunds)
                });
            }
            let unfunded = remaining.iter().map(|(it, _)| &it.candidate);
            let funds = self.read_funds(unfunded.collect(), version.height).await?;
            for ((_, evidence), funds) in remaining.iter_mut().zip(funds) {
                evidence.funds = Some(funds);
            }
        }
        Ok(repeated)
    }

    async fn read_funds(
        &self,
        candidates: Vec<&Candidate>,
        height: u64,
    ) -> Result<Vec<Funds>, ClientError> {
        let mut keys = Vec::from_iter(candidates.iter().flat_map(|it| it.list_funds_keys()));
        keys.sort_unstable();
        keys.dedup();
        let mut values = BTreeMap::new();
        for keys in keys.chunks(MAX_QUERY_KEYS) {
            let (_, records) = self.client.get_records(keys, Some(height)).await?;
            for record in records {
                let message = || format!("the value of key {} is too long", record.key);
                let value = Value::new(&record.value);
                let value = value.ok_or_else(|| ClientError::InvalidResponse(message()))?;
                values.insert(record.key, value);
            }
        }
        let funds = candidates
            .iter()
            .map(|it| it.read_funds(|key| values[&key]));
        Ok(funds.collect())
    }

    /// Decides the stale transactions, until none remains. After a failure, the next commit calls
    /// it again.
    async fn recheck_stale(self) {
        loop {
            let transactions = self.read_pool(|pool| {
                let candidates = pool.iter_stale().take(MAX_CHECK_TRANSACTIONS);
                Vec::from_iter(candidates.map(|it| it.as_bytes().to_vec()))
            });
            if transactions.value.is_empty() {
                break;
            }
            if let Err(cause) = self.admit_transactions(&transactions.value).await {
                tracing::warn!(%cause, "cannot check whether pending transactions can still pay");
                break;
            }
        }
        self.state.lock().is_rechecking = false;
    }
}
