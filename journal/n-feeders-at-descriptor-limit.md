# Many feeders were slow at a low descriptor limit

**Found by** a model-run test of the API limits.

**How it showed.** With a hard limit of 1,024, 40 feeders needed over 70 s instead of 2 s. The fix of F42 introduced this.

**Cause.** All budgets shrank to an eighth, which left the admin 64 connections. A feeder has up to five, so they kept evicting each other, while over half of the descriptors were unused.

**Fix.** The admin's connections with calls may take a third of the descriptors, up to the usual 512. All other budgets together take another third.

**Test.** `connections_of_60_feeders_stay_open_with_1024_descriptors`.

**Cost.** With every budget exhausted, peers and files have a third of the descriptors instead of three fifths. Feeders beyond the budget still evict each other.
