import sys,random; sys.path[:0]=["finds/imports","bugs/6.0.0-outside"]
from tables import *
from poolers import Pooler
seed=int(sys.argv[1]); R=random.Random(seed); Q=random.Random(seed+1); T=time.time()
def say(*a): print(int(time.time()-T),*a,flush=True)
ROLL='[[rollups]]\nkey = ["label","artist"]\nfrom_catalogue = true\nshare = 0.2\npublish="hourly"\npoints=100\nper_key=4\n[[rollups]]\nkey=["track"]\nshare=0.2\npublish="daily"\npoints=100\nper_key=4\n'
with Service(ROLL) as c, Postgres() as pg, Pooler(pg) as pool:
    COL="track,title,artist,label,released"
    rec=lambda i:f"t{i},T{i},A{i%4},{R.choice(['Harbour','Rival'])},{R.choice(['2020','2020','2026-03-07T05:00Z','2026-03-20'])}"
    c.store(*map(rec,range(8)),columns=COL)
    H=c.token("h","--where","label=Harbour"); A=c.token("a","--see-ahead"); S=c.token("s","--where","region=SE")
    c.clock("2026-03-06T00:01:00Z")
    on=[True]
    def hook(p):
        x=Q.random()
        if on[0] and x<.02: return Q.choice(["cut","cut",(502,b"<html>Bad gateway</html>"),(503,b"no"),(504,b"")])
    relay(c,hook)
    J={"a":(A,["--label","Harbour"]),"h":(H,["--label","Harbour"]),"n":("analyst",["--key","label,artist"]),"t":(H,["--key","track","--label","Harbour"])}
    old=seed%2==0
    if old:
        on[0]=False; c.home=OLD
        for i in range(8): c.play(f"t{i}",R.randint(20,60),R.choice(["US","SE"]))
        c.clock("2026-03-07T00:30:00Z")
        for s,(t,o) in J.items(): c.export(pg.url(s),*o,"--from","2026-03-06",token=t)
        pg.psql("create view a.lw as select label,region,(week).* from (select label,region,a.hushcount_sum(parts) week from a.label_daily group by 1,2) x; create materialized view a.mv as select a.hushcount_sum(parts) s, (array_agg(parts))[1] p from a.label_daily")
        c.home=HOME; on[0]=True
    url=lambda s:(pool.url()+"&currentSchema="+s) if s in "ht" else pg.url(s)
    start=lambda s:c.follow(url(s),*J[s][1],"--from","2026-03-06",token=J[s][0])
    P={s:start(s) for s in J}; inc=[]
    for step in range(22):
        for _ in range(2): c.play(f"t{R.randrange(9)}",R.randint(20,60),R.choice(["US","SE","DE"]))
        c.clock(c.now+R.choice([60,1800,3*3600,5*3600]))
        k=R.choice(["cat","cat","cat","pg","kill","inc","inc","node"])
        if k=="cat": c.update(rec(R.randrange(9)),columns=COL)
        if k=="pg": pg.stop(); pg.start()
        if k=="kill": s=R.choice(list(J)); P[s].kill(); P[s]=start(s)
        if k=="node": c.kill("n1"); c.start("n1"); c.healthy()
        if k=="inc":
            a=c.now-R.randint(2,40)*3600; r=c.run("admin","incident","add","--from",stamp(a),"--to",stamp(a+3600),*R.choice([[],["region=SE"],[f"track=t{R.randrange(8)}"]]))
            if r.returncode: say(r.stderr[:200])
        time.sleep(R.random()*3)
        for s in J:
            if P[s].poll() is not None: say("EXIT",s,k,[l for l in c.log("export").splitlines() if l.startswith("hushcount")][-1:]); P[s]=start(s)
    on[0]=False; c.clock(c.now+120); time.sleep(12)
    for s,(t,o) in J.items():
        c.export(pg.url("f"+s),*o,"--from","2026-03-06",token=t)
        until(lambda:not differences(pg,s,"f"+s),25)
        say(s,len(pg.rows(f"select 1 from {s}.hourly")),P[s].poll(),str(differences(pg,s,"f"+s))[:900])
    if old: say(pg.rows("table a.lw"),str(pg.rows("table a.mv"))[:200])
    import collections; say(stamp(c.now),collections.Counter(l[:90] for l in c.log("export").splitlines() if not l.startswith(("2026","Going"))).most_common(12))
