# A new node got the health port of another

- **Found by** a model-run test of the operator's tools, with `health.port_offset` of 10. After a split, the coordinator's next start exited with status 78.
- **Cause.** Only a node's start compared its probe port with the nodes' ports.
- **Fix.** The placement of any new or moved node skips a port that differs from another node's on that host by the offset, and refuses such a `--port`.
- **Test.** `new_node_gets_no_port_that_conflicts_with_the_probes_of_another`.
