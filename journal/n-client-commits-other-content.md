# Both clients could commit other content than their block

- **Found by** a model-run test of the clients.
- **Symptom.** References in another order committed a reordered block, with `Ok`. A Python generator that reused its list committed later content.
- **Cause.** Rust sent the references unchecked. Python kept the list and encoded it later.
- **Fix.** Rust compares the references with the digests of the batches before it sends anything; earlier blocks still get their results. Python copies the list and any mutable buffer.
- **Tests.** `references_to_other_content_are_refused_after_the_earlier_results`, `test_block_is_independent_of_the_list_and_the_buffers_of_its_caller`.
- **Cost.** The Rust client hashes each preloaded block once. `Block.batches` is a tuple.
