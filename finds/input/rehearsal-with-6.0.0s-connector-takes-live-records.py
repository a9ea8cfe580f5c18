"""L3064: L3020 is still there if the rehearsal's connector is of 6.0.0, which the guide allows.

Promise: "no record is skipped", and after "a rehearsal has read in the same group" `send` "goes on from the cluster's own bookmark"
(kafka.md). guides/backups.md lets a rehearsal have events from "clients of 6.0.0 or later".
Trigger: as L3020, but the trial's `send --kafka` is 6.0.0's. The nodes and the live connector are of this release.
Expected: the live cluster counts all 300 plays. Got: 200, and no command says anything.
Control: the trial's connector is of this release too.
Needs root, unshare, nsenter, ip and socat. RELEASE_6 names a built 6.0.0. Run it from the project's root.
"""
import os
import pathlib
import shutil
import subprocess
import sys
import time

sys.path.insert(0, os.environ.get("BUGS", "bugs") + "/clients")
from broker import Broker, stop
from cluster import CONTROL, HOME, Cluster, event, until, verdict

RELEASE_6 = pathlib.Path(os.environ.get("RELEASE_6", "release-6"))
live = Cluster(nodes=1, clock="2026-03-05T23:57:00Z")
trial = live.root / "trial"
shutil.copytree(live.dir, trial)  # "your copy of the folders that init wrote"
own = []


def spawn(*command, log="trial.log"):
    own.append(subprocess.Popen(list(map(str, command)), stdout=open(live.root / log, "ab"), stderr=subprocess.STDOUT,
                                env=os.environ | {"HUSHCOUNT_JAVA_OPTS": "-Xmx768m -XX:ActiveProcessorCount=2"}))
    return own[-1]


def plays(name, count, at):
    for partition in (0, 1):
        k.produce("plays", [event(f"{name}{partition}-{i}", f"{name}{partition}-{i}", at) for i in range(count // 2)], partition)


with live as c, Broker(c) as k:
    try:
        c.begin()
        k.create("plays", 2)
        c.clock("2026-03-05T23:58:00Z")
        c.run("admin", "backup", c.root / "backups", check=True)
        connector = k.command("send", "--topic", "plays")
        plays("a", 100, c.now)
        group = until(lambda: connector.text().partition("consumer group ")[2].partition(".")[0], 60, "the live connector")
        until(lambda: k.committed(group) == 100, 90, "the first plays")

        # The trial's network has its own loopback, and one way out: to the broker.
        network = spawn("unshare", "-n", "sh", "-c", "ip link set lo up; exec sleep 900")
        time.sleep(1)
        inside = ["nsenter", "-n", "-t", str(network.pid)]
        hushcount = [*inside, str(HOME / "bin/hushcount")]
        spawn("socat", f"UNIX-LISTEN:{c.root}/kafka.sock,fork", f"TCP:{k.address}")
        spawn(*inside, "socat", f"TCP-LISTEN:{k.address.split(':')[1]},bind=127.0.0.1,fork,reuseaddr", f"UNIX:{c.root}/kafka.sock")
        spawn(*hushcount, "node", "--dir", trial / "nodes/n1")

        def at_trial(*words):
            done = subprocess.run([*hushcount, *map(str, words), "--dir", trial], capture_output=True, text=True)
            at_trial.said = done.stdout + done.stderr
            return done.returncode == 0
        for order in (["restore", c.root / "backups"], ["abandon-day"], ["clock", "2026-03-06T00:00:30Z"]):
            if not until(lambda: at_trial("admin", *order), 90):
                raise RuntimeError(f"the trial refused {order}: {at_trial.said}")
        # The trial counts from the next midnight on, so the live cluster goes there too.
        c.clock("2026-03-06T00:00:30Z")

        second = spawn(*inside, (HOME if CONTROL else RELEASE_6) / "bin/hushcount", "send", "--kafka", k.address, "--topic", "plays",
                       "--dir", trial, log="second.log")
        time.sleep(20)
        plays("b", 200, c.now)
        until(lambda: k.committed(group) == 300, 30)
        time.sleep(3)
        second.terminate()
        second.wait(60)
        print("the trial's connector:", (c.root / "second.log").read_text())

        # The trial is over, and the live connector has every chance to catch up.
        plays("c", 100, c.now)
        until(lambda: k.committed(group) == 400, 120, "the live group's offsets")
        time.sleep(12)
        print("the live connector:", stop(connector))
        again = c.run("send", "--kafka", k.address, "--topic", "plays", "--until-end", "--json")
        print("once more:", again.returncode, again.stdout.strip())
        c.clock(c.now + 60)
        count = c.count()
        verdict(count != 300, f"the topic has 300 plays of that day, and the live cluster published {count}")
    finally:
        for process in own:
            process.kill()
            process.wait()
