# Unreadable receipts failed the lookup of their header

- **Found by** a model's reading of the replica's queries, and shown in a test of the replica's machine.
- **Symptom.** A replica that could not read an old log record denied that it had committed that version. An election takes such answers for `follow different recoveries`. The replica also refused its root at that height.
- **Cause.** `Query::Ancestor` and `GetRoot` shared the lookup of `Query::Result`, which also reads the receipts.
- **Fix.** They read only the header.
- **Test.** `unreadable_receipts_fail_no_lookup_of_their_header`.
- **Cost.** None.
