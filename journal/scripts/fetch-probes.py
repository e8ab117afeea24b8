import sys,collections as c
tasks=int(sys.argv[2]); S=65536
ev=c.defaultdict(list)
for l in open(sys.argv[1]):
    p=l.split(); ev[p[0]].append(p[1:])
t=c.Counter(); n=0
for cl,es in ev.items():
    if not any(e[0]=='use' and int(e[3])>256<<10 for e in es):
        t['others']+=sum(min(int(e[5])*S,int(e[3]))-int(e[4])*S for e in es if e[0]=='get'); continue
    n+=1; pend={}; seen=set()
    for k,cause,b,ln,a,z in es:
        ln,a,z=int(ln),int(a),int(z)
        if k=='pack': t['packs']+=ln; continue
        if k=='get':
            t['#'+cause]+=1e6
            for s in range(a,z):
                size=min(S,ln-s*S); kind=cause+('-tiny' if ln<=2*S else '')
                t['ALL']+=size
                if (b,s) in seen: t['(again)']+=size
                seen.add((b,s))
                if last==(b,'read') and la<=s<lz: t['needed']+=size
                else: t[kind+'-unused']+=size; pend[b,s]=kind,size
        else:
            last,la,lz=(b,cause),a,z
            if cause=='read':
                for s in range(a,z):
                    if (b,s) in pend:
                        kind,size=pend.pop((b,s)); t[kind+'-unused']-=size; t[kind+'-used']+=size
print(n,'clients',tasks,'tasks:',' '.join(f'{k}={v/tasks/1e6:.2f}' for k,v in sorted(t.items())))
