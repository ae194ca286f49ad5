# A large output expired while the replica handled another

- **Found by** a model-run test of the fix of F67.
- **Symptom.** On two shards, a custom runtime's block of 16,777,216 writes took one or two retries without a fault. Two of
  six runs had not committed after 130 and 200 s.
- **Cause.** A replica unpacks and groups an output on its event loop, and is unreachable for those seconds. After 1 s the
  other shard dropped its partly sent output, and each retry repeated that.
- **Fix.** The lifetime of a link's messages grows by a second for each 32 MiB of the largest, at the sender and for the
  receiver's incomplete messages. Three runs of that block then took 32 to 56 s, without a retry.
- **Test.** `large_message_outlasts_a_silence_in_proportion_to_its_size` fails without it.
- **Cost.** A dead peer's messages keep their memory longer: 9 s with one of 256 MiB.
- **Limit.** The replica is still silent meanwhile. A small output that is sent during a much larger one's handling can still
  expire, and then needs a backup or a retry.
