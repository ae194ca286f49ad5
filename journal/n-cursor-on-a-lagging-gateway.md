# A cursor skips payments on a gateway that lags

- **Found by** a model-run test of the clients and connectors.
- **Symptom.** With page 2 from a second, paused gateway, the pages had 10 of 25 payments and ended normally.
- **Cause.** `read_page` lowered the cursor to its own height.
- **Fix.** It waits for the cursor's height, up to the timeout of a request.
- **Rejected.** An immediate 503: behind a load balancer, a lag of one block is normal.
- **Test.** `page_waits_for_the_height_of_its_cursor`.
- **Cost.** None.
