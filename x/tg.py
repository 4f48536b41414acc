import glob,struct,os,collections
V=os.environ['TG'].split(); L=[r for f in glob.glob('/dev/shm/tr-b*') for r in struct.iter_unpack('qqq',open(f,'rb').read()) if r[1]==76]
e=max(L)[0]; d=collections.defaultdict(list)
for t,_,v in L:
    if t>e-(int(os.environ['D'])-1)*1e9 and t%400000000>40e6: d[t//400000000%len(V)].append(v)
for i,n in enumerate(V):
    v=sorted(d[i]); print('%-8s'%n,len(v),*['%5.0f'%(v[int(len(v)*p)]/1e3) for p in(.5,.9,.97,.99)],'>1ms %.2f%%'%(100*sum(x>1e6 for x in v)/len(v)))
