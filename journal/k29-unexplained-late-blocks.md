# K29: late blocks without a known cause

- **Found by** earlier measurements.

| observation | commit | result |
|---|---|---|
| one block in 400 reached the coordinator 50 to 130 ms late | 0.1.0 | not reproduced; see below |
| one `skewed` block took 4 s, while the virtual CPUs waited 134 s for their host | `adf248b` | not measured again |
| 17 s of blocks of up to 359 ms under 1% packet loss, in two layouts at the same time | `89d0e42` | did not recur; separate machines |
| two elections in the first second of one of five runs with 10 feeders | [the first uploads](run-uploads.md) | a late poll has been repeated on a second connection since; separate machines |

At `37e8d8c`, on an idle machine with 32 EPYC cores and BBR, three runs of
`kiroa bench --accounts 1000000 --transactions 5000 --blocks 1200 --interval 40ms` had no late arrival. The latest of 3,591
blocks reached the coordinator after 5.3 ms, and the slowest took 59 ms, without a suspicion or an election. The report of
`adf248b` has no stages for each block, so the same runs of that build gave no comparison, and the cause remains unknown.

- **Test.** None shows the observations on separate machines; the README lists them with [K18](k18-two-billion-keys.md).
