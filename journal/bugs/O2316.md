# O2316: a long claim shut out somebody who had another token

**Found by** a model tester of 6.0.0.

**How it showed.** A member of staff with 150 labels in a claim got 403 for everything.

**Cause.** The claim was refused before her tokens were compared.

**Fix.** A claim that cannot be read spoils only its own token. Its reason is given if no other is left, also for a claim that is no text or list.

**Cost.** None.

**Tests.** `SignOnTest.aClaimThatCannotBeReadIsRefusedWithTheReasonAndSpoilsNoOtherToken`, which failed before. The script and its control pass.
