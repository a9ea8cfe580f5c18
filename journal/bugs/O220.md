# O220: a second group narrowed a sign-on, and some providers could not be used

**Found by** a model that tested privacy, and another that read the providers' documents. Neither had written the code.

**How it showed.** A member of `label=Harbour region=DE` and of the same with France too got 404 for France. By reading, Dex would send no groups, Dex and Entra ID no refresh token, and `login` ignored `slow_down`.

**Cause.** Only scopes of one name were joined. The OpenID scopes were fixed.

**Fix.** Scopes are joined if one contains the other, or if they differ under one name only. `--oidc-scope` adds OpenID scopes. It is an option because `offline_access` asks for a token that outlasts the session, and a provider may refuse a scope that it does not know. A refusal names a claim that the provider left out, and `login` adds five seconds for each `slow_down`.

**Cost.** None. Two scopes that no single scope can express still give only the first.

**Tests.** `SignOnTest`, with a staged provider. Keycloak 26.5.6 was run once, with a client as the guide describes, over HTTP on loopback and with Chromium. The dashboard signed in and renewed three times, and `login` worked. A scope held, and both somebody in no group and a revoked token were refused. Dex and Entra ID were not run.
