"""What these scripts share. Run them from the project's root. BUGS names the folder that has cluster.py."""
import os
import pathlib
import sys

BUGS = pathlib.Path(os.environ.get("BUGS", "bugs"))
sys.dont_write_bytecode = True
sys.path[:0] = [str(BUGS), str(BUGS / "backup"), str(BUGS / "4.0.0-store")]
from stores import *  # noqa: E402,F403


def counted(verdicts):
    """A first send can be a duplicate, if a node had to retry it."""
    return sum(result["status"] in ("counted", "duplicate") for result in verdicts)


def try_settings(c, settings):
    (c.root / "changed.toml").write_text(settings)
    return c.run("admin", "config", "apply", c.root / "changed.toml")


def catalogue(c, text, *options, verb="store", check=True):
    (c.root / "catalogue.csv").write_text(text)
    return c.run("admin", "catalogue", verb, c.root / "catalogue.csv", *options, check=check)


def ask(c, path, role="analyst", body=None, patience=20, **query):
    """(status, JSON or text), asked again for a while if the cluster says to."""
    until(lambda: c.http(path, role, body, **query)[0] not in (0, 429, 503), patience)
    code, text = c.http(path, role, body, **query)
    try:
        return code, json.loads(text)
    except ValueError:
        return code, text.decode(errors="replace")
