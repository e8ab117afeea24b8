# L2060: upgrade a store of level 17 under load, cut the power, perhaps with two old keepers' disks. No synced line may be missing.
from lib import *
import threading, random
for n,old in enumerate([0,2,0,2,2,1]):
    os.makedirs(D); subprocess.run(['tar','xzf',os.path.dirname(os.path.abspath(__file__))+'/../../../../testing/formats/stores/17.tar.gz','-C',D],check=True)
    with cluster('--trust-store','--mounts','2'):
        level=lambda:json.loads(baton('status','--json'))['level']; before=level()
        for k in range(3): os.mkdir(f'{mnt(0)}/u{k}'); baton('move',f'/u{k}','--to',f'server-{k%len([f for f in os.listdir(D+"/run") if "server" in f])}')
        w=subprocess.Popen([sys.executable,'-c','''
import os,sys
fds=[os.open(f"{sys.argv[1]}/u{k}/log",os.O_WRONLY|os.O_CREAT|os.O_APPEND) for k in range(3)]; n=0
while True:
    for fd in fds: os.write(fd,b"%09d\\n"%n); os.fsync(fd)
    n+=1; print(n,flush=True)''',mnt(0)],stdout=open(D+'/acks','w'),stderr=subprocess.DEVNULL)
        time.sleep(1); baton('upgrade'); after=level(); time.sleep(random.choice([2.5,4]) if old else random.random())
        for k in range(old): os.kill(pid(f'keeper-{k}'),19)
        for k in range(old): shutil.copy(f'{D}/keepers/keeper-{k}/ring',f'{D}/ring{k}')
        for k in range(old): os.kill(pid(f'keeper-{k}'),18)
        time.sleep(random.choice([.05,.5,2]))
        ps=[pid(f[:-4]) for f in os.listdir(D+'/run')]
        for s in 19,9:
            for p in ps: os.kill(p,s)
        w.wait(); acked=int(open(D+'/acks').read().split()[-1]); time.sleep(.5)
        for k in range(old): shutil.copy(f'{D}/ring{k}',f'{D}/keepers/keeper-{k}/ring')
        try: baton('up',D)
        except Exception as e: print(before,after,'old disks',old,'refused:',str(e)[-200:],flush=True); continue
        got=[subprocess.run(['timeout','20','cat',f'{mnt(1)}/u{k}/log'],capture_output=True).stdout.split() for k in range(3)]
        print(before,after,'old disks',old,'acked',acked,'kept',[len(g) for g in got],'OK' if all(len(g)>=acked and [int(x) for x in g]==list(range(len(g))) for g in got) else 'WRONG',flush=True)
