# A3403: an artist's share of a label was 200%

**Found by** a model that tested 7.0.0's ratios.

**How it showed.** `artist=Ada --over label=Harbour` divided all her plays by the label's, though most were on another label.

**Cause.** The wider subject replaced hers in the denominator, and the numerator stayed as it was.

**Fix.** `Denominator.partWithin` keeps an album's or an artist's tracks that lie within the wider subject. Two artists are still compared whole.

**Test.** `SharesIT.anArtistsShareOfALabelLeavesOutHerOtherLabels`.
