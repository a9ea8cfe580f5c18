# L12: `declare-controller-lost` took an empty node, and the intact one deleted its copy

**Found by** a model that tested the runbooks and had not written them.

**How it showed.** Two disks of three were lost, and the order was given on one of the emptied nodes. It founded an empty controller, and the third node deleted its own, with every day's secret.

**Cause.** The command looked only at the roster, and a node deleted its replica as soon as a roster left it out.

**Fix.** The command refuses a folder without a sound snapshot or the log's beginning. A survivor that is merely days behind passes that, so a node that leaves the controller also moves its copy to
`data/former-controller`. It deletes that once the new controller is not halted and has no retained day unrecorded. After an ordinary move that is at once.

**Cost.** Until those days are restored or past the retention, the copy keeps the secrets of older days too.

**Tests.** `ControllerCopiesTest`. `WithholdingIT`: `withTwoDisksOfThreeEmptiedTheThirdNodeRefillsThem`, `aSurvivorThatLacksADayCostsNothingWhileAnotherNodeHasIt`.

`WithholdingIT`'s case of two emptied disks now compares the published minutes after the order, and no longer while the controller is down.
