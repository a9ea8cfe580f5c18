# H335: one paused node held a Python read for a minute

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** With a patience of 45 s, the read raised `Unavailable` after 60 s, and had asked no other node.

**Cause.** A paused node's system takes connections, and a read may rightly take a minute.

**Fix.** As the commands do, the client probes `/healthz` after 2 s. It hangs up if that node is silent for 3 s while another answers.

**Cost.** A thread for each request.

**Test.** `test_a_paused_node_is_left_before_the_patience_runs_out`.
