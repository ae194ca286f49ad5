//! `CheckTransactions`. The coordinator executes the transactions on values that it reads from the
//! replicas, so a check takes no session and no work of a shard.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_api::{decode_status, encode_status, parse_hash, proto};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{self, ApiError};
use kiroa_types::{
    AccessSets, BlockContext, Cells, Key, Runtime, RuntimeDescription, StateVersion,
    TransactionState, Value, ValueList, catch_runtime_panic,
    limits::{MAX_CHECK_KEYS, MAX_CHECK_TRANSACTIONS, MAX_QUERY_KEYS},
};
use tonic::{Response, Status};

use super::Service;

/// Transactions with their access sets.
struct DeclaredCheck {
    runtime: Arc<dyn Runtime>,
    context: BlockContext,
    transactions: Vec<Bytes>,
    sets: AccessSets,
    /// The distinct keys, ascending.
    keys: Vec<Key>,
}

/// Executes transactions on the values of some keys.
struct Workspace<'a> {
    /// Ascending.
    keys: &'a [Key],
    cells: Cells,
}

fn list_distinct_keys(keys: impl Iterator<Item = Key>) -> Vec<Key> {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn find_key(keys: &[Key], key: &Key) -> usize {
    keys.binary_search(key)
        .expect("every declared key is listed")
}

impl DeclaredCheck {
    fn new(runtime: Arc<dyn Runtime>, context: BlockContext, transactions: Vec<Bytes>) -> Self {
        let mut sets = AccessSets::default();
        let slices = Vec::from_iter(transactions.iter().map(Bytes::as_ref));
        runtime.declare_accesses(&context, &slices, &mut sets);
        let keys = list_distinct_keys(sets.accesses.iter().map(|access| access.key));
        Self {
            runtime,
            context,
            transactions,
            sets,
            keys,
        }
    }

    fn execute_transaction(
        &self,
        index: usize,
        is_verified: bool,
        workspace: &mut Workspace<'_>,
    ) -> proto::TransactionCheck {
        let transaction = &self.transactions[index];
        let accesses = &self.sets.accesses[self.sets.get_range(index)];
        let cell_indexes = Vec::from_iter(
            accesses
                .iter()
                .map(|it| find_key(workspace.keys, &it.key) as u32),
        );
        let values = Vec::from_iter(
            cell_indexes
                .iter()
                .map(|&it| workspace.cells.resolve_value(it as usize)),
        );
        let state = TransactionState::new(accesses, &cell_indexes, &mut workspace.cells);
        let status = state.execute(&*self.runtime, &self.context, transaction, is_verified);
        proto::TransactionCheck {
            status: status.into(),
            status_name: RuntimeDescription::find_status_name(&*self.runtime, status)
                .map(str::to_owned),
            expected_nonce: self.runtime.get_expected_nonce(transaction, &values),
        }
    }

    /// `values` are those of `self.keys`.
    fn execute_all(
        &self,
        values: &[ValueList],
        is_independent: bool,
    ) -> Vec<proto::TransactionCheck> {
        let values = values.iter().flat_map(ValueList::iter);
        let values = Vec::from_iter(
            values.map(|bytes| Value::new(bytes).expect("a list holds valid values")),
        );
        assert_eq!(values.len(), self.keys.len(), "each key has one value");
        let slices = Vec::from_iter(self.transactions.iter().map(Bytes::as_ref));
        let verdicts = self
            .runtime
            .verify_transactions(&slices)
            .into_iter()
            .enumerate();
        if !is_independent {
            let workspace = &mut Workspace {
                keys: &self.keys,
                cells: values.into_iter().collect(),
            };
            return verdicts
                .map(|(index, verdict)| self.execute_transaction(index, verdict, workspace))
                .collect();
        }
        let execute_alone = |(index, verdict)| {
            let accesses = self.sets.accesses[self.sets.get_range(index)].iter();
            let keys = &list_distinct_keys(accesses.map(|access| access.key));
            let cells = keys
                .iter()
                .map(|key| values[find_key(&self.keys, key)])
                .collect();
            self.execute_transaction(index, verdict, &mut Workspace { keys, cells })
        };
        verdicts.map(execute_alone).collect()
    }
}

impl Service<Coordinator> {
    /// Runs `job`, which calls the runtime with `count` transactions.
    async fn run_runtime_job<T: Send + 'static>(
        &self,
        count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let result = self
            .run_admitted_job(count, || catch_runtime_panic(job))
            .await?;
        result.map_err(|cause| {
            let message = format!("{cause} on one of the transactions; see the leader's log");
            encode_status(ApiError::InvalidRequest(message))
        })
    }

    async fn read_values(
        &self,
        keys: Vec<Key>,
        version: Option<StateVersion>,
    ) -> Result<(StateVersion, Vec<ValueList>), Status> {
        // The largest read counts like the largest query with proofs.
        let weight = keys.len() * MAX_QUERY_KEYS / MAX_CHECK_KEYS;
        let answer = self.run_admitted_query(api::Request::ReadValues { keys, version }, weight);
        match answer.await?.map_err(encode_status)? {
            api::Response::Values { version, values } => Ok((version, values)),
            _ => Err(Status::internal("the response to a read has no values")),
        }
    }

    pub(super) async fn run_check(
        &self,
        request: proto::CheckTransactionsRequest,
    ) -> Result<Response<proto::CheckTransactionsResponse>, Status> {
        let count = request.transactions.len();
        if count > MAX_CHECK_TRANSACTIONS {
            let message = format!(
                "transactions has {count} entries, above the limit of {MAX_CHECK_TRANSACTIONS}"
            );
            return Err(encode_status(ApiError::InvalidRequest(message)));
        }
        let fee_recipient = request
            .fee_recipient
            .map(|bytes| parse_hash("fee_recipient", &bytes));
        let fee_recipient = fee_recipient.transpose().map_err(encode_status)?;
        let permit = self.limits.admit_query(count)?;
        let is_latest = request.parent.is_none();
        let parent: StateVersion = match request.parent {
            Some(parent) => parent.try_into().map_err(encode_status)?,
            None => self.read_values(Vec::new(), None).await?.0,
        };
        let context = BlockContext {
            height: parent.height.saturating_add(1),
            fee_recipient: fee_recipient.unwrap_or_default().0,
        };
        let runtime = self.driver.resources.runtime.clone();
        let declare = move || DeclaredCheck::new(runtime, context, request.transactions);
        let check = self.run_runtime_job(count, declare).await?;
        let read = self.read_values(check.keys.clone(), Some(parent)).await;
        let (_, values) = read.map_err(|status| match decode_status(&status) {
            // A repetition selects a later version.
            Some(ApiError::NotRetained { .. }) if is_latest => encode_status(ApiError::Timeout),
            _ => status,
        })?;
        let execute = move || check.execute_all(&values, request.is_independent);
        let mut response = Response::new(proto::CheckTransactionsResponse {
            parent: Some(parent.into()),
            results: self.run_runtime_job(count, execute).await?,
        });
        response.extensions_mut().insert(permit);
        Ok(response)
    }
}
