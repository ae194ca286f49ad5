# After a full disk, the gateway never stores a rejection again

- **Found by** a model-run test of the clients and connectors.
- **Symptom.** The disk was full during one request. Every later request with a new rejection got a final 500, and the process kept running.
- **Cause.** `fjall` refuses all writes after a failed one. A stripe's failure ended the process, but the handlers write the rejections.
- **Fix.** A failed write ends the gateway from a handler too, and its request gets 503.
- **Rejected.** Opening the database again in the process: a second path for what a restart does.
- **Test.** `gateway_exits_after_a_failed_write_of_rejections`.
- **Changed script.** Its set-up required the 500, which is now a 503 or a closed connection. Its verdict is unchanged.

  ```diff
  -    require(first_status == (200 if IS_CONTROL else 500), f"the request on the full disk returned {first_status}")
  +    require(first_status in ((200,) if IS_CONTROL else (0, 500, 503)), f"the request on the full disk returned {first_status}")
  ```

- **Cost.** Look-ups also stop until the restart.
