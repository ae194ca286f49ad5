# A rival displaced a preloaded block that was resubmitted as a manifest

- **Found by** a model's reading of the admission, and then shown through the API.
- **Symptom.** After `batch_unavailable`, the block's manifest made it lose its height to a rival, at once if the request timeout
  had passed since the first submission. A preloaded block must stay final.
- **Cause.** The rule for manifests looked only at the block's present form, and at the time of its first.
- **Fix.** A rival displaces only a block that was never submitted in another form than a manifest.
- **Test.** `no_rival_replaces_a_preloaded_block_that_is_resubmitted_as_a_manifest` fails without it.
- **Cost.** None.
