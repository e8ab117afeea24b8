# Read frames and a long file in order, while another mount changes what lies just ahead. Every byte must be the newest.
from lib import *
import random
r=random.Random(5)
with cluster(*sys.argv[2:]):
    end=time.time()+float(sys.argv[1]); reads=bad=changes=turn=0
    while time.time()<end:
        turn+=1; top=f'/s{turn}'; os.mkdir(mnt(1)+top); size=r.choice([3000,90000,300000,2500000,20000000]); model={f'{top}/f.{1001+n}.exr':bytearray(r.randbytes(size)) for n in range(2 if size>1e7 else 12)}; ps=list(model)
        for p,d in model.items():
            with open(mnt(1)+p,'wb') as f: f.write(d); f.flush(); os.fsync(f.fileno())
        def change(p,near,is_open):
            d=model[p]; how=r.choice(['write']*4+['cut','append']+['replace','swap']*(not is_open)); m=mnt(r.choice([1,1,1,0]))
            if how in('replace','swap'):
                d[:]=r.randbytes(len(d))
                if how=='swap': os.unlink(m+p)
                with open(m+p+'.t'*(how=='replace'),'wb') as f: f.write(d)
                if how=='replace': os.rename(m+p+'.t',m+p)
                return
            fd=os.open(m+p,os.O_WRONLY); at=min(len(d),near+int(r.expovariate(1/400000))); new=r.randbytes(r.choice([10,5000,200000]))
            if how=='cut': os.ftruncate(fd,at); os.ftruncate(fd,len(d)); d[at:]=bytes(len(d)-at)
            else: at=len(d) if how=='append' else at; os.pwrite(fd,new,at); d[at:at+len(new)]=new
            os.close(fd)
        for n,p in enumerate(ps):
            if r.random()<.5: time.sleep(.01); change(r.choice(ps[n:n+3]),0,False); changes+=1
            fd=os.open(mnt(0)+p,os.O_RDONLY); at=0
            while True:
                if r.random()<.06: change(p,at,True); changes+=1
                got=os.read(fd,131072); reads+=1
                if got!=model[p][at:at+131072]: bad+=1; print('WRONG',p,at,len(got),len(model[p]))
                at+=len(got)
                if not got: break
            os.close(fd)
        if turn%3==0: baton('move',top,'--to',f'server-{turn%2+1}')
        shutil.rmtree(mnt(1)+top)
    print(reads,'reads',changes,'changes',bad,'wrong')
