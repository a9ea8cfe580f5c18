import sys,random,csv,glob,socket,http.client
sys.path[:0]=['bugs/5.0.0-losses','bugs/clients','./python']
from losses import *
from broker import Broker, stop, JAVA
import hushcount
seed=int(sys.argv[1]); DUR=int(sys.argv[2]); R=random.Random(seed)
def log(*a): print(time.strftime('%T'),*a,flush=True)
with CutCluster(clock="2026-03-06T23:35:00Z",memory=1<<30) as c, Broker(c) as k:
    c.begin(); k.create("plays",4); k.create("rel",3); k.create("ref",1)
    first=c.now; done=threading.Event(); sent=collections.Counter(); acks=collections.Counter(); bad=[]
    (c.root/'k1').write_text('group.instance.id=a\nsession.timeout.ms=10000\n'); (c.root/'k2').write_text('session.timeout.ms=10000\n')
    J="-Xmx300m -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1"
    cmds={'s1':("send","--topic","plays","--kafka-config",c.root/'k1',"--refused-topic","ref","--ids-from-content"),
          's2':("send","--topic","plays","--kafka-config",c.root/'k2',"--refused-topic","ref","--ids-from-content"),
          'ek':("export","--topic","rel","--follow","--from",stamp(first))}
    P={n:k.command(*a,java=J) for n,a in cmds.items()}
    ef=k.command("export","--follow","--from",stamp(first),"--format","csv","--out",c.root/'out',kafka=False,java=J)
    pipe=subprocess.Popen([str(HOME/'bin/hushcount'),'send','-','--json','--dir',str(c.dir)],stdin=subprocess.PIPE,stdout=subprocess.PIPE,stderr=open(c.root/'pipe.log','w'),env=os.environ|{'HUSHCOUNT_JAVA_OPTS':J},text=True)
    k.commands.append(pipe)
    urls=['http://'+c.address(n) for n in c.names]
    klock=threading.Lock()
    def kafka():
        i=0
        while not done.is_set():
            ev=[event(0,f'k{i}-{j}',c.now,track=f'k{j%5}') for j in range(200)]+[b'{"bad":%d}'%i]; i+=1
            with klock: k.produce("plays",ev,i%4)
            for j in range(200): sent[f'k{j%5}']+=1
            sent['bad']+=1; time.sleep(.1)
    def piper():
        pipe.stdin.write('event_id,user,time,track,region\n'); i=0
        while not done.is_set():
            pipe.stdin.write(''.join(f'{i}-{j},p{i}-{j},{stamp(c.now)},p{j%5},US\n' for j in range(200))); pipe.stdin.flush(); i+=1
            for j in range(200): sent[f'p{j%5}']+=1
            time.sleep(.1)
    def py(t):
        cl=hushcount.Client(urls[t],c.tokens['ingest'],patience=300); i=0
        while not done.is_set():
            ev=[event(j,f'y{t}-{i}-{j}',c.now,track=f'y{t}') for j in range(200)]; i+=1
            for v in cl.send(ev):
                if v.acknowledged: acks[f'y{t}',v.minute]+=1; sent[f'y{t}']+=1
                else: bad.append(v)
            time.sleep(.1)
    stream={}; end=threading.Event()
    def reader():
        nxt=first
        while not end.is_set():
            try:
                h=http.client.HTTPConnection(c.address(random.choice(c.names)),timeout=15)
                h.request('GET',f'/v1/releases/stream?rows=true&from={stamp(nxt)}',headers={'Authorization':'Bearer '+c.tokens['analyst']})
                r=h.getresponse(); rows={}
                if r.status!=200: raise OSError()
                for l in r:
                    if l.strip():
                        j=json.loads(l)
                        if 'count' in j: rows[j['track']]=j['count']
                        else:
                            if seconds(j['release'])!=nxt or not j['published'] or j['rows']!=len(rows): bad.append(j)
                            stream[j['release']]=rows; rows={}; nxt+=60
            except Exception: time.sleep(.3)
    def clock():
        while not done.is_set():
            time.sleep(DUR/50); t=c.now+60
            if any(c.http("/v1/admin/clock","operator",{"now":stamp(t)},node=n,timeout=3)[0]==200 for n in c.names): c.now=t
    T=[threading.Thread(target=f,args=a,daemon=True) for f,a in [(kafka,()),(piper,()),(py,(0,)),(py,(1,)),(clock,())]]
    time.sleep(8)
    [t.start() for t in T]; threading.Thread(target=reader,daemon=True).start()
    t0=time.time(); faults=0
    def revive():
        for n,p in P.items():
            if p.poll() is not None:
                if p.returncode!=-9: log('EXIT',n,p.returncode,p.text()[-300:])
                P[n]=k.command(*cmds[n],java=J)
    while time.time()-t0<DUR:
        time.sleep(R.uniform(2,6)); f=R.choice('kill pause cut all broker conn conn pconn term'.split()); n=R.choice(c.names); d=R.uniform(2,14); log(f,n,round(d)); faults+=1
        if f=='kill': c.kill(n); time.sleep(d); c.start(n)
        if f=='term': c.kill(n,sign=signal.SIGTERM); c.start(n)
        if f=='pause': c.pause(n); time.sleep(d); c.resume(n)
        if f=='cut': c.cut(between([n],c.names)); time.sleep(d); c.cut()
        if f=='all': c.kill(*c.names); c.start(*c.names); time.sleep(8)
        if f=='broker': k.kill(); time.sleep(d/2); k.start()
        if f=='conn': p=P[R.choice(list(P))]; p.kill(); p.wait()
        if f=='pconn': p=P[R.choice(list(P))]; p.send_signal(signal.SIGSTOP); time.sleep(d+5); p.send_signal(signal.SIGCONT)
        revive()
    done.set(); [t.join() for t in T]; c.healthy(); revive()
    out=pipe.communicate()[0]; log('pipe',pipe.returncode,out)
    g='hushcount-'+c.call('/v1/ingest/cluster','ingest')['cluster']; total=sum(v for n,v in sent.items() if n[0] in 'kb')
    log('committed',until(lambda: revive() or k.committed(g)>=total,120),total)
    c.clock(c.now+120); last=stamp(c.now-60)
    until(lambda: revive() or (last in stream and last in P['ek'].text() and last[:13]+last[14:16] in ef.text()),120)
    topic=collections.defaultdict(dict); marks=collections.Counter()
    for p,j in k.read('rel'):
        if 'count' in j:
            if j['track'] in topic[j['minute']]: bad.append(('twice',j))
            topic[j['minute']][j['track']]=j['count']
        else: marks[j['release']]+=1
    mins=[stamp(t) for t in range(int(first),int(c.now),60)]
    for m in mins:
        f={r['track']:int(r['count']) for r in csv.DictReader(open(c.root/'out'/(m[:13]+m[14:16]+'Z.csv')))}
        if not(f==stream.get(m)==topic[m]) or marks[m]!=3: bad.append(('differ',m))
        for t in('y0','y1'):
            if c.count(t,minute=m)!=sum(v for (tt,mm),v in acks.items() if tt==t and mm<=m and mm[:10]==m[:10]): bad.append(('minute',t,m))
    for t,v in sent.items():
        if t!='bad':
            got=c.count(t,minute='2026-03-06T23:59:00Z')+(c.count(t,minute=last) if last>'2026-03-07' else 0)
            if got!=v: bad.append((t,v,got))
    ref={j['record'] for _,j in k.read('ref')}
    log('refused',len(ref),sent['bad'],'events',sum(sent.values()),'minutes',len(mins),last,'faults',faults,'BAD',len(bad),bad[:10], 'ef',ef.poll())
