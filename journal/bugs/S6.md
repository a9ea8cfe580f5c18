# S6: a refused or replaced catalogue kept its disk space

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** A catalogue was refused for lack of room. Its files were deleted, the space stayed in use, and every event got `retry`.

**Cause.** The files were mapped until a full collection, which an idle node never has.

**Fix.** Every mapping has an arena that is closed with its file. The reserve is checked for each MiB that is written, and not only at the end.

**Cost.** A read that outlasts its catalogue's deletion, ten minutes after it was replaced, fails.

**Test.** `SharedFilesTest.atTheReserveAReplacedFileIsDeletedAndUnmappedButNotOneThatIsOnItsWay`.
