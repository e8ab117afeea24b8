# W1942: a writer is silent while another mount maps its file. Its close must be a `write` event, and its bytes whole.
from lib import *
import itertools, mmap
with cluster('--mounts','3'):
    baton('volume','create','/v','--events','1d'); baton('balancer','off')
    for then in 'nothing','move','kill','move+kill','killall','rename','replace','move-frozen':
        top=f'/v/{then}'; os.mkdir(mnt(0)+top); baton('move',top,'--to','server-1'); files={}
        for flags,again,reader,prot in itertools.product((os.O_WRONLY,os.O_RDWR),(0,1),(0,1),('r','w')):
            p=f'{top}/{flags}{again}{reader}{prot}'; fd=os.open(mnt(0)+p,flags|os.O_CREAT); os.write(fd,b'a'*5000); os.fsync(fd); files[p]=[fd,again,os.open(mnt(0)+p,os.O_RDONLY) if reader else None,prot]
        time.sleep(1.5); m0=pid('mount-0')
        helper=subprocess.Popen([sys.executable,'-c','''
import sys,os,mmap,threading,subprocess
sys.stdin.readline()
def f(p):
    w=p[-1]=='w'; fd=os.open(p,os.O_RDWR if w else os.O_RDONLY)
    subprocess.run([sys.executable,'-c','import mmap;assert mmap.mmap(%d,5000,prot=%d)[0]==97'%(fd,3 if w else 1)],pass_fds=[fd]); os.close(fd)
ts=[threading.Thread(target=f,args=[p]) for p in sys.argv[3:]]; [t.start() for t in ts]; [t.join(6/len(ts)+.1) for t in ts]
import time; time.sleep(1)
if sys.argv[2]: subprocess.run([os.environ['BATON'],'move',sys.argv[2],'--to','server-2'],capture_output=True)
os.kill(int(sys.argv[1]),18)''',str(m0),top if then=='move-frozen' else '',*[mnt(1)+p for p in files]],stdin=subprocess.PIPE)
        os.kill(m0,19); helper.communicate(b'\n'); time.sleep(.5)
        if then in('move','move+kill'): baton('move',top,'--to','server-2')
        if 'kill' in then:
            for n in {'kill':['server-1'],'move+kill':['server-2'],'killall':[f'{k}-{i}' for k in('server','keeper') for i in range(3)]}[then]: os.kill(pid(n),9)
            time.sleep(3); baton('up',D)
        if then=='rename':
            for p in files: os.rename(mnt(2)+p,mnt(2)+'/v/r'+p.split('/')[-1])
        if then=='replace':
            w=open(f'/proc/{m0}/cmdline').read().split('\0')[1:-1]; n=subprocess.Popen([B,*w,'--replace'],stderr=subprocess.DEVNULL); time.sleep(3); assert n.poll() is None; open(D+'/run/mount-0.pid','w').write(str(n.pid))
        inos={}
        for p,(fd,again,rd,_) in files.items():
            inos[p]=os.fstat(fd).st_ino
            if again: os.write(fd,b'b'*100)
            os.close(fd)
        time.sleep(3); ev=json.loads(baton('events','/v','--json'))['events']; bad=[]; lapses=0
        for p,(fd,again,rd,_) in files.items():
            mine=[e['event'] for e in ev if e['inode']==inos[p] and e['client']=='mount-0']; lapses+='abandon' in mine
            data=open(mnt(2)+('/v/r'+p.split('/')[-1] if then=='rename' else p),'rb').read()
            if mine[-1]!='write' or mine.count('write')!=1 or data!=b'a'*5000+b'b'*100*again: bad.append((p,mine,len(data)))
            if rd: os.close(rd)
        print(then,': lapses',lapses,'wrong',len(bad),'of',len(files),bad[:3],flush=True)
