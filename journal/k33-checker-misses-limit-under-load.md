# K33: the checker's timed schedules failed on a busy machine

- **Found by** [the independent check](independent-check.md).
- **Symptom.** At a load average of 250, `single` missed its 1 s limit in 8 of 12 episodes.
- **Cause.** The nodes shared the scheduling group of the shell's other programs, so their niced threads yielded to those.
- **Fix.** Each node gets its own session, which Linux schedules as a group, as it does each systemd unit.
- **Check.** `kiroa-checker run single --episodes 4` on 3 cores, with 6 busy loops in its session and a load average of 190 to 270,
  alternately: the limit was missed in 11 of 12 episodes before, by up to 5 s, and in none of 12 after. Of two earlier runs with
  the fix, at 200 to 440, one ended with an error that was not recorded. On an idle machine, 12 of 12 passed.
- **Test.** `node_has_its_own_session`.
- **Limit.** Sessions form groups only with `kernel.sched_autogroup_enabled`, outside a CPU control group. A limit on real time
  still needs enough cores, so `.ci/run` omits these schedules.
