//! Totals that a shard reports.

kiroa_protocol::define_counters! {
    Counters, prefix "";
    prefetched_keys: "Base values received from replicas.",
    executed_transactions: "Transactions executed, including those of retired attempts.",
    verified_transactions: "Transactions whose signatures were checked.",
    shared_verdicts: "Verdicts that other shards computed for this shard's slices.",
    skipped_verification_jobs: "Verification jobs whose block or batch was dropped first.",
    dependency_messages_sent: "Dependency messages sent to other slices.",
    dependency_messages_received: "Dependency messages accepted from other slices.",
    serial_blocks: "Blocks that this shard started as their serial executor.",
    prepared_slices: "Slices whose access sets were derived before their block was ordered.",
    skipped_summaries: "Prepared slices that needed no job before their program.",
    early_record_hits: "Prepared slices whose records were derived before their block.",
    early_read_hits: "Reads of prepared slices whose values had arrived before their block.",
    early_read_misses: "Reads of prepared slices that had to follow their assignment.",
    stored_reads: "Reads that named a preloaded batch's keys by their digest, and were answered.",
    stored_key_misses: "Reads repeated because the replica lacked the keys of a preloaded batch.",
    serial_request_bytes: "Bytes of the requests that it started as a serial executor.",
    short_requests: "Requests that it started as a serial executor with a template that it had before.",
    bound_templates: "Templates whose cells it found before their chain started.",
    template_misses: "Requests whose template it lacked as a serial executor, and asked for.",
    paged_reads: "Read requests that also had the credited keys, for a paged replica.",
    read_hedges: "Read requests repeated after a refusal, an unreachable replica or a delay.",
    failed_slices: "Slices given up because of an invalid input or a missing batch.",
    unexpected_messages: "Messages dropped because of their kind or their sender.",
}
