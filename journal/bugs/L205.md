# L205: an upload across 23:00 could lose the edition that the next day is counted with

**Found by** a model that read the journal of 4.0.0.

**How it showed.** By reading. That day's names would no longer resolve, and scopes would hide its rows.

**Cause.** A file takes its history from the catalogue that was stored when it was written. A second upload could be stored and frozen before the first one landed. One upload was enough if no earlier day had used a catalogue, since it then keeps no history at all.

**Fix.** The controller refuses both. The first case has an outdated ticket, like [any stale order](S220.md). In the second, the order says that it expects no plan to name a catalogue. Always keeping the replaced edition would have made every user pay for a history.

**Cost.** Such an upload must be sent again. Neither check holds before an upgrade is finalized.

**Tests.** `OrderEnvelopeTest`. The race was not staged on running nodes.
