from floods import *
import random, re, collections
OLD = pathlib.Path(os.environ.get("HUSHCOUNT_6", "/work/rel6"))
class Ops(Small):
    def __init__(self, *a, **k):
        self.runs = {}; super().__init__(*a, **k)
    def start(self, *names, **_):
        home = self.home
        for n in names:
            self.home = self.runs.get(n, home); super().start(n); self.home = home
    def __exit__(self, *a):
        keep = pathlib.Path("/tmp/top/logs") / pathlib.Path(os.environ["TMPDIR"]).name; keep.mkdir(parents=True, exist_ok=True)
        if a and a[0]: say(self.run("status", timeout=60).stdout)
        for f in self.root.glob("*.log"): shutil.copy(f, keep)
        errors = collections.Counter(re.sub(r"\d+", "0", l)[:220] for f in self.root.glob("n*.log") for l in f.read_text(errors="replace").splitlines() if " ERROR " in l or re.match(r"[a-z.]+\.\w*(Exception|Error)", l))
        for l, n in errors.most_common(8): print("LOG", n, l)
        super().__exit__()
    def do(self, *a, **k):
        t = time.time(); d = self.run(*a, timeout=900, **k); say(" ".join(map(str, a)), "->", d.returncode, f"{time.time()-t:.0f}s", (d.stdout + d.stderr).strip()[-(1800 if d.returncode or a == ("status",) else 200) if d.returncode or a[0] != "status" or len(a) == 1 else 10**6:]); return d
    def sizes(self):
        say({n: [round(m.get("ledger_" + k, -1) / s) for k, s in (("shards_led", 1), ("led_listener_bytes", 1e6), ("listener_bytes", 1e6))] for n in self.alive() for m in [self.metrics(n)]}, subprocess.getoutput(f"du -sm {self.root} 2>/dev/null").split()[0], "MB", self.dead())
def watch(c, load, gap=15):
    def run():
        while load.process.poll() is None:
            worst = 0
            for _ in range(gap): time.sleep(1); worst = max(worst, load.seen["longest"])
            l = c.latest(); say("   load", load.seen["done"], "/", load.seen["handed"], load.seen["verdicts"], "wait", worst, "clock", stamp(c.now)[11:16], "latest", l and stamp(l)[11:16])
    threading.Thread(target=run, daemon=True).start()
def check(c, load, resend=300000):
    say("settled", load.settle(240)); n = load.seen["next"]
    for a in (0, n // 2, max(0, n - resend)):
        load.set(until=0); time.sleep(.3); load.set(next=a, until=min(n, a + resend), rate=100e3); until(lambda: time.sleep(1.5) or load.seen["next"] >= min(n, a + resend), 90); load.settle()
    load.set(next=n, until=2e9)
    c.now += 120; t = c.now // 60 * 60 - 60; say("published", until(lambda: (c.latest() or 0) >= t, 180))
    say("CHECK", load.seen["verdicts"], "wrong:", load.wrong()[:5])
