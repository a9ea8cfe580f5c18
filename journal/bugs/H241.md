# H241: one node's bad certificate stopped every command

**Found by** a model that tested upgrades and had not written the commands. Another model found the Python client's twins by reading.

**How it showed.** While the first node's certificate had expired, `status`, `top` and `admin drain` failed, though two nodes were sound.

**Cause.** A failed verification was taken for a wrong `--ca`. The Python client did the same, and also took one node's 500 for a lasting refusal.

**Fix.** Both go on to the next node, and fail for good only if every node is untrusted. In Python a 500 is tried again elsewhere.

**Cost.** A Python read that every node answers with 500 takes its whole patience to fail.

**Tests.** `KnownNodesTest.aBadCertificateStopsACommandOnlyIfEveryNodeHasOne`, `test_a_bad_certificate_stops_it_only_if_every_node_has_one` and `test_a_node_that_fails_is_left_for_one_that_it_had_named`.
