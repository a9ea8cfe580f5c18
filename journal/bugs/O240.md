# O240: a topic that was made again between runs went unmentioned

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The connector read the new topic from its start, but did not say that the old one, with whatever was unread in it, was gone.

**Cause.** Only a running member compared the topic's ids. A bookmark with another id was dropped in silence.

**Fix.** `GroupOffsets` gives the note in both cases, once for each topic.

**Cost.** None.

**Test.** `ConnectorIT.soIsWhatIsDeletedFromOneThatWasMadeAgainWhileNoMemberRan`.
