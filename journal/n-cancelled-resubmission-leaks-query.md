# A cancelled resubmission leaked a query

- **Found by** a model-run test of the API.
- **Symptom.** After 3,000 streams were cancelled while they resubmitted committed blocks, the idle leader used 80% of a core
  until its epoch ended.
- **Cause.** Since d50d6f6, `close_stream` replaced a waiter's condition without cancelling its query for the receipts.
  The query stayed pending, outside the bound on waiters, and kept its timer.
- **Fix.** `close_stream` cancels the query. Every other replacement of a condition holds no query, has taken its answer, or
  drops all queries. A debug assertion checks that the numbers of queries and of their waiters are equal.
- **Test.** `closed_stream_cancels_the_query_of_its_resubmission`.
- **Cost.** None.
