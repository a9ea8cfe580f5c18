# L27: in a group of five, a rolled-back voter could vote twice

Found by reasoning, by the model that wrote the gate. It is reproduced against the gate alone, with staged answers, and not with real nodes.

**How it showed.** a votes for e in term 4 and restarts with an old disk. It hears b, c and d, who are still in term 3 under a leader, so its floor is term 3 and it may vote in term 4 again. e's request then reaches d,
and e wins with a's first vote, while another can win with its second.

**Cause.** A vote that only a silent candidate knows of is in no answer.

**Fix.** A candidate counts no vote that arrives over 1.9 s after its first request of that term, by its monotonic clock. A replica that cannot hear every voter takes its floor only from questions that it asked that long after its start.
By then the candidate has lost, or has a majority, of which the gate hears one.

**Cost.** In a group of four or five with a silent voter, a restart takes up to 1.9 s longer. The rule assumes that monotonic clocks run at about the same rate.

**Test.** `ForgottenVoteTest`, for the gate's half. No test stages the candidate's pause.
