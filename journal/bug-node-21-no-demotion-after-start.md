# NODE-21: a paused member was not demoted

Class 2, open. `test_status_names_the_demoted_node_that_stalls_a_rebuild[0-extra_codes0]` failed once, at 5781a4d.

Three nodes had just joined within 8 ms, with timing settings that prevent eviction. The oldest was paused, and no demotion followed in 60 s.
No node logged anything meanwhile. The cause is unknown, and there is no reproduction.
