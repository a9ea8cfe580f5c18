"""Shared by the scripts on receipts. Run them as root in mount and network namespaces of their own."""
import threading
from cluster import *
T0 = time.time()
sh = lambda s: subprocess.run(s, shell=True, check=True, stdout=subprocess.DEVNULL)
def say(*a): print(f"[{time.time() - T0:4.0f}]", *a, flush=True)
def status(c, node=None):
    code, text = c.http("/v1/status", "operator", node=node, timeout=3)
    return json.loads(text) if code == 200 else {}
def by_receipt(c, node=None): return [p for p in status(c, node).get("problems", []) if "receipt" in p]
def issued(c): return sum(float(l.split()[-1]) for n in c.processes for l in c.http("/metrics", "operator", node=n)[1].decode().splitlines() if l.startswith("hushcount_receipts_total"))


class Java:
    def __init__(self, c, token=None, home=HOME):
        java = subprocess.run(f". {HOME}/bin/find-jdk; echo $JAVA_HOME", shell=True, executable="bash", capture_output=True, text=True).stdout.strip() + "/bin/java"
        self.c, self.p = c, subprocess.Popen([java, "-Xmx128m", "-XX:TieredStopAtLevel=1", "-cp", home / "client/target/hushcount-client.jar", pathlib.Path(__file__).with_name("Producer.java"),
            ",".join("http://" + c.address(n) for n in c.names)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | {"HUSHCOUNT_TOKEN": token or c.tokens["ingest"]})
        assert self.p.stdout.readline() == "ready\n"
    def send(self, tag, n, wait=90):
        self.p.stdin.write(f"{tag} {n} {stamp(self.c.now)} {wait}\n"); self.p.stdin.flush()
        return int(self.p.stdout.readline())


class Imaged(Cluster):
    """Each node's whole folder is on a disk of its own."""
    def image(self, n): return self.root / f"{n}.img"
    def __enter__(self):
        for n in self.names:
            unused = self.folder(n).rename(self.root / f"{n}.unused"); self.folder(n).mkdir()
            sh(f"truncate -s 2G {self.image(n)} && mkfs.ext4 -q {self.image(n)} && mount -o loop {self.image(n)} {self.folder(n)} && cp -a {unused}/. {self.folder(n)}")
        self.start(*self.names); self.all_up()
        until(lambda: self.run("admin", "begin", "--first-start").returncode == 0, 60, "begin"); self.healthy()
        return self
    def __exit__(self, *_):
        self.kill(*self.processes)
        for n in self.names: subprocess.run(["umount", self.folder(n)])
        super().__exit__()
    def snapshot(self):
        for n in self.names: self.pause(n)
        for n in self.names:
            assert os.path.ismount(self.folder(n))
            sh(f"fsfreeze -f {self.folder(n)}; cp --sparse=always {self.image(n)} {self.image(n)}.old; fsfreeze -u {self.folder(n)}")
        for n in self.names: self.resume(n)
    def put_back(self, *names):
        for n in names: sh(f"umount {self.folder(n)} && mv {self.image(n)}.old {self.image(n)} && mount -o loop {self.image(n)} {self.folder(n)}")
