# F60: names were not resolved again, or not in time

**Found by.** A model-run test of libraries and the operating system.

**Symptom.** A changed name was never used while its old address accepted TCP. A name with only an IPv6 address was
unreachable. With one name server down, the Rust client never connected.

**Cause.** A successful connect cancelled the lookup. A name bound only IPv4. The client's connect timeout included
the lookup, and discarded its result.

**Fix.** A lookup runs in a task of its own, and an address that fails moves to the end of the list. A name binds both
families. The client uses the same dialer, and its short calls wait for the first lookup before their timeout starts.

**Tests.** `changed_name_is_resolved_while_its_old_address_accepts_connections`,
`demoted_address_is_tried_last_even_after_another_lookup`,
`lookup_slower_than_the_connect_timeout_connects_and_is_not_needed_again`,
`every_spelling_of_a_loopback_host_listens_on_it_and_a_name_on_both_families`.

**Cost.** `kiroa-client` depends on `kiroa-transport`.
