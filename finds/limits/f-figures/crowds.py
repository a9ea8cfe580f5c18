from figures import *
t = Traffic()
R = ["US","DE","BR","IN","JP","FR","GB","MX"]
t.ordinary(160000, 25, dict(zip(R,[.51]+[.07]*7)))
cases = []
def case(name, fans, tracks, plays, first, last, regions=("US",)):
    t.fans(name, fans, tracks, plays, first, last, regions); cases.append((name, tracks, regions))
for fans, plays in [(300,15),(300,100),(500,15),(500,50),(700,15),(1000,8),(1000,10),(1000,15),(1500,8),(2000,8),(3000,7),(5000,8),(5000,15)]:
    case(f"f{fans}x{plays}", fans, [f"f{fans}x{plays}"], plays, 600, 800)
case("on-t0 1000x15", 1000, ["t0"], 15, 600, 800)
case("on-t1 500x50", 500, ["t1"], 50, 100, 1400)
case("album 2000x12x10", 2000, [f"al{i}" for i in range(12)], 10, 100, 1400)
case("regions 2400x20", 2400, ["world"], 20, 600, 900, R)
cfg = '[[rollups]]\nkey=["track"]\nshare=0.1\n' if "rollup" in sys.argv else ""
with Cluster(1, config=cfg, clock=at(0), memory=4<<30) as c:
    s=time.time(); t.run(c); print(t.ids, "events", time.time()-s)
    print(c.call("/v1/privacy", day="2026-03-06")["caps"], c.call("/v1/incidents"))
    for name, tracks, regions in cases:
        print(name, *judged(total(c, keys(tracks, regions)), t.raw(tracks, regions, 0, 1439)), "|", *judged(total(c, keys(tracks, regions), 719, since="1h"), t.raw(tracks, regions, 660, 719), "change_")[:1],
              *(["| world", *judged(total(c, keys(tracks, [None])), t.raw(tracks, R, 0, 1439))] if cfg else []))
    for regs in (["US"], ["DE"]):
      for minute, since in [(500,None),(735,None),(1439,None),(767,"64m"),(1279,"256m")]:
        ks=[f"t{i}" for i in range(2,1500)]
        rows = c.call("/v1/counts", body={"keys": keys(ks, regs), "minute": at(minute), **({"since":since} if since else {})})
        f = minute+1-int(since[:-1]) if since else 0; p="change_" if since else ""
        print(regs, minute, since, collections.Counter(judged(r, t.raw([k], regs, f, minute), p)[0][:4] for k, r in zip(ks, rows["rows"])), judged(rows["sum"], t.raw(ks, regs, f, minute), p))
    tr=["f1000x15"]
    print(c.call("/v1/ratio", track=tr[0], region="US", minute=at(1439), **{"over.track":"t5"}))
    print(c.call("/v1/movers", body={"keys": keys(tr+["t5"],["US"]), "since":"2h", "minute":at(839)}))
    for path,q in [("/v1/top",{"n":30}),("/v1/risers",{"n":8,"since":"3h"})]:
        print(path, [(r["track"], r.get("change_estimate", r["estimate"])) for r in c.call(path, region="US", minute=at(799), **q)["rows"]])
    for cmd in (["get","track=f1000x15","region=US","--since","2026-03-06"],["get","track=f1000x15","region=US","--per","4h","--from","2026-03-06"],["top","region=US","--minute",at(1439)]):
        d=c.run(*cmd); print(d.stdout, d.stderr)
    d=c.run("export","--minute",at(1439),"--format","csv"); print([l for l in d.stdout.splitlines() if "f1000x15" in l or l.startswith("minute")], d.stderr)
    print([l for l in c.log("n1").splitlines() if "ERROR" in l or "WARN" in l][:5])
