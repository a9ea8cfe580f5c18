from figures import *
# daily artist rollup; the table is the true one of the base day. argv: growth of listening, fans of Ada, their plays
growth=float(sys.argv[1])
def artist(tr): return "a"+str(int(tr[1:])%50 if int(tr[1:])>=60 else int(tr[1:])//20) if tr[0]=="t" else tr.split("_")[0]
def build(mean):
    t=Traffic(step=64); t.ordinary(50000, mean, extra=lambda tr:","+artist(tr)); return t
def kept(t):
    per=collections.Counter()
    for L in t.lines.values():
        for l in L: f=l.split(","); per[f[1],f[5]]+=1
    raw=collections.Counter(); k=collections.Counter()
    for (u,a),n in per.items(): raw[a]+=n; k[a]+=min(n,8)
    return raw,k
base=build(60); raw,k=kept(base); events=base.ids
small=sorted(raw,key=raw.get)[20]; big=sorted(raw,key=raw.get)[-2]; top=max(raw,key=raw.get)
rows=",".join(f"{{count={k[a]},share={k[a]/raw[a]:.3f},stddev=0.02}}" for a in (small,big,top)); print(events, rows)
t=build(60*growth); ex=dict(extra=lambda tr:","+artist(tr))
for name,fans,n in [("A",300,20),("B",600,20),("C",1000,12),("D",1000,30),("E",3000,12),("F",3000,10)]:
    t.fans(name,fans,[f"{name}_{i}" for i in range(n)],1,100,1400,**ex)
raw,k=kept(t)
CFG=f'''[[rollups]]
key=["artist"]
publish="daily"
share=0.3
points=4000
per_key=8
kept_under={{points=4000,per_key=8,events={events}}}
kept=[{rows}]
'''
with Cluster(1, config=CFG, clock=at(0), memory=4<<30) as c:
    t.run(c,1441,"event_id,user,track,region,time,artist"); print(t.ids/events)
    names=sorted(raw,key=raw.get,reverse=True)
    r=c.call("/v1/counts", body={"keys":[{"artist":a} for a in names],"minute":at(1439)})
    js=[(a,*judged(x,raw[a])) for a,x in zip(names,r["rows"])]
    print(collections.Counter(j[1][:4] for j in js if j[0][0]=="a"), js[:3], *[j for j in js if j[0][0]!="a" or j[1]!="held"][:14], sep="\n")
