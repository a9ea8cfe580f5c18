from figures import *
# a crowd that runs dry just before a span's end, among others; and A911's skip rate
t=Traffic(step=4); t.ordinary(100000,25)
for name,n,start in [("big",10000,704),("small",1500,896)]:
    for step in range(8):
        u=[f"{name}{i}" for p in range(9) for i in range(n)]
        tr=[f"single-{name}" if step==7 and p==0 else f"t{x}" for p in range(9) for x in RANDOM.integers(20000,size=n).tolist()]
        t.add(u,tr,"US",np.full(len(u),start+4*step))
with Cluster(1, config="[caps]\npoints=63\n" if "fixed" in sys.argv else "[caps]\npoints=63\n[privacy]\nepsilon=20\n", clock=at(0), memory=4<<30) as c:
    t.run(c,1100)
    for k in ("single-big","single-small","t0","t50"):
        print(k,[judged(total(c,keys([k],["US"]),m),t.raw([k],["US"],0,m)) for m in (767,1087)])
