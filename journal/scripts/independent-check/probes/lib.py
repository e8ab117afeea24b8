# What the probes share. Run each as root, with BATON set to the program. dirattrs.py and guesses.py take a number of seconds.
import os, sys, subprocess, json, time, shutil, signal, contextlib
B=os.environ['BATON']; D=f'{os.environ.get("TMPDIR","/tmp")}/probe{os.getpid()}'; os.environ.update(BATON_CLUSTER=D, XDG_STATE_HOME=D+'.state')
def baton(*a, check=True, b=None):
    r=subprocess.run([b or B,*a],capture_output=True,text=True,timeout=120)
    if check and r.returncode: raise RuntimeError((a,r.stderr))
    return r.stdout
def pid(n): return int(open(f'{D}/run/{n}.pid').read())
def mnt(n): return f'{D}/mnt/{n}'
@contextlib.contextmanager
def cluster(*a, b=None):
    baton('up',D,*a,b=b)
    try: yield
    finally:
        for f in os.listdir(D+'/run'):
            with contextlib.suppress(Exception):
                p=pid(f[:-4])
                if D in open(f'/proc/{p}/cmdline').read(): os.kill(p,9)
        time.sleep(.3)
        for m in os.listdir(D+'/mnt'): subprocess.run(['umount','-l','-c',f'{D}/mnt/{m}'],capture_output=True)
        shutil.rmtree(D,ignore_errors=True); shutil.rmtree(D+'.state',ignore_errors=True)
