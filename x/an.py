import glob,struct,bisect,collections,random,sys
def load(f):
    return [r for r in struct.iter_unpack('qqq',open(f,'rb').read()) if r[0]]
B=sorted(r for f in glob.glob('/dev/shm/tr-b*') for r in load(f)); end=B[-1][0]; st=end-6e9
C=sorted(([r for r in load(f) if st<r[0]<end] for f in glob.glob('/dev/shm/tr-c*')),key=lambda c:-sum(r[1]==60 for r in c))
def q(v): v=sorted(v); return ' '.join('%6.0f'%(v[int(len(v)*p)]/1e3) for p in(.5,.9,.99,.999))
L=[r for r in B if r[1]==76 and r[0]>st]; print('lat',q([r[2] for r in L]),'| client late',q([r[2] for r in B if r[1]==108 and r[0]>st]))
for c in C[:2]:
    d=collections.defaultdict(list)
    for a,b in zip(c,c[1:]): d[chr(a[1])+chr(b[1])].append(b[0]-a[0])
    for k,v in sorted(d.items(),key=lambda x:-sum(x[1])):
        if sum(v)>3e7: print(' ',k,'%5d/s %4.1f%%'%(len(v)/6,sum(v)/6e7),q(v))
    print()
thr=sorted(r[2] for r in L); T=[[r[0] for r in c] for c in C]
def show(r):
    t0=r[0]-r[2]; print('--',r[2]//1000, 'at %.3f'%((t0-st)/1e9))
    for c,t in zip(C,T):
        i,j=bisect.bisect(t,t0),bisect.bisect(t,r[0])
        print('   ',' '.join('%s%s:%d'%(chr(c[k][1]),c[k][2] or '',(c[k][0]-t0)/1e3) for k in range(i,j) if c[k][0]-c[k-1][0]>12000 or c[k][2]))
for lo,hi,n in((.45,.55,2),(.985,.995,int(sys.argv[1]))):
    for r in random.sample([r for r in L if thr[int(lo*len(L))]<=r[2]<=thr[int(hi*len(L))]],n): show(r)
