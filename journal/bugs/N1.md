# N1: a witness that had never seen a release vouched for old data

**Found by** a model that tested the privacy promises and had not written the code.

**How it showed.** With one node down, a second was put back from a file backup and the third from its unused folder. Or all machines were installed anew, ran once,
and were given their old `data/`. A minute was published again under the same noise, and one listener's play showed exactly.

**Cause.** Any first start wrote a witness of minute 0 that vouched. A majority of such witnesses need not meet the majority that recorded the last release.

**Fix.** A new witness records, and vouches only once it is adopted: by the leader of an empty log, by a majority that vouches, or by the operator.
Each adoption is also named in `data/witnessed`. That closes a twin: machines that were installed anew and ran *together* have a witness that was adopted at the new
cluster's birth, and it does not vouch for the old data either. A controller's move ends only once its new members can vouch.

**A mistake on the way.** At birth two nodes could ask for adoption while the leader adopted them, and each then retired itself. Seven of the simulation's 200 seeds halted so.

**Cost.** The witness file has format 3. One of an earlier format and minute 0 does not vouch, so a cluster that is upgraded before its first release needs `declare-moved`.

**Tests.** `WitnessTest`: `anUnusedFolderDoesNotVouchAndIsUnusedOnlyUntilItSeesARelease`, `itDoesNotVouchForDataThatRanWithAnotherWitness`.
`ControllerLeaderTest.anUnusedFolderDoesNotMakeAMajorityWithOneThatMissedARelease`.
