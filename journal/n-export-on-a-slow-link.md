# An export failed on a slow link

**Found by.** A model-run test of the operator's tools.

**Symptom.** At 4 Mbit/s, an export of 10 MB received 21 MB and failed with `broken pipe`.

**Cause.** The answer to an HTTP/2 ping waited behind the piece, so the client closed the connection after 5 s. After a quarter of the timeout it also requested the piece from the next replica, and the copies shared the link.

**Fix.** Pieces use a bulk connection, whose failure TCP detects. The export asks the next replica early only if the first does not answer a small request on another connection, or reports a stalled log. It fails only after as many attempts as there are replicas.

**Test.** `test_export_does_not_repeat_the_request_for_a_piece_that_is_arriving`.

**Cost.** A replica that answers but never sends its piece delays the export by the whole timeout. A piece must still arrive within `--timeout`.
