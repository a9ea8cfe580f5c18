"""What these scripts share. Run them from the project's root. BUGS names the folder that has cluster.py."""
import os
import pathlib
import sys

BUGS = pathlib.Path(os.environ.get("BUGS", "bugs"))
sys.dont_write_bytecode = True
sys.path[:0] = [str(BUGS / folder) for folder in ("", "backup", "4.0.0-store", "6.0.0-limits")]
from stores import *  # noqa: E402,F403
from floods import Flood, Small, say  # noqa: E402,F401

OLD = pathlib.Path(os.environ.get("OLD", "release-6"))


def status(c, node=None):
    return c.call("/v1/status", "operator", node=node)


def try_settings(c, settings):
    (c.root / "changed.toml").write_text(settings)
    return c.run("admin", "config", "apply", c.root / "changed.toml")
