# O5: a renewed certificate was never used

**Found by** a model that followed the runbook and had not written it.

**How it showed.** After `cp -a`, one connection and `chown`, the node presented the old certificate, while its metric gave the new one's date.

**Cause.** The files' times were noted before the read succeeded, and the metric read the file.

**Fix.** Unusable files are tried at each handshake and scrape. The metric is of the certificates in use. Keys in OpenSSL's older forms are read too.

**Cost.** While the files are unusable, each handshake reads them.

**Tests.** `TlsTest`.
