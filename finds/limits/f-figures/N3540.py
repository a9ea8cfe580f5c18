#!/usr/bin/env python3
"""N3540. One listener's late event stops a connector whose working folder is read-only, as the chart's is, and readers get an incident.

Needs shared/bugs and shared/bugs/clients on PYTHONPATH, and root for a read-only mount. The control lacks that one event.
--restart starts it again once, as Kubernetes would, which shows A3543: the incident then does not come.
It passes if the connector goes on, or if it refuses to start with and without that event.
"""
from cluster import *
from broker import Broker

with Cluster(1, clock="2026-03-06T20:00:00Z") as c, Broker(c) as k:
    (folder := c.root / "read-only").mkdir()

    def connector(name):
        log = c.root / name
        process = subprocess.Popen(
            ["unshare", "-m", "sh", "-c", f'mount -t tmpfs -o ro none {folder} && cd {folder} && exec "$@"', "sh",
             str(c.home / "bin/hushcount"), "send", "--kafka", k.address, "--topic", "plays", "--group", "g", "--dir", str(c.dir)],
            stdout=open(log, "ab"), stderr=subprocess.STDOUT, env={"HUSHCOUNT_JAVA_OPTS": "-Xmx512m"} | os.environ)
        process.text = log.read_text
        k.commands.append(process)
        return process

    k.create("plays")
    k.produce("plays", [event(n, n, c.now) for n in range(200)])
    run = connector("first.log")
    until(lambda: k.committed() == 200 or run.poll() is not None, 120, "the first records")
    if run.poll() is not None:
        verdict(False, "it refuses to start, whatever the events: " + run.text()[-300:])
    time.sleep(12)
    k.produce("plays", [event("x", "target", c.now - 2 * 86400)] * (not CONTROL) + [event(n, n, c.now) for n in range(200, 400)])
    time.sleep(10)
    print("exit", run.poll(), run.text()[-300:])
    if run.poll() is not None and "--restart" in sys.argv:
        run = connector("second.log")
        until(lambda: run.poll() is not None, 70)
        print("after a restart: exit", run.poll(), "offset", k.committed())
    k.produce("plays", [event(n, n, c.now) for n in range(400, 600)])
    time.sleep(35)
    for _ in range(10):
        c.clock(c.now + 1800)
        time.sleep(1 if run.poll() is not None else 8)
    incidents = c.call("/v1/incidents")["incidents"]
    count = c.count(minute="2026-03-06T23:59:00Z")
    verdict(count != 600 or bool(incidents), f"{count} of the other listeners' 600 events were counted; an analyst sees the incidents {incidents}")
