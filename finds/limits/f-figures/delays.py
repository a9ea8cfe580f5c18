from figures import *
# real noise; 7 Mar is not reached. IN's feed is held 15:30-18:30; DE's 05:00-06:00; BR always runs ten minutes late; mode none has no delay
t = Traffic(step=10)
mode=sys.argv[1]
def late(home, m):
    if mode=="held": return np.where((home=="IN")&(m>=930)&(m<1110),1110,np.where((home=="DE")&(m>=300)&(m<360),360,m))
    if mode=="lag": return m+10
    return m
R={"US":.72,"IN":.24,"DE":.04}
t.ordinary(300000, 15, R, late=late)
u=np.arange(60000); t.add([f"l{n}" for n in u], "lied", "DE", mm:=RANDOM.uniform(0,1440,60000), late(np.array(["DE"]*60000), mm))
with Cluster(1, config=('[privacy]\nepsilon=20\n' if 'e20' in sys.argv else '')+'[[rollups]]\nkey=["track"]\nshare=0.2\n', clock=at(0), memory=4<<30) as c:
    t.run(c, 1560); print(t.ids, c.call("/v1/incidents"))
    for tr, reg in [("t0","US"),("t0","IN"),("lied","DE"),("lied",None),("t0",None)]:
        rows=c.call("/v1/series", per="1h", to=at(1439), **{"from":at(0)}, **keys([tr],[reg])[0])["rows"]
        print(tr, reg, " ".join(f"{h}:"+("D" if r["delayed"] else "")+judged(r, t.raw([tr],[reg] if reg else R,60*h,60*h+59),"change_")[0].replace(" delayed","").replace("held","h") for h,r in enumerate(rows)))
        for minute,since in [(1109,"1110m"),(1439,"1d"),(1439,"330m"),(1109,"6h"),(719,"12h"),(359,"6h")]:
            r=c.call("/v1/counts", minute=at(minute), since=since, **keys([tr],[reg])[0]); n=int(since[:-1])*{"m":1,"h":60,"d":1440}[since[-1]]
            print(f"{minute}/{since}",judged(r,t.raw([tr],[reg] if reg else R,minute+1-n,minute),"change_")[0],end="; ")
