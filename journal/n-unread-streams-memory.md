# Unread block streams could take 2 GiB on each connection

- **Found by** a model-run test of the API, in the change that widened the connection window (d50d6f6).
- **Symptom.** One `admin` connection with 256 unread streams took the coordinator from 23 MiB to 1.6 GiB.
- **Cause.** Only the HTTP/2 windows bounded unread request bytes. By the code, an unread frame of 4 KiB could also keep
  a read buffer of 128 KiB or more allocated, as could any frame at fc40054.
- **Fix.** The connections of one role share 1 GiB. A frame above that discards the largest buffer, whose call gets `busy`
  at its next read, so waiting streams do not lock out a small call. A frame below the maximum size is copied.
- **Tests.** `largest_unread_request_of_all_connections_gets_busy_above_the_limit_p5`,
  `unread_frame_does_not_retain_a_larger_read_buffer`. With 250 unread streams, a coordinator peaks at 1.2 GiB instead of 1.9:
  97 streams get `busy`, the others succeed, and `GetStatus` on their connection is answered.
- **Cost.** One copy of each frame below 128 KiB, and one lock for each role; neither was measured. More than 128 streams
  with a full window get `busy`.

| worst case of unread bytes, by the limits | fc40054 | d50d6f6 | now |
|---|---|---|---|
| one `admin` connection | 128 MiB | 2 GiB | 1 GiB |
| one `admin` client | 64 GiB | 64 GiB | 1 GiB |
| all `admin` clients | 64 GiB | 1 TiB | 1 GiB |
| all `query` clients | 512 MiB | 512 MiB | 512 MiB |
