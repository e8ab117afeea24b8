# A file that is removed or replaced soon after its close has no `write` event. No fault.
from lib import *
with cluster():
    baton('volume','create','/v','--events','1d'); v=mnt(0)+'/v'
    waits=[0,.02,.1,.2,.5,1.5]
    for by in 0,1:
      for w in waits:
        for n in range(6):
            p=f'/v/{by}-{w}-{n}'; fd=os.open(mnt(0)+p,os.O_WRONLY|os.O_CREAT); os.write(fd,b'x'*100); os.fsync(fd); os.close(fd); time.sleep(w); os.unlink(mnt(by)+p)
    time.sleep(3); ev=json.loads(baton('events','/v','--json'))['events']
    wrote={e['inode'] for e in ev if e['event']=='write'}
    for by in 0,1:
      for w in waits: print(f'removed by mount {by} {w} s after close: no write event for',sum(e['inode'] not in wrote for e in ev if e['event']=='create' and e['path'].startswith(f'/v/{by}-{w}-')),'of 6')
