# Three causes stop a gateway or a devnet

- **Found by** model-run tests of library assumptions, the gateway and the public interfaces.

| symptom | cause | fix | test |
|---|---|---|---|
| The gateway aborted without CA certificates, and the devnet restarted it without end. | Another crate enables TLS in `reqwest`, which then loads the system's roots. The devnet did not count an abort. | Both HTTP clients use an empty list of roots. An abort is a failed start. | `stale_bundle_on_a_host_without_ca_certificates_follows_the_rules_of_the_cluster` |
| After a kill during the creation of the index, every start failed. | `fjall` cannot open a database that has a journal but no marker. | A database without a keyspace is removed and created again. | `store_opens_after_an_interrupted_creation` |
| An added node got the mempool's port, and the default port moved. | Both were the nodes' highest port plus 1. | The sequencer stores its port in `mempool.port`. Gateways read it, and new nodes skip it. | `added_node_leaves_the_mempool_its_port` |

- **Rejected.** Creating each database under another name: it opens each twice, and the released half-created directories need the other rule anyway. The port in `cluster.toml`:
  the last release refuses unknown fields. A port below the nodes': the manual names 7405.
- **Cost.** One more file in the directory.
