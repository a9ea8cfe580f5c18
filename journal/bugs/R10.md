# R10: uploads were given two minutes, whatever their size

**Found by** a model that held the code against its libraries' documentation.

**How it showed.** By reading: the request's time limit covers the upload, and was two minutes for a file of up to 64 GiB. It was not run with such a
file.

**Cause.** One limit served all requests. A disk error during an export fell to the router's answer for a broken request, 400.

**Fix.** An upload has two minutes, and 4 s for each MiB. An export that cannot be read gives 503.

**Cost.** A node that hangs in mid-upload is noticed later.

**Tests.** `UploadPatienceTest`, which checks the request's limit. The 503 has none.
