"""3093: after a restart during an outage of the store, `token create` says that only admin/ca.key can create a token, and the key cannot.

Promise (reference/backups.md, recovery.md): until the store has answered, a leader takes a recovery's orders, and "creating a token takes `admin/ca.key`".
Expected: a token, or a refusal that does not ask for the key that was given. Control: no restart.
"""
from storing import *

with Store() as s, Cluster(nodes=1, config=EXACT + s.settings()) as c:
    c.clock(c.now + 60)
    s.down = True
    if not CONTROL:
        c.kill("n1")
        c.start("n1")
        c.all_up()
    done = c.run("admin", "token", "create", "new", "--role", "analyst", "--key", c.dir / "admin/ca.key")
    verdict(done.returncode and "ca.key" in done.stderr, said(done) if done.returncode else "the token was created")
