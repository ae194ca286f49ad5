# K26: an interleaved block followed a rival of its parent

- **Found by** a model's review of the documents, and a model-run test of the API.
- **Symptom.** One feeder's block got `conflicting_block`, and the next feeder's block committed on the rival.
- **Cause.** Only its stream tied a block to its parent, and each feeder has its own.
- **Fix.** `SubmitRequest.parent_lineage` names the parent version. The machine refuses the block on any other chain,
  also if the same block is already committed there. That needs no memory of refusals, so it holds in every order of arrival
  and across failovers. `kiroa replay` sets it whenever there are several feeders. For a released client, which does
  not, every interleaved block that the coordinator received at the previous height must be the final one.
- **Tests.** `block_that_names_its_parent_follows_no_other_chain`, `feeder_of_a_replay_does_not_follow_a_rival_block` and
  `interleaved_block_does_not_follow_a_refusal_on_another_stream`. All fail without the check.
- **Cost.** Each feeder of a replay reads and hashes all new blocks, not only its share. After an interleaved rival of the
  last block, a correct interleaved block without `parent_lineage` is refused too, because it has the same form as the
  rival's successor. A model-run test of this fix showed that; CHANGELOG.md gives the ways to continue.
- **Rust.** The library refuses an interleaved block without `parent_lineage`, because it cannot derive one from its own share
  of the blocks. That breaks `start_submitter` with `is_interleaved`; CHANGELOG.md has the upgrade step. The test is
  `submitter_refuses_an_interleaved_block_without_a_parent`.
- **Open.** Without the field, no rule refuses every wrong request and accepts the correct ones. Let B1 be committed, and let A2
  arrive before A1, or at a new leader. The coordinator has received the same bytes as from a feeder whose chain is B1, A2.
  Likewise, if B1 and X are committed, block 3 of a chain A1, X has the same bytes as the same block on B1, X.
  `test_interleaved_block_without_a_parent_does_not_precede_a_refused_one` is expected to fail. No command or library of this
  release sends such a request.
- **Rejected.** Refusing every such request at the coordinator would close the issue. It would also stop every released feeder,
  whose API is opt-in and documents that a refusal on another stream does not stop a block. Naming only the parent's block hash
  accepts A3 on B1, X if both chains have the same block X, such as an empty one.

## `kiroa feed`

- **Found by** a model's review of this fix.
- **Symptom.** A feeder committed its block 3 on another client's block 1 or 2.
- **Cause.** A feeder signed only its own blocks, so it knew no lineage.
- **Fix.** It hashes every block of the run, and derives each parent from the version that was committed at its start.
- **Test.** `feeder_does_not_follow_a_rival_of_an_earlier_block`.
- **Cost.** Before the timed run, each of N feeders signs N times as many blocks. `--cache` keeps the hashes.

## The first block of a stream

- **Found by** a model's review of the clients for the same mistake.
- **Symptom.** A client committed A1. The cluster lost it and committed another client's B1. The first client's A2 then committed.
- **Cause.** `acknowledged_height` compares no lineage, and a new stream has no earlier block.
- **Fix.** Both libraries name the last block that the client submitted or finalized as the parent of the next height.
  `finalize_block` names the parent that it checked.
- **Tests.** `next_block_does_not_follow_a_rival_of_the_clients_last_commit`, in Rust and in Python.
- **Cost.** 34 bytes in a request. A program that means to continue the rival's chain needs a new client.
