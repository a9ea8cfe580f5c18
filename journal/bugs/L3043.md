# L3043: an update of the catalogue whose answer is lost acts twice, and undoes a later one

**Found by** a model that tested the operator's tools and had not written them.

**Promise.** With a ticket an order acts "at most once", and "a repeat then gets the first answer" (reference/http-api.md). "A repeated or delayed order changes nothing" (CHANGELOG.md).

**Steps.** Store a catalogue. Through a proxy, run an `admin catalogue update` that dates the track `new` 7 March. The proxy passes it on, and holds the node's 200. Once 7 March can be read,
run a second update directly, which puts `new` off to April and adds one other track. Then let the proxy answer the first with 504. Move the clock into 7 March, and look the track up as an analyst.

**Expected.** The repeat gets the first answer, and April holds.

**Got.** The date read March, April, and March again. The node answered 200, then 412 to the same ticket, then 200 to a new one. Both commands exit with 0, and the analyst reads the title a month early. It showed 2 of 2 times.
By reading, a node that dies or pauses before it answers does the same as the proxy.

**Control.** If the proxy passes the held answer on, April holds. It also holds if the second update changes only that one track, since the repeat then makes the very same file.

**Cause.** `OrderEnvelope.open` finds a receipt by a hash of the whole `Protocol.NewCatalogue`, which has the id of the resulting file. A repeat is worked out anew from the present catalogue (`CatalogueEndpoints.upload`), so it has another id and finds no receipt.
It counts as overtaken, and `Api.withTicket` sends it again under a new ticket ([L3042](L3042.md)). By reading, `store` and `remove` are affected once a day has frozen a catalogue, since their files then carry its history.
A fix of L3042 alone would report a failure for a change that took effect.

**Idea for the fix.** Key a catalogue's receipt by its ticket and sender, and not by the file that it led to.

**Fix.** A catalogue's receipt is found by the sender and the ticket. The node mixes a checksum of the request into the ticket's nonce, so that another file under the same ticket is refused, and does not get the first one's answer. No message changes.

**Test.** `OrderEnvelopeTest.aRepeatedUpdateIsKnownByItsTicketAlthoughItLeadsToAnotherFile` failed before.
