# O40: a second authority in `admin/ca.pem` could reach the nodes

**Found by** a model that tested the operator's tools and had not written them. It found this by reading.

**How it showed.** With `--dir`, `HUSHCOUNT_CA` is not read, which tempts an operator with `tls/http.pem` to add its authority to `admin/ca.pem`. If that one came first, renewed and added nodes got unusable certificates, and the other authority as their `tls/ca.pem`.

**Cause.** `Certificates.load` took the file's first certificate without comparing it with `ca.key`.

**Fix.** It takes the one that belongs to the key, and fails if there is none. `--dir` still goes before the variable, which may be another cluster's; `--ca` goes before both.

**Cost.** None.

**Test.** `TlsTest.anotherAuthorityInTheOperatorsFileReachesNoNode`.
