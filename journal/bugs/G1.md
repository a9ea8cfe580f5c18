# G1: a backup to `s3://…` lay in a local folder

**Found by** a model that tested the release and had not written it.

**How it showed.** `admin backup s3://backups/counts` exited with 0, and left a folder named `s3:`.

**Cause.** Java reads such an address as a relative path. So did every other argument that names a file or folder.

**Fix.** One converter, `LocalPaths`, reads them all. It refuses URLs, `host:/folder`, `user@host:folder`, Windows drives and shares, and the empty path of an unset variable. It expands the `~/` that a shell leaves in `--dir=~/prod`.

**Not refused.** `remote:bucket`, as rclone writes it, since `top:US.csv` is a sound name of a file.

**Test.** `PathArgumentsTest` walks every command, so a new option is covered too.
