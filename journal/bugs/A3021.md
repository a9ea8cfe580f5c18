# A3021: two exports in containers share a draft, and a torn file appears

**Found by** a model that tested the clients and connectors, and had not written them.

**Promise.** "A file appears only once it is complete" (`export --help`), and "the files appear whole and in order" (`reference/commands.md`).

**Steps.**

1. In a test cluster with epsilon 1e7, list 10,000 keys with 100 plays each.
2. Run `export --follow --out releases` twice into one folder, each in a process namespace of its own (`unshare --pid --fork --mount-proc`), and start each again when it ends. That is a spare container on a shared volume, or the overlap of a rolling update. The launcher uses `exec`, so both are process 1.
3. Read each file once, as soon as its name appears. Publish 40 minutes, one a second.

**Expected and got.** Every file has 10,000 rows. Some appeared empty, or with up to 2 MiB of zero bytes in place of rows. One export had reported such a file as written. The other fills it a moment later, and then exits with "`.2026-03-06T0502Z.ndjson.1.part` does not exist". By the code, the hole stays if that one is stopped first, as in a rolling update. Longer downloads overlap more often.

**How often.** 2 of 2 runs, with 3 and 1 of 41 files. **Control.** Without the namespaces, none of 41, and no export ended.

**Cause.** `WholeFile.write` makes the draft's name unique only by the process id, and opens it with truncation. The second export cuts the first one's draft, which the first then renames.

**Idea for the fix.** Give the draft a random name, and create it with `CREATE_NEW`.

**Fix.** The draft's name is random.

**Test.** `WholeFileTest` failed before.
