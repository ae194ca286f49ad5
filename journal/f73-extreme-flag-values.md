# F73: extreme flag values made commands panic

- **Found by** a model-run test of the tools.
- **Symptom.** 2^64 - 1 for `--timeout`, `--wait`, `--interval` or `--max-pending` aborted the command.
- **Cause.** The values overflowed a deadline or a channel's capacity.
- **Fix.** Such a value means no limit, and some commands already took it so. Every duration flag and
  `ClientOptions::timeout` saturate at 30 years, and the window at the largest capacity.
- **Tests.** `largest_flag_values_mean_no_limit`.
- **Cost.** None.
