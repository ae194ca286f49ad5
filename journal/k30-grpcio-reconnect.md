# K30: a Python stream hung after a coordinator restart with grpcio 1.76

- **Found by** an earlier test of the lowest supported grpcio.
- **Symptom.** The channel reported "Connection refused" until the timeout, while the coordinator was serving.
- **Cause.** A defect of that grpcio version; it was not located.
- **Fix.** The package requires grpcio 1.80.1. One script restarted the coordinator under a submitter and a
  result stream: 1.76.0 hung at the first restart with the earlier client and at the second with the present
  one, while 1.80.1 and 1.86.1 passed 300 restarts each.
- **Tests.** `test_clients_reconnect_after_each_of_many_restarts`.
- **Cost.** None.
