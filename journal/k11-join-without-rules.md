# A join assumed rules 1

- **Found by** a review of the manual. A join below a scheduled change acknowledged other roots from that change on.
- **Cause.** It read no settings from its untrusted sources, and took that as "no change".
- **Fix.** It asks every source for its schedule, and refuses if one has a change that the trusted header hash does not cover; see
  `f111-untrusted-rules-schedule.md`. A validator's is that of its running nodes, or of its bundle if it is silent for 5 s.
- **Rejected.** Adopting a source's schedule would let that source choose the roots. Always requiring `--rules` breaks the documented command for every chain.
- **Test.** `trusted_header_hash_does_not_confirm_a_scheduled_change`.
- **Cost.** A lying source can make the join ask for `--rules`. If every source hides the change or is older than it, the join cannot know.
