# BK4: three faults of single sign-on

**What happened.** An ID token that was issued to another client was accepted if it named this one as a further audience. One label's provider hung, and every other's people got 429. Somebody in two labels' groups and one artist's saw only the artist.

**Cause.** The library does not check `azp`. All providers shared 32 permits. Scopes with equally many names were ordered by their tokens' names.

**Fix.** `azp` must be this client if it is given. A provider gets at most half of the permits. A label's scope comes first.

**Test.** `SignOnTest`.
