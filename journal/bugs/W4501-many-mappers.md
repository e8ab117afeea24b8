# W4501, P4502, W4503: what the first tethers missed

**Found by** an independent test of the fix of W3502.

**W4501.** 128 processes mapped one file of 800 MiB, which is below the limit for a tether. Their mount was frozen, and a mapping showed the old byte for up to 3 s after another mount's sync. A drop must unmap each page from every process, and the deputy took 4 to 8 s of processor time, against 0.6 s for one mapper.
The burden now counts a twelfth more for each further handle of a file, since each may be a process's mapping. Processes that have inherited one mapping by `fork` share its handle, and Linux tells of neither, so that part stays open. The size of the machine's page tables would bound it, but counts anonymous memory too, and would tether everything on a render node.
The cost is that a file which many processes have open is tethered sooner, and less of it stays cached, even if none maps it.

**P4502.** A mount with 1,000 files of 1 MiB open tethered some, so their writer waited 19 s for it, where 0.3.0 took 1.6 s. A file with under 4 MiB cached is now never tethered, and loses its pages instead. So a mount keeps only about 1 GiB of the pages of small files that are open.

**W4503 is open, and lasts only while servers of 0.3.0 run.** A tethered file that moves to such a server loses the longer wait, and its mount does not shed it. The upgrade's steps put the servers before the mounts.

`testing/cases/mappings/large.py` has a case for each of the first two, which failed before.
