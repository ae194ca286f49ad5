//! The transfer of [request templates](RequestTemplate) from the shards of preloaded batches to the
//! expected serial executor. Both sides are caches. See `journal/request-templates.md`.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use kiroa_planner::Fingerprinter;
use kiroa_protocol::{ChainAssignment, ChainForecast, DigestCache, JobClass, Message, Outbox};
use kiroa_types::{Hash, NodeId, Runtime, catch_runtime_panic, limits::MAX_LIVE_SESSIONS};

use crate::{
    ParsedTemplate, RequestTemplate, SerialExecutor, Shard, ShardCompletion,
    preparation::Preparations, runs::RunStore, shard::Completion,
};

/// The most batches whose templates wait for an idle moment.
const MAX_PENDING_COUNT: usize = 64;
/// After another forecast, only this many of the newest batches get their templates sent again.
/// Older ones may never be ordered.
const MAX_RESENT_COUNT: usize = 4;

/// The most templates that await their binding.
const MAX_UNBOUND_COUNT: usize = 4096;
/// A template that this many chains have not used may never be ordered, and is not bound again.
const MAX_BINDING_COUNT: u8 = 3;

/// Returns the class of a template's jobs. They precede the verification of unordered batches,
/// which takes far longer, and yield to that of every live block.
fn get_job_class(committed_height: u64) -> JobClass {
    let height = committed_height.saturating_add(MAX_LIVE_SESSIONS as u64);
    JobClass::Bulk { height }
}

/// The template of a prepared batch.
pub(crate) struct SentTemplate {
    template: Arc<RequestTemplate>,
    seed: Hash,
    /// The shard that has confirmed it.
    holder: Option<u16>,
}

impl SentTemplate {
    /// Returns the template if the serial executor of `chain` should have it.
    pub(crate) fn select_for_chain(self, chain: &ChainAssignment) -> Option<Arc<RequestTemplate>> {
        (self.seed == chain.seed && self.holder == Some(chain.executor)).then_some(self.template)
    }
}

/// The result of a template's job.
pub(crate) enum TemplateCompletion {
    Encoded {
        batch_digest: Hash,
        template: Option<Box<SentTemplate>>,
    },
    Parsed {
        origin: TemplateOrigin,
        byte_count: usize,
        template: Option<Arc<ParsedTemplate>>,
    },
}

/// Encodes and sends the templates of this shard's batches, one at a time.
#[derive(Default)]
pub(crate) struct TemplateSender {
    /// The seed and the executor for which `pending` is complete.
    target: Option<(Hash, u16)>,
    /// The digests of the batches whose templates are not sent, oldest first.
    pending: VecDeque<Hash>,
    is_encoding: bool,
}

impl TemplateSender {
    pub(crate) fn push_batch(&mut self, batch_digest: Hash) {
        if self.pending.len() == MAX_PENDING_COUNT {
            self.pending.pop_front();
        }
        self.pending.push_back(batch_digest);
    }

    /// Returns whether [`Self::send_templates`] has work.
    pub(crate) fn has_work(&self, forecast: &ChainForecast) -> bool {
        self.target != Some((forecast.seed, forecast.executor))
            || !(self.is_encoding || self.pending.is_empty())
    }

    /// Sends the pending templates to the executor of `forecast`, up to one that needs a job first.
    pub(crate) fn send_templates(
        &mut self,
        forecast: &ChainForecast,
        (runtime, committed_height): (&Arc<dyn Runtime>, u64),
        (preparations, store): (&mut Preparations, &RunStore),
        outbox: &mut Outbox<Shard>,
    ) {
        let (seed, executor) = (forecast.seed, forecast.executor);
        let previous = self.target.replace((seed, executor));
        if previous.is_some_and(|previous| previous != (seed, executor)) {
            let batches =
                (preparations.iter_batches()).filter(|(_, it)| it.template_bytes.is_some());
            self.pending = (batches.map(|(digest, _)| digest).take(MAX_RESENT_COUNT)).collect();
            self.pending.make_contiguous().reverse();
        }
        while !self.is_encoding
            && let Some(batch_digest) = self.pending.pop_front()
        {
            let batch = preparations.find_batch(&batch_digest);
            let batch = batch.filter(|batch| batch.template_bytes.is_some());
            let Some((batch, run)) = batch.zip(store.find_run(&batch_digest)) else {
                continue;
            };
            if let Some(sent) = batch.template.as_ref().filter(|it| it.seed == seed) {
                let message = Message::StoreTemplate {
                    batch_digest,
                    template: sent.template.as_bytes().clone(),
                };
                outbox.send_message(NodeId::Shard(executor), message);
                continue;
            }
            self.pending.push_front(batch_digest);
            self.is_encoding = true;
            // A slice that starts first then takes the declaration without a copy.
            let declaration = Arc::downgrade(&batch.declaration);
            let (runtime, transactions) = (runtime.clone(), run.transactions.clone());
            outbox.run_job(get_job_class(committed_height), move || {
                let template = declaration.upgrade().and_then(|declaration| {
                    let batch = (&transactions[..], &*declaration);
                    let fingerprinter = Fingerprinter::new(&seed);
                    catch_runtime_panic(|| {
                        RequestTemplate::new(&*runtime, batch, fingerprinter, committed_height + 1)
                    })
                    .ok()?
                });
                let template = template.map(|template| SentTemplate {
                    template: Arc::new(template),
                    seed,
                    holder: None,
                });
                ShardCompletion(Completion::Template(TemplateCompletion::Encoded {
                    batch_digest,
                    template: template.map(Box::new),
                }))
            });
        }
    }

