//! Submitting transactions and looking them up, with the mempool and the index in step.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use kiroa_types::Hash;
use tokio::time::{Instant, timeout_at};

use super::{Gateway, HttpError};
use crate::{ErrorDetail, TransactionReport, TransactionState, states::Subject};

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

impl Gateway {
    /// Gives each of the unknown `inquiries` the final state that it has at `height`, if any. With
    /// `pending_height`, it does so for those that were pending there instead.
    async fn update_reports(
        self: &Arc<Self>,
        inquiries: &mut [Inquiry],
        pending_height: Option<u64>,
        height: u64,
    ) -> Result<(), HttpError> {
        let state = pending_height.map_or(TransactionState::Unknown, |_| TransactionState::Pending);
        let selected = Vec::from_iter(inquiries.iter_mut().filter(|it| it.report.state == state));
        let subjects = Vec::from_iter(selected.iter().map(|it| it.subject));
        let reports = self.run_blocking(move |it| {
            Ok(it
                .resolver
                .find_final_states(&subjects, pending_height, height)?)
        });
        for (inquiry, report) in selected.into_iter().zip(reports.await?) {
            if let Some(report) = report {
                inquiry.report = report;
            }
        }
        Ok(())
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
        if has_state(&inquiries, Unknown) {
            let height = self.wait_for_height(*mempool_heights.end()).await?;
            self.update_reports(&mut inquiries, None, height).await?;
        }
        // The index may be ahead instead, and have reported a final state already.
        let mut checked_height = *mempool_heights.start();
        while has_state(&inquiries, Pending) {
            let Ok(height) = timeout_at(deadline, self.wait_for_height(checked_height + 1)).await
            else {
                break;
            };
            let height = height?;
            self.update_reports(&mut inquiries, Some(checked_height), height)
                .await?;
            checked_height = height;
        }
        Ok(inquiries.into_iter().map(|it| it.report).collect())
    }

    pub(super) async fn submit_transactions(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        wait: Duration,
    ) -> Result<Vec<TransactionReport>, HttpError> {
        let deadline = Instant::now() + wait;
        let height = self.get_chain()?.version.height;
        let subjects = Vec::from_iter(transactions.iter().map(|it| Subject::from_transaction(it)));
        self.resolver.record_submissions(&subjects);
        let mut inquiries = Vec::from_iter(subjects.into_iter().map(Inquiry::new));
        let answer = match self.mempool.admit_transactions(transactions).await {
            Ok(answer) => answer,
            Err(error) => {
                self.update_reports(&mut inquiries, None, height).await?;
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
        let mut inquiries = vec![Inquiry::new(self.resolver.find_subject(id))];
        self.update_reports(&mut inquiries, None, height).await?;
        if inquiries[0].report.state.is_final() {
            return Ok(inquiries.remove(0).report);
        }
        let answer = match self.mempool.contains(id).await {
            Ok(answer) => answer,
            Err(cause) => {
                let error = ErrorDetail::new("mempool_unavailable", cause);
                return Ok(TransactionReport::new(
                    id,
                    TransactionState::Unknown,
                    Some(error),
                ));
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
