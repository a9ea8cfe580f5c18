# G17: proxies and query engines did not get their answers

**Found by** a model that tested the release and had not written it.

| How it showed | Cause | Fix |
|---|---|---|
| The stream gave no byte behind nginx with TLS. | nginx buffers an answer unless it is told not to. | Every answer in chunks has `X-Accel-Buffering: no`. |
| With `--url PROXY/counts/`, the token went to the proxy's root. | `URI.resolve` drops the base's path. | The commands and the Java client make addresses with `NodeUrls`. |
| DuckDB could not read an answer by its URL. | It asks with `HEAD` first, which gave 405. | `HEAD` is answered like `GET`, and a long answer ends at its headers. DuckDB itself was not tried again. |

**Tests.** `ProxiesTest` and `NodeUrlsTest`.
