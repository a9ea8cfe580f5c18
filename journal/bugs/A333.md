# A333: a filter that no key had was ignored

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** `get artist=Ada country=DE` gave all her events, in a row that said `country=DE`.

**Cause.** The filters of a sum went into `group_by`, where an unknown name is the analyst's own label.

**Fix.** A query's parameters are never labels, nor is a name that is a key field on any retained day. `export --per` checks its filters itself.

**Cost.** A file's own label needs another name if a retained day has a key field of that name.

**Test.** `SlowRollupsIT.aFilterThatNoKeyHasIsRefused`.
