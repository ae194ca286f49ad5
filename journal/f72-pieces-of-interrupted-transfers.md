# F72: interrupted transfers kept memory on their source

**Found by.** A model-run test of storage.

**Symptom.** Peers grew from 380 to 1,185 MiB after a replaced replica was killed while it copied a large segment.

**Cause.** Up to four encoded pieces stayed until their last fragment was served.

**Fix.** A piece expires after 10 s without a request. The timeout doubles whenever a receiver returns for an
expired piece, so a slow link still finishes. Equal pieces share their memory.

**Tests.** `piece_of_an_interrupted_transfer_is_freed`,
`unread_piece_expires_and_a_returning_receiver_gets_more_time`.

**Cost.** A receiver that needs over 10 s for one fragment repeats its piece until the timeout has grown.
