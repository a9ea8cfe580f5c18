"""O3074: the install step of guides/tidewell.md is refused, since its settings have `kept` tables and its line has a daily ceiling.

Trigger: the guide's own `hushcount init` line, with a host on loopback. The control leaves the ceiling out. 6.0.0 takes both.
"""
import re
from common import *

line = re.search(r"hushcount init --dir prod (.*?)\s*\\?\s*--hosts", (HOME / "docs/guides/tidewell.md").read_text(), re.S)[1]
if CONTROL:
    line = re.sub(r"--max-\w+ \S+", "", line)
with tempfile.TemporaryDirectory(prefix="hushcount-bug-") as root:
    done = subprocess.run([HOME / "bin/hushcount", "init", "--dir", f"{root}/prod", *line.replace("\\", "").split(), "--hosts", f"127.0.0.1:{PORT}"],
                          cwd=HOME, capture_output=True, text=True)
verdict(done.returncode != 0, f"init {line}: {said(done)[:160]}")
