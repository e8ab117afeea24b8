# W483: a stat of a directory shows every change that has returned, and never goes back. Each directory rests, so that it gets a timeout.
from lib import *
import mmap, struct, random, ctypes
N=48; sh=mmap.mmap(-1,4096); cell=memoryview(sh).cast('q'); libc=ctypes.CDLL(None,use_errno=True)
with cluster('--mounts','3'):
    baton('volume','create','/v'); baton('stripe','/v','--names','s*'); names=[f'/v/{"sp"[n%2]}{n}' for n in range(N)]
    for p in names: os.mkdir(mnt(0)+p); os.utime(mnt(0)+p,ns=(0,0))
    def reader(m):
        fds=[os.open(mnt(m)+p,os.O_RDONLY) for p in names]; last=[0]*N; calls=bad=0
        while not cell[N+1]:
            n=cell[N] if calls%8 else random.randrange(N); want=cell[n]; links=cell[100+n]
            s=os.fstat(fds[n]) if calls%3 else os.stat(mnt(m)+names[n]); calls+=1
            if s.st_mtime_ns<max(want,last[n]) or s.st_nlink<links:
                bad+=1
                if bad<4: print('STALE',m,names[n],s.st_mtime_ns,want,last[n],s.st_nlink,links,flush=True)
            last[n]=s.st_mtime_ns
        print('mount',m,'stats',calls,'stale',bad,flush=True)
    ps=[]
    for m in 0,1,1:
        p=os.fork()
        if not p: reader(m); os._exit(0)
        ps.append(p)
    end=time.time()+float(sys.argv[1]); took=[]; k=0
    while time.time()<end:
        k+=1; n=k%N; cell[N]=n; time.sleep(.06); p=mnt(random.choice([0,1,2]))+names[n]
        for how in random.choice([['utime'],['mkdir'],['mkdir','utime'],['chmod','utime'],['mkdir','chmod','utime']]):
            t=time.time()
            if how=='utime': v=time.time_ns(); os.utime(p,ns=(v,v)); cell[n]=v
            if how=='chmod': os.chmod(p,random.choice([0o755,0o775,0o750]))
            if how=='mkdir': os.mkdir(f'{p}/d{k:04}'); cell[100+n]=max(2,cell[100+n])+1
            took.append((round(time.time()-t,3),how,k))
        if k%20==0: baton('move',random.choice(names),'--to',f'server-{k%3}')
        if k%150==0:
            w=[x for x in open(f'/proc/{pid("mount-1")}/cmdline').read().split('\0')[1:-1] if x!='--replace']; q=subprocess.Popen([B,*w,'--replace'],stderr=subprocess.DEVNULL); open(D+'/run/mount-1.pid','w').write(str(q.pid))
        if k%150==75: os.kill(pid('mount-1'),19); cell[N]=(n+1)%N; v=time.time_ns(); os.utime(mnt(2)+names[cell[N]],ns=(v,v)); cell[cell[N]]=v; os.kill(pid('mount-1'),18)
    cell[N+1]=1
    for p in ps: os.waitpid(p,0)
    took.sort(); print(len(took),'changes, median',took[len(took)//2],'slowest',took[-6:])
