#!/usr/bin/python3
"""O3302: in cells, one node that is cut off from its peers stalls the producers whose door it is for longer than 3 s.

Run as root from the project's root. Six nodes in two cells, a light load, and n5 loses its links to the other nodes; producers still reach it.
--control has no cells. CUT gives the seconds of the cut.
"""
import os, subprocess, sys, time
if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"INSIDE": "1"})
from cluster import *

sh = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)
sh("ip link set lo up; nft add table inet t; nft add chain inet t o '{type filter hook output priority 0;}'")
group = lambda n: 5000 + int(n[1:])
os.environ["HUSHCOUNT_JAVA_OPTS"] = "-Xmx768m -Dhushcount.memory.bytes=1342177280 -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


class Tagged(Cluster):
    def start(self, *names):
        for n in names:
            super().start(n, wrapper=["setpriv", "--regid", str(group(n)), "--clear-groups"])


with Tagged(6, EXACT + ("" if CONTROL else "[cluster]\ncell_size = 3\n")) as c:
    java = subprocess.run(f". {HOME}/bin/find-jdk; echo $JAVA_HOME", shell=True, executable="bash", capture_output=True, text=True).stdout.strip() + "/bin/java"
    out = c.root / "waits"
    load = subprocess.Popen([java, "-Xmx400m", "-XX:TieredStopAtLevel=1", "-cp", HOME / "client/target/hushcount-client.jar", pathlib.Path(__file__).with_name("Waits.java"),
                             ",".join("http://" + c.address(n) for n in c.names), str(int(c.now * 1000))], stdout=open(out, "w"), stderr=subprocess.DEVNULL, env=os.environ | {"HUSHCOUNT_TOKEN": c.tokens["ingest"]})
    try:
        until(lambda: out.stat().st_size, 60, "the first verdict")
        time.sleep(12)
        drop = lambda a, b: f"add rule inet t o meta skgid {group(a)} tcp dport {int(c.address(b).split(':')[1]) + 2} drop\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="".join(drop("n5", n) + drop(n, "n5") for n in c.names if n != "n5"))
        cut = time.time()
        time.sleep(seconds_cut := int(os.environ.get("CUT", 20)))
        sh("nft flush chain inet t o")
        time.sleep(8)
    finally:
        load.kill()
    rows = [(int(k), int(sent) / 1000 - cut, int(wait) / 1000) for k, sent, wait in (line.split() for line in out.read_text().splitlines()[:-1])]
before = max(wait for _, at, wait in rows if -6 < at < -2)
assert before < 1.5, f"the machine is too busy: waits of {before} s before the cut"
for k in range(9):
    waits = {}
    for _, at, wait in (row for row in rows if row[0] == k and row[1] > -2 and row[2] > 1):
        waits[int((at + 2) // 5 * 5)] = max(wait, waits.get(int((at + 2) // 5 * 5), 0))
    print(f"client {k}: waits over 1 s, by the second of the cut:", {at: round(wait, 1) for at, wait in waits.items()})
longest = max(wait for _, at, wait in rows if -2 < at < seconds_cut - 2)
verdict(longest > 3.5, f"the longest wait was {before:.1f} s before the cut, and {longest:.1f} s during it")
