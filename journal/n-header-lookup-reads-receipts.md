# Unreadable receipts failed the lookup of their header

- **Found by** a model's reading of the replica's queries, and shown in a test of the replica's machine.
- **Symptom.** A replica that could not read an old log record denied that it had committed that version. An election takes such answers for `follow different recoveries`. The replica also refused its root at that height.
- **Cause.** `Query::Ancestor` and `GetRoot` shared the lookup of `Query::Result`, which also reads the receipts. The coordinator sent that query for the header of a read at an old height, which then timed out unless another replica could read the receipts.
- **Fix.** They read only the header, as does the `Query::Header` that the coordinator now sends.
- **Test.** `unreadable_receipts_fail_no_lookup_of_their_header`.
- **Cost.** None.
