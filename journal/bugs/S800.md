# S800: a proof of `ca.key` that was seen once made an operator in every later halt

**Cause.** The proof signed a constant, and the commands sent it to whatever answered 401. A `claim` was the same signature.

**Fix.** The controller's leader offers a random nonce, only while the cluster is halted and may lack its tokens. The commands sign that with
the cluster's id and a purpose, and sign nothing without it. A proof that stands in for a token uses the nonce up, and then works for ten
minutes or until the halt ends. The nonce is only in memory, so a copy or a rehearsal has another.

| Option that lost | Why |
|---|---|
| Signing the time | A proof from a rehearsal would open the live cluster within the window. |
| A nonce on each node | Behind a balancer the answer reaches another node. |
| A nonce in the view | Copies of a halted cluster would share it. |
| Remembering used proofs in place of drawing a new nonce | An ECDSA signature has a second encoding. |

**Limits.** Whoever sees a proof in use has that token for the rest of its ten minutes, as with any token. If the controller's leader changes,
only nodes that have seen the proof still take it, and the command may have to be run again. `Hushcount-File-Key` is one backup file's key, and opens that file for good.

**Tests.** `OwnersDeskTest`, `RecoverIT`.

**In 7.0.0** a proof serves one request. The leader forgets its nonce at the first use, no node remembers a proof, and the commands sign a new challenge for each try. That costs one more request each, and the commands of 6.0.0 can no longer use the key in place of a token.
A proof whose request never arrived stays good for one request, until the next is used. `Hushcount-File-Key` is as it was. `OwnersDeskTest.aNonceServesOneRequest` and `RecoverIT` test it.
