# Long appends in several settings: the file must hold exactly what the calls returned.
from lib import *
import threading, mmap, ctypes, resource
libc=ctypes.CDLL(None,use_errno=True); libc.write.argtypes=[ctypes.c_int,ctypes.c_void_p,ctypes.c_size_t]; libc.write.restype=ctypes.c_ssize_t
libc.mprotect.argtypes=[ctypes.c_void_p,ctypes.c_size_t,ctypes.c_int]
M=1<<20
def arm(name,body,rounds=10):
    bad=[]
    for n in range(rounds):
        p=f'/{name}{n}'; fd=os.open(mnt(0)+p,os.O_WRONLY|os.O_CREAT|os.O_APPEND); want=body(fd); os.fsync(fd); os.close(fd)
        got=open(mnt(1)+p,'rb').read(); os.unlink(mnt(1)+p)
        if got!=want: bad.append((len(want),len(got)))
    print(name,': wrong in',len(bad),'of',rounds,'(returned, stored)',bad[:3],flush=True)
def plain(fd):
    d=os.urandom(8*M); n=os.write(fd,d); os.write(fd,b'tail'); return d[:n]+b'tail'
def beside(act):
    def body(fd):
        stop=[]; t=threading.Thread(target=lambda:[act() for _ in iter(lambda:bool(stop),True)]); t.start()
        try: return plain(fd)
        finally: stop.append(1); t.join()
    return body
null=os.open('/dev/null',os.O_WRONLY)
def guard(fd):
    m=mmap.mmap(-1,4*M); d=os.urandom(4*M); m[:]=d; a=ctypes.addressof(ctypes.c_char.from_buffer(m)); libc.mprotect(a+2*M+8192,4096,0)
    out=b''
    for _ in range(2): out+=d[:max(0,libc.write(fd,a,4*M))]
    os.write(fd,b'tail'); return out+b'tail'
def limit(fd):
    signal.signal(signal.SIGXFSZ,signal.SIG_IGN); d=os.urandom(4*M); resource.setrlimit(resource.RLIMIT_FSIZE,(2*M,-1)); n=os.write(fd,d); resource.setrlimit(resource.RLIMIT_FSIZE,(-1,-1))
    os.write(fd,b'tail'); return d[:n]+b'tail'
def vec(fd):
    ds=[os.urandom(k) for k in [5000]*700+[M]]; n=os.writev(fd,ds); n2=os.writev(fd,ds); return b''.join(ds)[:n]+b''.join(ds)[:n2]
def alarms(fd):
    signal.signal(signal.SIGALRM,lambda *a:0); signal.setitimer(0,.0005,.0005)
    try: return plain(fd)
    finally: signal.setitimer(0,0)
with cluster():
    arm('alone',plain); arm('beside-a-writing-thread',beside(lambda:os.write(null,b'x'))); arm('beside-a-spawning-thread',beside(lambda:subprocess.run(['/bin/echo'],stdout=null)))
    arm('guard-page',guard); arm('rlimit',limit); arm('writev',vec); arm('signals',alarms)
