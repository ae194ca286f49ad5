# A node that restarted during a publication stayed down

- **Found by** a model-run review of the operator's tools, and then reproduced without systemd.
- **Symptom.** After `cluster move --port`, the node exits when it loads `cluster.toml`, and its unit restarts it 200 ms later.
  If its certificate or key had not arrived by then, it exited with 78, which the unit does not restart.
- **Cause.** Every error in the credentials counted as permanent, but a publication replaces three files one at a time.
- **Fix.** The status is 75 for a key that does not match its certificate, and for a revoked certificate of which
  `cluster.toml` names a valid successor. A node without any valid generation still exits with 78.
- **Test.** `node_asks_for_a_restart_while_its_new_credentials_are_being_copied`.
- **Cost.** A unit keeps restarting a node whose files stay in such a state.
