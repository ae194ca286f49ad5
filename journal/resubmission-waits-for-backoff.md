# The resubmission of a manifest without runs waited for the retry backoff

- **Found by** a model-run test of the core.
- **Symptom.** A manifest lacked its runs for 25 s. The whole block then got `timeout` on an idle cluster, and
  committed after up to 7.8 s.
- **Cause.** Only a retry uses other runs, and the manifest's retries had raised the backoff to 8 s.
- **Fix.** While a manifest's attempt lacks a run, a resubmission in another form or with other runs resets the
  backoff of retries and polls. Repeating the same manifest does not.
- **Tests.** `new_content_for_a_manifest_without_runs_resets_the_retry_backoff`.
- **Cost.** A few more retries after each such resubmission whose content is missing too.
