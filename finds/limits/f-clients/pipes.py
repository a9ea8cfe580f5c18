"""Producers that read a pipe, for the scripts in this folder. Needs shared/bugs and shared/bugs/clients on PYTHONPATH."""
import contextlib

from cluster import *


class Pipe:
    """A running `send -`."""
    all = []

    def __init__(self, c, *options):
        self.path = c.root / f"pipe{len(Pipe.all)}.log"
        self.process = subprocess.Popen([str(c.home / "bin/hushcount"), "send", "-", "--dir", str(c.dir), *options], stdin=subprocess.PIPE,
                                        stdout=open(self.path, "ab"), stderr=subprocess.STDOUT, text=True,
                                        env=os.environ | {"HUSHCOUNT_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"})
        Pipe.all.append(self.process)

    def write(self, events):
        self.process.stdin.write("".join(json.dumps(e) + "\n" for e in events))
        self.process.stdin.flush()

    def end(self):
        self.process.stdin.close()
        return self.process.wait(90)

    def text(self):
        return self.path.read_text()


def plays(name, at, n=100):
    return [event(f"{name}{i}", f"{name}{i}", at) for i in range(n)]


def incidents(c):
    return c.call("/v1/incidents")["incidents"]


def known(c, n=1):
    until(lambda: sum(c.log(name).count("Expecting watermarks") for name in c.names) >= n, 60, "a producer's first watermark")


def leader(c):
    status = c.call("/v1/status", "operator")
    return status["controller"]["leader"]


def day(c, date="2026-03-06"):
    return c.call("/v1/counts", track="trk", region="US", minute=date)


import atexit
atexit.register(lambda: [p.kill() for p in Pipe.all])
