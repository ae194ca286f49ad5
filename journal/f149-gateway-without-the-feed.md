# With three replicas, a gateway stops or crawls at blocks that the feed lacks

- **Found by** a model-run test of the gateway.
- **Symptom.** While one replica was down, the gateway never passed such a block. With all three up it passed 8 a second, below the sequencer's 10.
- **Cause.** It asked the feed for every block, and executed one only after a refusal. The client refuses only once every replica has, with 50 ms between them, because for other readers a refusal is final.
- **Fix.** The gateway also leaves the feed when a committed block is 1 to 2 s overdue. It then executes block after block, while a background task asks the feed once a second, and returns when that task gets a block.
- **Rejected.** Acting on the first refusal needs another mode of the client, and a paused replica that is asked first still costs 5 s for each block. Executing a fixed range between two questions delays one block of each range.
- **Result.** A new index executes about 150 empty blocks a second on four busy cores, and uses the feed from its retention on.
- **Test.** `gateway_follows_the_chain_and_builds_an_index_without_one_of_three_replicas`.
- **Cost.** A feed that needs over 2 s for an answer makes the gateway execute some blocks that it would have received.
