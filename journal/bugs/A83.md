# A83: `plan --ask` took a bot's loop for what the caps take from every artist

**Found by** comparing two of the product's own figures. For `--ask artist:21k:7d:10%` under Tidewell's example, `plan` said that the caps keep 37.7%, with an error of ±72%. `bench/run questions` measured 86% and ±22%.

**Cause.** `plan` added up the raw and the counted events of all sampled artists of about that size. A bot plays one artist thousands of times, of which 64 counted, so a few bots outweighed all other listeners of those artists.
The quotient was right for the sum, and wrong for 39 of 40 artists. The benchmark was right.

**Fix.** `KeptShares` leaves out listeners who have over 30 times the median listener's events on each key. Their losses lower the share only of keys so large that most have a bot. The same question now gives 88.9%.
The sample's chance goes into the forecast's spread, and is no longer taken off the share.

**Test.** `AskTest.aBotThatLoopsOneArtistDoesNotPassForWhatTheCapsTakeFromAll`, and `KeyPoolTest`.
