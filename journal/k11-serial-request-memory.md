# K11: a request to the serial executor expanded 32-fold without a bound

**Found by.** A model-run audit of the nodes' inputs.

**Symptom.** The executor allocated 32 bytes for each byte of a request with absent cells, and about 45 for each byte of a
layout. Only the request's length limited either count, so one message from a faulty shard could end the executor's host.

**Cause.** Both counts were checked against the remaining bytes, but not against what a block can declare.

**Fix.** Each cell, and each slot of a new layout, stands for a declared access. Requests whose cells together, or whose
layouts, exceed `MAX_BLOCK_ACCESSES` are refused before the allocation. The cells of a block thus take at most 512 MiB.

**Not changed.** The ratio within that bound. A correct request can name a cell with 3 bytes, and a cell is the executor's
working state, so the first version of the test, which asked for a ratio of 8, could be met by no check of the input.

**Test.** `p5_requests_take_no_more_memory_than_those_of_the_largest_block`.

**Cost.** One addition for each request and for each new layout.
