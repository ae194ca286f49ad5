# F6: a replica committed another build's output

**Found by** a model-run test of safety.

**How it showed.** During an upgrade to a build with other rules under one rules version, a partitioned replica logged the old build's output. It committed that under the new build's header and answered reads from it. Later blocks were acknowledged with wrong roots.

**Cause.** A version names only its blocks. Replicas took any copy of a version for the committed one.

**Fix.** An epoch executes each height with one build, and a retry that needs another ends the epoch. So an epoch gives each version one outcome, and late outputs, staged copies and reads within it need no further check.

Let E be the last epoch that executed anything. A majority of every partition aligned with E, so every election's best log has a `log_epoch` of at least E. All logs from E on hold E's outcomes or ones confirmed against them. A replica whose `log_epoch` reaches the best log's therefore trusts its copies up to the new start. Every other copy is unconfirmed until it equals the adopted outcome, or the committed root and receipts from a heartbeat or a peer. It is not committed, read, served or built on until then. A copy that differs has counted in no commit, so the replica truncates it and keeps its vote.

Peers serve uncommitted records only under the requester's promise. A staging job of an earlier epoch is void. Heartbeats carry the partition's committed roots, and a replica whose own differs stops before it votes; that also covers a wrong base.

The alternative was to keep retries on another build within an epoch, and bind each output to its parent's outcome. A block also depends on the other partitions' copies of its ancestors, and builds can alternate, so that needs a new identity in every read, report and log record.

**Test.** `replica_with_the_output_of_a_replaced_build_does_not_commit_it_p1`, `p1_copy_from_an_earlier_epoch_is_committed_and_read_only_with_the_committed_outcome` and `p1_peer_serves_no_record_that_it_has_not_confirmed_in_the_requests_epoch` fail without the fix. The simulator checks one build for each epoch and height, and tolerates no divergence with mixed rules. `alignment_keeps_records_above_start_that_the_epoch_committed` now sends the root with the header, as a coordinator does: without it, keeping that record is this bug.

**Cost.** An election when a block must move to another build: its pending blocks are resubmitted and its proposals dropped. Such a retry no longer reports differing builds as a divergence. A heartbeat has 34 more bytes for each header. No stored format changes.
