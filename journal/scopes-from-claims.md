# One sign-on rule for every label

**The problem.** A cluster holds 1,000 tokens, since each node follows them all in its view, and a service has 20,000 labels.

**The design.** The claim's name is kept in the token's sign-on, and `Person` alone turns it into a scope. Keeping `@labels` among the scope's values was rejected: a label may have such a name, and a token of 5.0.0 would change its meaning.
A claim that is missing, empty or not text gives no token at all, because a scope without that name would show everything.

Limits go by the token and the scope together. With one account for all, a single label's report would use up the look-ups of the rest. Somebody whose claim changes gets new allowances, as with a second token.

It was tested with a staged provider that signs real ID tokens, and not with Keycloak or Dex.
