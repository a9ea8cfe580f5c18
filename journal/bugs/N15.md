# N15: a hard-linked copy of init's folders founds a second cluster

Found by a model that tried to break the fix of L28 / N6, and had not written it.

- **How it showed.** The folders were saved with `cp -al`, and the originals moved to another file system. After their loss the saved copy counted the same day at once, under a revoked token.
- **Cause.** `FoundingPermit` compared the file's inode and birth, which a hard link shares, and nothing empties a permit that was moved away.
- **Fix.** The permit names its folder's identity too, since a folder cannot be hard-linked.
- **Cost.** Files that are moved one by one into another folder count as a copy, and wait for `admin begin --first-start`.
- **Test.** `FoundingTest.aHardLinkedCopyWaitsAlthoughTheOriginalWasMovedAway`.
