"""L3066: where a rehearsal has read a partition that the live cluster has no bookmark of, deleted records are no gap.

Promise (KAF11): records that Kafka deleted unread stop `send`, "in a partition that was added meanwhile too".
Trigger: while the live connector is down, a partition is added, a rehearsal's connector reads it in the default group,
and Kafka deletes its first 60 records.
Expected: the live connector fails on the gap. Got: it "goes on from its own, 60", and exits with 0.
Control: the trial's connector has a --group of its own.
Needs root, unshare, nsenter, ip and socat. Run it from the project's root.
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

GROW = """
import java.util.*;
import org.apache.kafka.clients.admin.*;
public class Grow {
    public static void main(String[] w) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", w[0]))) {
            admin.createPartitions(Map.of("plays", NewPartitions.increaseTo(3))).all().get();
        }
    }
}"""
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

        stop(connector)
        (c.root / "Grow.java").write_text(GROW)
        subprocess.run([*k.java[:-1], c.root / "Grow.java", k.address], check=True, capture_output=True)
        k.tool.kill()  # Its producer does not know the new partition.
        k.tool = subprocess.Popen([*k.java, "tool", k.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        k.produce("plays", [event(f"b{i}", f"b{i}", c.now) for i in range(100)], 2)
        spawn(*hushcount, "send", "--kafka", k.address, "--topic", "plays", "--dir", trial, "--until-end",
              *(["--group", "trial"] if CONTROL else []), log="second.log").wait(120)
        k.ask("delete-before", "plays", 2, 60)

        again = c.run("send", "--kafka", k.address, "--topic", "plays", "--until-end", "--json")
        print("the live connector:", again.returncode, again.stdout, again.stderr)
        c.clock(c.now + 60)
        verdict(again.returncode == 0 and c.count() != 100, f"the connector exited with {again.returncode}, and {c.count()} of 100 plays are counted")
    finally:
        for process in own:
            process.kill()
            process.wait()
