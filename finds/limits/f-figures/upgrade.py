from figures import *
OLD=pathlib.Path("/work/rel6")
t = Traffic(step=32)
def late(home,m): return np.where((home=="DE")&(m>=300)&(m<420),420,m)
ex=dict(extra=lambda tr: ",a"+str(hash(tr)%40 if tr[0]=="t" else tr))
for d in range(3):
    t.ordinary(60000, 25, {"US":.8,"DE":.2}, first=1440*d, last=1440*d+1440, late=late, **ex)
    t.fans(f"f{d}", 2000, ["song"], 15, 1440*d+600, 1440*d+800, **ex)
CFG="[privacy]\nepsilon=6\n"+("[caps]\npoints=200\nper_hour=30\n" if "hour" in sys.argv else "")+'''[[rollups]]
key=["track"]
share=0.1
[[rollups]]
key = ["artist"]
publish = "daily"
share = 0.2
points = 10000
per_key = 32
kept_under = { points = 10000, per_key = 32, events = 1_350_000 }
kept = [{ count = 100, share = 0.95, stddev = 0.04 }, { count = 200_000, share = 0.9, stddev = 0.04 }]
'''
H="event_id,user,track,region,time,artist"
def reads(c,last):
    out={}
    ks=keys(["song"]+[f"t{i}" for i in range(60)],["US","DE",None])
    for m in (40,419,735,900,1439,1440+300,last):
        for since in (None,"1h","1d"):
            more={"since":since} if since and (m>=1439 or since=="1h" and m>60) else {}
            for name,kk in (("main",[k for k in ks if "region" in k]),("world",[k for k in ks if "region" not in k])):
                out[name,m,since]=c.call("/v1/counts", body={"keys":kk,"minute":at(m),**more})
            out["top",m,since]=c.call("/v1/risers" if more else "/v1/top", minute=at(m), n=50, **more)
        out["all",m]=c.call(f"/v1/releases/{at(m)}/counts", format="json")
    out["artists"]=c.call("/v1/counts", body={"keys":[{"artist":f"a{i}"} for i in range(40)]+[{"artist":"asong"}],"minute":at(1439),"since":"1d"})
    out["series"]=c.call("/v1/series", track="t0", region="DE", per="1h", to=at(1439), **{"from":at(0)})
    out["movers"]=c.call("/v1/movers", body={"keys":ks[:2]+ks[3:5],"since":"2h","minute":at(839)})
    out["ratio"]=c.call("/v1/ratio", track="song", region="US", minute=at(1439), **{"over.track":"t0"})
    for d in ("06","07"): out["privacy",d]=c.call("/v1/privacy", day="2026-03-"+d)
    return out
def diff(a,b,path=()):
    if isinstance(a,dict) and isinstance(b,dict):
        for k in a.keys()|b.keys(): yield from diff(a.get(k),b.get(k),path+(k,))
    elif isinstance(a,list) and isinstance(b,list) and len(a)==len(b):
        for i,(x,y) in enumerate(zip(a,b)): yield from diff(x,y,path+(i,))
    elif a!=b: yield path,a,b
def compare(name,a,b):
    ds=list(diff(a,b)); print(name, sum(len(v.get("rows",[0])) for v in a.values()), "rows;", collections.Counter(d[0][-1] for d in ds), [str(d)[:160] for d in ds if d[0][-1] not in("delayed_as_of",)][:8])
with Cluster(1, config=CFG, clock=at(0), memory=4<<30, home=OLD) as c:
    t.run(c, 1440+704, H); last=1440+703
    before=reads(c,last); print("artists", before["artists"]["rows"][0])
    c.kill("n1", sign=signal.SIGTERM); c.home=HOME; c.start("n1"); c.healthy(); c.clock(c.now)
    compare("upgraded",before,reads(c,last))
    d=c.run("admin","upgrade","finalize"); print(d.stdout,d.stderr)
    compare("finalized",before,reads(c,last))
    t.run(c, 3*1440+1, H)
    compare("two days on",before,reads(c,last))
    for d in range(3):
        print(d, c.call("/v1/privacy", day=at(1440*d)[:10])["caps"], [judged(total(c,keys([k],[r]),1440*d+1439), t.raw([k],[r] if r else ["US","DE"],1440*d,1440*d+1439)) for k in ("song","t0") for r in ("US",None)])
    print(c.run("get","track=song","region=US","--per","1d","--from","2026-03-06").stdout, c.call("/v1/privacy/budget"), c.call("/v1/incidents"))
    print([l for l in c.log("n1").splitlines() if "ERROR" in l][:5])
