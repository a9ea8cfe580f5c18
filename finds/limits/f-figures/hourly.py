from figures import *
# caps.per_hour: a two-hour backlog, and keys of the hour's last minutes
t = Traffic(step=4)
t.ordinary(60000, 70, first=240, last=960, late=lambda home, m: np.where((m >= 600) & (m < 720), 720, m) if "backlog" in sys.argv else m)
# keys that follow the region's own listeners, but only at some times
ev = [(m, i) for m in t.lines for i in range(len(t.lines[m]))]
names=set()
for m in list(t.lines):
    L=t.lines[m]
    for i in range(0,len(L),12):
        f=L[i].split(","); own=int((seconds(f[4])-DAY)//60)
        name = f"part{own%60//12}" if i%24 else f"at{own//20*20}"
        t.truth[f[2],f[3]][own]-=1; t.truth[name,f[3]][own]+=1; f[2]=name; L[i]=",".join(f); names.add(name)
    L.sort(key=lambda l: l[-20:])
with Cluster(1, config="[caps]\npoints=240\nper_hour=30\n", clock=at(240), memory=4<<30) as c:
    t.run(c, 1100); print(t.ids)
    for minute, since in [(735,None),(991,None),(1010,None),(539,"1h"),(527,"12m"),(539,"12m"),(491,"12m")]:
        f = minute+1-int(since[:-1])*(60 if since[-1]=="h" else 1) if since else 0; p="change_" if since else ""
        for ks in ([f"t{i}" for i in range(300)], sorted(names)):
            rows = c.call("/v1/counts", body={"keys": keys(ks, ["US"]), "minute": at(minute), **({"since":since} if since else {})})
            js=[(k,*judged(r, t.raw([k], ["US"], f, minute), p)) for k, r in zip(ks, rows["rows"])]
            print(minute, since, ks[0], dict(collections.Counter(j[1][:4] for j in js)), "top", js[0], "refused", rows["rows"][0].get("refused_percent"), [j for j in js if "MISS" in j[1]][:4])
