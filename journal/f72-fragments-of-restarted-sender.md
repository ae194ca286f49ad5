# F72: a node kept the fragments of a restarted sender

**Found by.** A model-run stress test.

**Symptom.** A shard grew by 45 MiB with each restart of a coordinator that was sending it a run.

**Cause.** Incomplete messages were dropped only after the peer had been unreachable for 1 s.

**Fix.** One that got no fragment for 1 s is dropped when a frame of another process of the sender arrives, which its
sequence shows. Any other is dropped after 60 s without a fragment.

**Tests.** `incomplete_message_is_released_after_a_restart_of_its_sender_or_a_long_silence`.

**Cost.** A link below 35 kbit/s completes no fragmented message.
