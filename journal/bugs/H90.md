# H90: a controller's leader that could not begin spun, and flooded its log

**Found by** a model that tested the fix of [H85](H85.md), and had not written it. That fix brought it to light.

**How it showed.** While most witnesses could not be read, a lone node logged "starts over" at 343 KB a second, and used half a core. Nothing was lost.

**Cause.** An unreadable witness fails at once, and the rest between two tries ends whenever the thread is woken. Who woke it so often was not traced.

**Fix.** After any failed try the leader sleeps 0.1 s, whoever calls. The finder's script now shows 1.4 KB a second, with one node or three, and the rollback behind the unreadable file is still noticed.

**Cost.** A leader that loses its majority turns its waiting callers away 0.1 s later.

**Left.** For those five minutes at most, only the log names the file. `status` says that there is no controller.

**Test.** `ControllerServiceTest.aLeaderThatCannotBeginRestsBetweenTriesHoweverOftenItIsWoken`, which fails without the fix.
