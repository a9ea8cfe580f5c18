#!/usr/bin/python3
"""L3301: a power cut soon after nodes were moved to other disks destroys the cluster.

Run as root from the project's root. Each node's data/ is a small ext4 image, and a power cut is a shutdown of that file system.
--control syncs the copies before the nodes start. --one-by-one moves the nodes in turn, and so needs no order.
"""
import fcntl, os, struct, subprocess, sys, time
if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, "-B", *sys.argv], os.environ | {"INSIDE": "1"})
from cluster import *

sh = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)
sh("ip link set lo up")
c = Cluster(3, memory=1 << 30)
data = lambda n: c.folder(n) / "data"
image = lambda n: c.root / f"{n}.img"
plays = lambda tag: [event(f"{tag}{i}", f"{tag}{i}", c.now) for i in range(500)]


def move(n):
    """The manual's steps: copy the stopped node's folder to the new disk, and delete the original."""
    old = c.root / f"{n}.old"
    data(n).rename(old), data(n).mkdir()
    sh(f"mount -o loop {image(n)} {data(n)} && cp -a {old}/. {data(n)}/ && rm -r {old}")
    if CONTROL:
        sh(f"sync -f {data(n)}")


def power_cut():
    for n in c.names:
        assert os.path.ismount(data(n))
        c.pause(n)
    for n in c.names:
        folder = os.open(data(n), os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("i", 2))  # EXT4_IOC_SHUTDOWN, without flushing
        os.close(folder)
    c.kill(*c.names)
    for n in c.names:
        sh(f"umount {data(n)} && mount -o loop {image(n)} {data(n)}")


with c:
    try:
        for n in c.names:
            sh(f"truncate -s 1G {image(n)} && mkfs.ext4 -q {image(n)}")
        assert all(v["status"] == "counted" for v in c.send(plays("a")))
        c.clock("2026-03-06T05:01:00Z")
        if "--one-by-one" in sys.argv:
            copied = None
            for n in c.names:
                c.kill(n, sign=signal.SIGTERM), move(n)
                copied = copied or time.time()
                c.start(n), c.healthy()
        else:
            c.kill(*c.names, sign=signal.SIGTERM)
            copied = time.time()
            for n in c.names:
                move(n)
            c.start(*c.names), c.all_up()
            until(lambda: c.run("admin", "declare-moved").returncode == 0, 60, "declare-moved")
        assert all(v["status"] == "counted" for v in c.send(plays("b")))
        c.clock("2026-03-06T05:02:00Z")
        c.healthy()
        assert c.count(minute="2026-03-06T05:01:00Z") == 1000
        print(f"1,000 events are published and `status --wait` has passed. The power fails {time.time() - copied:.0f} s after the first copy.")
        power_cut()
        c.start(*c.names)
        status = c.run("status", "--wait", "75s")
        code, text = c.http("/v1/counts", track="trk", region="US", minute="2026-03-06T05:01:00Z")
        count = json.loads(text)["count"] if code == 200 else None
        if status.returncode or count != 1000:
            print((status.stdout + status.stderr)[-1200:])
            for n in c.names:
                print(*[line.replace(str(c.root), "")[:260] for line in c.log(n).splitlines() if " ERROR " in line][:3], sep="\n")
    finally:
        c.kill(*c.processes)
        for n in c.names:
            subprocess.run(["umount", data(n)], capture_output=True)
verdict(status.returncode or count != 1000, f"after the power cut `status --wait` exits with {status.returncode}, and the published count reads {count} (HTTP {code})")
