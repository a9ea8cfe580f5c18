# H110: `abandon-day` blamed the disks

Just after all nodes had restarted on a busy machine, the order failed with "No node is up with room on its disk", although the disks had room. That refusal also covered a controller's leader which had no recent report from any node. The logs of that run were not read, so this cause is inferred.

Such a leader now answers 503, which the command waits out. `CalendarTest.aLeaderThatHasNoReportsAsksForTheOrderAgain` covers it.