    /// Keeps an encoded `template` with its batch, unless a slice has started without it.
    pub(crate) fn handle_encoded(
        &mut self,
        batch_digest: &Hash,
        template: Option<Box<SentTemplate>>,
        preparations: &mut Preparations,
    ) {
        self.is_encoding = false;
        if let Some(batch) = preparations.find_batch(batch_digest) {
            batch.template_bytes.take_if(|_| template.is_none());
            batch.template = template.map(|template| *template);
        }
    }

    /// Records whether `shard` has the template with `digest` of a prepared batch, if it is still the
    /// expected executor.
    pub(crate) fn record_status(
        &self,
        preparations: &mut Preparations,
        (batch_digest, digest): (&Hash, &Hash),
        (shard, is_stored): (u16, bool),
    ) {
        if self.target.is_some_and(|(_, executor)| executor == shard)
            && let Some(batch) = preparations.find_batch(batch_digest)
            && let Some(sent) =
                (batch.template.as_mut()).filter(|it| it.template.digest() == *digest)
        {
            sent.holder = is_stored.then_some(shard);
        }
    }
}

/// The sender of a template, and its name for it.
#[derive(Clone, Copy)]
pub(crate) struct TemplateOrigin {
    pub(crate) sender: NodeId,
    pub(crate) batch_digest: Hash,
}

impl TemplateOrigin {
    fn send_status(self, template: &ParsedTemplate, is_stored: bool, outbox: &mut Outbox<Shard>) {
        let message = Message::TemplateStatus {
            batch_digest: self.batch_digest,
            digest: template.digest(),
            is_stored,
        };
        outbox.send_message(self.sender, message);
    }
}

/// The templates that this shard holds as the expected serial executor, by the digest of their bytes.
/// A request that names one gets exactly what its slice encoded, whoever sent it and whenever (P2).
pub(crate) struct TemplateStore {
    cache: DigestCache<(TemplateOrigin, Arc<ParsedTemplate>)>,
    /// The memory of the templates that await their job.
    unparsed_bytes: usize,
    max_bytes: usize,
    /// The digests of the templates that the next chain's executor lacks, oldest first, each with the
    /// number of its earlier bindings.
    unbound: VecDeque<(Hash, u8)>,
    /// Those that it has.
    bound: Vec<(Hash, u8)>,
}

impl TemplateStore {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self {
            cache: DigestCache::new(max_bytes),
            unparsed_bytes: 0,
            max_bytes,
            unbound: VecDeque::new(),
            bound: Vec::new(),
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.cache.byte_count() + self.unparsed_bytes
    }

    /// Starts to parse `bytes`, unless too many wait for that.
    pub(crate) fn start_parsing(
        &mut self,
        (origin, bytes): (TemplateOrigin, Bytes),
        committed_height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        // The overhead also bounds the number of jobs.
        let byte_count = bytes.len() + (1 << 10);
        if self.unparsed_bytes + byte_count > self.max_bytes {
            return;
        }
        self.unparsed_bytes += byte_count;
        outbox.run_job(get_job_class(committed_height), move || {
            ShardCompletion(Completion::Template(TemplateCompletion::Parsed {
                origin,
                byte_count,
                template: ParsedTemplate::parse(&bytes).map(Arc::new),
            }))
        });
    }

    /// Stores a parsed `template`. Its sender and those of the evicted ones are told, so that they
    /// send the form of request that needs no further round trip.
    pub(crate) fn handle_parsed(
        &mut self,
        (origin, byte_count): (TemplateOrigin, usize),
        template: Option<Arc<ParsedTemplate>>,
        outbox: &mut Outbox<Shard>,
    ) {
        self.unparsed_bytes -= byte_count;
        let Some(template) = template.filter(|it| it.count_bytes() <= self.max_bytes) else {
            return;
        };
        origin.send_status(&template, true, outbox);
        let (digest, byte_count) = (template.digest(), template.count_bytes());
        self.unbound.push_back((digest, 0));
        if self.unbound.len() > MAX_UNBOUND_COUNT {
            self.unbound.pop_front();
        }
        for (origin, evicted) in (self.cache).insert_value(digest, (origin, template), byte_count) {
            origin.send_status(&evicted, false, outbox);
        }
    }

    pub(crate) fn has_unbound_templates(&self) -> bool {
        !self.unbound.is_empty()
    }

    /// Returns the oldest template that the next chain's `executor` lacks, for it to bind. Those for
    /// which it has no room wait for the following chain.
    pub(crate) fn take_unbound(
        &mut self,
        executor: &SerialExecutor,
    ) -> Option<Arc<ParsedTemplate>> {
        while let Some((digest, binding_count)) = self.unbound.pop_front() {
            if let Some((_, template)) = self.cache.get_mut(&digest)
                && self.bound.len() < MAX_UNBOUND_COUNT
            {
                self.bound.push((digest, binding_count + 1));
                if executor.can_bind_template(template) {
                    return Some(template.clone());
                }
            }
        }
        None
    }

    /// Records that the next chain gets another executor than the one that bound templates.
    pub(crate) fn reset_bindings(&mut self) {
        for (digest, binding_count) in self.bound.drain(..).rev() {
            if binding_count < MAX_BINDING_COUNT {
                self.unbound.push_front((digest, binding_count));
            }
        }
        self.unbound.truncate(MAX_UNBOUND_COUNT);
    }

    /// Removes and returns the template with `digest`. A batch's preparation serves one slice.
    pub(crate) fn take_template(&mut self, digest: &Hash) -> Option<Arc<ParsedTemplate>> {
        Some(self.cache.take_value(digest)?.1)
    }
}
