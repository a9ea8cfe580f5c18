from figures import *
t=Traffic(step=32); t.ordinary(100000,25,extra=lambda tr:",play")
for n in (1000,3000,6000):
    for i,kind in enumerate("play skip play play skip play skip".split()):
        t.add([f"s{n}-{u}" for u in range(n)],f"loop{n}","US",np.full(n,600+32*i),extra=lambda tr:","+kind)
with Cluster(1, config='[caps]\npoints=240\nper_key=6\n[[rollups]]\nkey=["track","type"]\nshare=0.3\n', clock=at(0), memory=4<<30) as c:
    t.run(c,1441,"event_id,user,track,region,time,type")
    for n in (1000,3000,6000): print(n,c.call("/v1/ratio",track=f"loop{n}",type="skip",minute=at(1439),**{"over.type":"play"}))
