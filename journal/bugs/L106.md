# L106: a split's child went on without the events of two lost copies

**Found by** the model that tried to fix [H91](H91.md), in the unchanged product. Each takes the loss of both copies that acknowledged the events. The child should then stop, but goes on without them and says nothing.

| Faults | Cause | On real processes | Test |
|---|---|---|---|
| A is killed after it has seeded the child, and before it has logged anything. B and C acknowledge events, and the child's directory is deleted on both. | A seed beside two empty members looks like a child that has not begun (`FloorRule.assessBirth`). | 1,902 and 1,910 of 2,000 were published. The child stopped if A had logged. With both disks emptied whole, the parent stopped. | `aChildThatHasRunDoesNotBeginAgainFromItsSeed` |
| Between the order and the split, A's folder is put aside and A starts with a new one. A and B acknowledge events while C is down. A's original is put back, and B is emptied. | A mark that is written for an order retires no earlier files, so the original's still counts. | 1,902 and 1,909 of 2,000 were published. The child stopped if the original had no mark for it. | `norDoesItIfBothFoldersSawTheOrder` |

**Failed attempt.** A seeded group was allowed to begin only if its members with a mark meet every majority. That ended the first loss in `MissedSplitTest`, but stopped `ReplicationTest.oneSeededMemberStartsTheGroup`, whose members have no marks.
Nor have those of a child that 2.0.0 had listed and not yet begun, so an upgrade could stop a sound cluster. It was taken out again. The second loss needs the change of protocol that H91 describes.

**Fix.** That rule is back, now that [H91](H91.md)'s fix gives a mark to every member that has lost nothing. After `declare-moved` the operator's word stands in for the marks. A child that 2.0.0 listed and
had not begun when it was stopped, which takes a stop within a second of the split, waits for `declare-lost` and loses nothing by it.

No mark is written for an order any more. A node marks a child only once it is listed, and only with a copy of the parent that the other members have confirmed. So the new folder has retired the original before it takes part.
