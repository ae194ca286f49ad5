# A restore from S3 over a slow link never completed

- **Found by** a model-run test of the operator's tools, at 2 Mbit/s.
- **Cause.** First the limit on a request's duration. Without it, the restore still failed after 5 minutes: the body of a slow download broke off,
  the client dropped what had arrived, and `object_store` repeats nothing after 3 minutes.
- **Fix.** The client streams a response. `download_object` requests the rest, of the same ETag, as long as each request makes progress.
- **Rejected.** Small fixed ranges cost a round trip each on a fast link.
- **Test.** `download_resumes_while_it_makes_progress`.
- **Cost.** None.
