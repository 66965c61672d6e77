import sys,statistics as S,collections
D=collections.defaultdict(list)
for l in open(sys.argv[1]):
    w=l.split()
    if w[:1]==['K'] and w[1] in('steady','burst','spell'): D[w[1],w[2]].append(list(map(float,w[3:9])))
for k in sorted(D):
    c=list(zip(*D[k]));m=[S.median(x) for x in c]
    print(k[0][:2],k[1],'%.0f+%.0f w%.1f m%.1f %.2f |'%tuple(m[:5]),*['%.1f'%x for x in c[5]])
