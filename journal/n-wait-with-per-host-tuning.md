# `kiroa cluster wait` failed for tuning that differs between hosts

**Found by.** A model-run test of the fix for [the removed halt height](n-publication-removes-tuning.md), which caused it.

**Symptom.** `wait` timed out after every change if one host had its own thread counts, or had not restarted since a
change of tuning. At `d1c0908` it succeeded.

**Cause.** It required equal tuning, although only `coordinator.halt_height` decides which blocks commit.

**Fix.** Another halt height still fails. Any other difference is printed, and `wait` succeeds.

**Test.** `wait_names_other_tuning_of_a_host_and_succeeds`.

**Cost.** None.
