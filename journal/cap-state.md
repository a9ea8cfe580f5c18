# What a ledger keeps of a listener's caps

## The problem

The ledger of 3.0.0 keeps, for each listener and key, a count and the latest minute. That is enough for the n² and spaced rules, and
for nothing that accuracy needs next: exact charges for repeats, a price for each key, `per_key` up to 100, caps that change within a
day, a watch list, and rollups from the catalogue. A new ledger's stored format should not have to change for each of them. So this
entry fixes the state once, and says how each mechanism fits into it. [slots.md](slots.md) has the layout and its costs.

## The state

A listener has one *account* for the main key and one for each rollup.

| Part | Holds |
|---|---|
| Cap state, 64 bits | As before (`CapRule`): thousandths of points spent, the hours or the pacing, and the tallies' tier |
| The latest minute of any counted play | |
| Every counted play | A fingerprint of its key, and its minute |

The rules read the plays of one key as a `PlayHistory`. An effect in the log also carries the key's price, as one of 64 steps, so
that other copies can check the charge. Prices are not kept after that, since a charge needs only the price of its own key.

A listener is *light* until more than 256 of its plays have counted, and all day if the caps have at most 1,000. It is then judged by 43-bit
fingerprints and exact minutes. A *heavy* listener is judged by 20-bit fingerprints and coarse minutes. The fingerprints grow by a bit
each time the points double past 16,384, and by three if `per_key` is 1 or 2. The 256 plays grow in step with them (`Precision`).

### Coarse minutes lose nothing

Let r be the account's latest minute. A play's minute is replaced by the last minute of the largest node of the tree that holds it and not r.
Two minutes' inner product depends only on the level at which they part, and all minutes of that node part from any t ≥ r on the
same level. So the charge for an event at or after r is **exactly** what the true minutes give. The minutes up to r fall into at most 11
such nodes, so a play's time takes 4 bits and not 11. As r moves on, nodes only join.

For an event before r, which follows an early event, a coarse minute may be later than the event. It is then charged as a play in the same
minute, which is the most that any play costs. The same holds when self-set caps test a late event at its own minute.

## Why no listener passes the norm

The claim is Σₖ pₖ‖Cxₖ‖² ≤ points for each account, where pₖ ≥ 1 is the key's price and stays the same all day.

1. C's columns have norm 1. So an event at t, on a key with events at t₁ … tₙ, adds pₖ(1 + 2 Σᵢ ⟨cₜ, cₜᵢ⟩).
2. Let b(u, t) be 1 for u ≥ t. For u < t, let it be the largest inner product on the level where u and t part or any above it, **and at least 0**.
   Then b(u, t) ≥ ⟨cₜ, cᵤ⟩, b ≥ 0, and b never falls as u rises.
3. The ledger charges pₖ(1 + 2 Σ b(u, t)), rounded up, over all plays u that have the key's fingerprint. Those include t₁ … tₙ, each at its own minute or a
   later one. The others belong to colliding keys, and add terms that are not negative. So the charge is at least what step 1 says.
4. An event counts only if the charges' sum stays within the points, and so the norm does.

The spaced rule puts the latest u in place of each, and the n² rule puts t. By step 2 both only charge more. The clamp at zero changes nothing
with today's shares, whose least inner product is 0.03. With other shares a colliding key's play in the other half of the day would have *lowered* a charge.

**What is refused stays refused** under self-set caps, as resends need. Plays are only added, their minutes only rise, and fingerprints only get
shorter. An exact charge depends on the minute that the event would count in, which a resend changes. So an event that comes after its own minute must
fit at the n² charge, and then pays the exact one. That matters only within 2n points of the end of the budget.

**No listener changes another's verdict.** Whether a listener is heavy, and its r, follow from its own effects. The judge shortens and coarsens *all* of a heavy
listener's plays when it reads them, also those that are still stored in full. So it does not matter when a slot was repacked, which depends on everyone.
The prototype merged each listener's plays at a fixed count for the same reason, which tied the layout to the verdicts.

Code: `Charges`, `PlayHistory`, `CapRule`. Tests: `ChargesTest` and `SlotModelTest`, which both compute the norm from the tree's definition.

## The audit

Only the leader judges, so each copy charges every counted play again when it repacks a slot (`CapAudit`, `Repacker`). It keeps an account of its own at the start of each
list, and takes the plays in the log's order. It fails if a play breaks `points`, `per_key` or `per_hour` by that account, or if the leader's cap state shows fewer points.
It sees fingerprints as long and minutes as early as the judge did, or more so. It therefore never charges more than a correct leader, and by the proof above never less than the norm.

It does not check pacing or the points kept for preferred keys, which only refuse more. The tallies and the logged prices are [checked with the rows](ledger-audit.md).

## How each mechanism fits

| Mechanism | State | Built | Left to build |
|---|---|---|---|
| Exact charges, `per_key` to 100 | The plays | `Repeats.EXACT`, judged and audited | Callers that keep only a count charge n² under it. |
| Prices by key | None | A ladder of 2^(step/4), up to 55,000; `SlotJudge.setPriceStep` | Each key's step in the plan; noise by step |
| A rollup with its own matrix | Its plays, with hours or 0 in place of minutes | `Charges` for a tree of any height. One level gives n². | Nothing; see [catalogue-rollups.md](catalogue-rollups.md) |
| Caps that change at a logged minute | None | `Rise`, judged and audited | Nothing |
| A watch list | An account with `per_key` 1 and 16 points | An effect says for each key by itself whether it counted | Nothing |
| Several keys of one rollup for an event | None | A play names its key index | Nothing: each further key is an effect of its own |

- **Prices start at 1.** The tallies' tier 0 and the bound on keys touched need every event to cost a point. To make a key cheaper, raise the points and the others' prices.
  Steps of 19% in price are 9% in noise.
- **A rise of the caps** needs no state. The account stays in the day's first points, and later charges are divided ([rising-caps.md](rising-caps.md)).
- **The watch list's points are reserved** by being another account. An event that counts only there has an effect, and its id is remembered as a sampled refusal's is. A resend is then not offered to it again.
- **Two keys of one event** may collide. The judge must then add the first to the second's history, or the audit would charge more than it did.

## Options

| Option | Why not |
|---|---|
| A count and the latest minute | Cannot give exact charges. A sample of 4,000 `tidewell` listeners at 16,000 points had 923 keys each, and 987 pairs of key and node. So keeping every node costs 7% more entries. |
| Every play with its exact minute | 1,756 plays in that sample, at 7 more bits each: about twice the memory |
| A running sum of overlaps for each key | The sum changes whenever the minute crosses a node's end, by an amount that needs the plays |
| The price in the state | Nothing reads it again |
| 20-bit fingerprints for everyone | Light listeners are exact today, and their lists are small anyway. Long ones cost 4 bytes in each effect. |
