import sys,re,collections
f,cut=sys.argv[1],float(sys.argv[2])
T=lambda:[0,collections.defaultdict(T)]
root=T(); leaf=collections.Counter()
for l in open(f):
    s,n=l.rsplit(' ',1); n=int(n); fr=s.split(';')
    out=[re.sub(r'^\[|[-#0-9]* tid.*','',fr[0])]
    for x in fr[1:]:
        if x.startswith('__x64_sys'): out.append(x[6:]); break
        if x.startswith(('asm_','entry_SYS')) and not any(y.startswith('__x64_sys') for y in fr): out.append(x[:22]); break
        if re.search(r'Lambda|^entry_SYS|^do_syscall|^x64_sys|Thread.run|ThreadExecutorMap|FastThreadLocalRunnable|Holder\.|^/usr/lib|LambdaForm',x): continue
        x=re.sub(r'.*/','',x).replace('lambda$','l$')[:44]
        if x!=out[-1]: out.append(x)
    leaf[out[-1]+'<'+out[-2 if len(out)>1 else -1]]+=n
    t=root; t[0]+=n
    for x in out: t=t[1][x]; t[0]+=n
tot=root[0] or 1
print('##',f.split('/')[-1],tot)
def show(name,t,d):
    names=[name]
    while True:
        ks=sorted(t[1].items(),key=lambda k:-k[1][0])
        if ks and ks[0][1][0]>=.93*t[0]:
            if len(names)==1: top=t[0]
            names.append(ks[0][0]); t=ks[0][1]
        else: break
    if len(names)==1: top=t[0]
    print('%d %.1f %s'%(d,100*top/tot,'>'.join(names if len(names)<3 else [names[0],names[-1]])))
    for k,c in ks:
        if 100*c[0]/tot>=cut: show(k,c,d+1)
for k,c in sorted(root[1].items(),key=lambda k:-k[1][0]):
    if 100*c[0]/tot>=cut: show(k,c,0)
print('leaves:',', '.join('%.1f %s'%(100*n/tot,k) for k,n in leaf.most_common(int(sys.argv[3]))))
