//! Submitting transactions and looking them up, with the mempool and the index in step.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use kiroa_types::Hash;
use tokio::time::{Instant, timeout_at};

use super::{Gateway, HttpError};
use crate::{
    ErrorDetail, TransactionReport, TransactionState,
    states::{Subject, follow_pending, report_commit},
};

/// A subject with its latest report.
struct Inquiry {
    subject: Subject,
    report: TransactionReport,
}

impl Inquiry {
    fn new(subject: Subject) -> Self {
        let report = TransactionReport::new(subject.id, TransactionState::Unknown, None);
        Self { subject, report }
    }
}

fn has_state(inquiries: &[Inquiry], state: TransactionState) -> bool {
    inquiries.iter().any(|it| it.report.state == state)
}

fn select_state(inquiries: &mut [Inquiry], state: TransactionState) -> Vec<&mut Inquiry> {
    Vec::from_iter(inquiries.iter_mut().filter(|it| it.report.state == state))
}

impl Gateway {
    /// Gives each of `inquiries` the final state that it has at the indexed `height`, if any.
    async fn update_reports(
        self: &Arc<Self>,
        inquiries: Vec<&mut Inquiry>,
        height: u64,
    ) -> Result<(), HttpError> {
        let permit = self.budgets.lookups.reserve(inquiries.len()).await?;
        let subjects = Vec::from_iter(inquiries.iter().map(|it| it.subject));
        let reports = self.run_blocking(move |gateway| {
            let _permit = permit;
            let reports = gateway.resolver.find_final_states(&subjects, height);
            reports.map_err(|cause| gateway.report_index_error(cause))
        });
        for (inquiry, report) in inquiries.into_iter().zip(reports.await?) {
            if let Some(report) = report {
                inquiry.report = report;
            }
        }
        Ok(())
    }

    /// As [`Self::update_reports`], once the index has `min_height` and all that was reported.
    async fn update_from(
        self: &Arc<Self>,
        inquiries: Vec<&mut Inquiry>,
        min_height: u64,
    ) -> Result<(), HttpError> {
        if inquiries.is_empty() {
            return Ok(());
        }
        let height = self.wait_for_chain(min_height).await?.version.height;
        self.update_reports(inquiries, height).await
    }

    /// Completes `inquiries`, whose states are those of the mempool at `mempool_heights`. It waits
    /// until `deadline` for the pending ones to become final.
    async fn complete_reports(
        self: &Arc<Self>,
        mut inquiries: Vec<Inquiry>,
        mempool_heights: RangeInclusive<u64>,
        deadline: Instant,
    ) -> Result<Vec<TransactionReport>, HttpError> {
        use TransactionState::{Pending, Unknown};
        // The mempool may have removed a transaction for a block that the index still lacks.
        self.update_from(
            select_state(&mut inquiries, Unknown),
            *mempool_heights.end(),
        )
        .await?;
        // The gateway may be ahead instead, and have reported a final state already.
        let mut checked_height = *mempool_heights.start();
        while has_state(&inquiries, Pending) {
            let Ok(height) = timeout_at(deadline, self.wait_for_block(checked_height)).await else {
                break;
            };
            let blocks = self.index.list_recent_blocks(checked_height, height);
            let mut undecided = Vec::new();
            for inquiry in select_state(&mut inquiries, Pending) {
                match blocks
                    .as_ref()
                    .map(|it| follow_pending(&inquiry.subject, it))
                {
                    Some(report) if report.state != Unknown => inquiry.report = report,
                    _ => undecided.push(inquiry),
                }
            }
            self.update_from(undecided, height).await?;
            checked_height = height;
        }
        Ok(inquiries.into_iter().map(|it| it.report).collect())
    }

    pub(super) async fn submit_transactions(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        wait: Duration,
    ) -> Result<Vec<TransactionReport>, HttpError> {
        self.get_chain()?;
        let permit = self.budgets.admissions.reserve(transactions.len()).await?;
        let deadline = Instant::now() + wait;
        // The sender may have seen any block that this gateway has, and the mempool may lack it.
        let min_height = *self.heights.received.borrow();
        let subjects = Vec::from_iter(transactions.iter().map(|it| Subject::from_transaction(it)));
        self.resolver.record_submissions(&subjects);
        let mut inquiries = Vec::from_iter(subjects.into_iter().map(Inquiry::new));
        let answer = self
            .mempool
            .admit_transactions(transactions, min_height)
            .await;
        drop(permit);
        let answer = match answer {
            Ok(answer) => answer,
            Err(error) => {
                self.update_from(inquiries.iter_mut().collect(), 0).await?;
                return match has_state(&inquiries, TransactionState::Unknown) {
                    true => Err(error.into()),
                    false => Ok(inquiries.into_iter().map(|it| it.report).collect()),
                };
            }
        };
        for (Inquiry { report, .. }, refusal) in inquiries.iter_mut().zip(answer.value) {
            match refusal {
                Some(cause) => report.error = Some(ErrorDetail::new(cause.get_code(), cause)),
                None => report.state = TransactionState::Pending,
            }
        }
        self.complete_reports(inquiries, answer.start_height..=answer.end_height, deadline)
            .await
    }

    pub(super) async fn look_up_transaction(
        self: &Arc<Self>,
        id: Hash,
        wait: Duration,
    ) -> Result<TransactionReport, HttpError> {
        let deadline = Instant::now() + wait;
        let height = self.get_chain()?.version.height;
        // A later request waits for the databases to reach `received`, but for no later block.
        let received_height = *self.heights.received.borrow();
        let receipt = self.index.find_recent_receipt(&id);
        if let Some(receipt) = receipt.filter(|it| it.position.height <= received_height) {
            return Ok(report_commit(id, &receipt));
        }
        let mut inquiries = vec![Inquiry::new(self.resolver.find_subject(id))];
        self.update_reports(inquiries.iter_mut().collect(), height)
            .await?;
        if inquiries[0].report.state.is_final() {
            return Ok(inquiries.remove(0).report);
        }
        let answer = match self.mempool.contains(id).await {
            Ok(answer) => answer,
            Err(cause) => {
                inquiries[0].report.error = Some(ErrorDetail::new("mempool_unavailable", cause));
                self.update_from(inquiries.iter_mut().collect(), 0).await?;
                return Ok(inquiries.remove(0).report);
            }
        };
        if answer.value {
            inquiries[0].report.state = TransactionState::Pending;
        }
        let reports =
            self.complete_reports(inquiries, answer.start_height..=answer.end_height, deadline);
        Ok(reports.await?.remove(0))
    }
}
