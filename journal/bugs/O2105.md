# O2105: a catalogue that was stored after 23:00 decided what the next day counted

**Found by** a model tester of 6.0.0.

**How it showed.** With 300,000 tracks the plan took a minute. A catalogue that lacked a track was stored at 23:02 and mended before midnight, and that track's artist had no count all day.

**Cause.** The plan takes whichever catalogue is stored when it is finished.

**Fix.** From 23:00 until the plan is made, the controller takes no other catalogue. A node holds such a request for up to 20 s, and then it gets 503. The commands wait and send it again. A first catalogue, a restored one, and one in place of a copy that no planner has are still taken, and so is any from 23:50 on, since the plan may be failing for the old one.
To keep the catalogue of 23:00 beside a newer one would spare the wait. But the planners, the editions and the keeping of files would all have to know two catalogues.

**Cost.** A change waits for some minutes once a day, and so does a new embargo in it.

**Test.** `CataloguePlanningTest`.
