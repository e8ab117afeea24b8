# W4501, P4502, W4503: what the first tethers missed

**Found by** an independent test of the fix of W3502.

**W4501.** 128 processes mapped one file of 800 MiB, which is below the limit for a tether. Their mount was frozen, and a mapping showed the old byte for up to 3 s after another mount's sync. A drop must unmap each page from every process, and the deputy took 4 to 8 s of processor time, against 0.6 s for one mapper.
The burden now counts a twelfth more for each further handle of a file, since each may be a process's mapping. Processes that have inherited one mapping by `fork` share its handle, and Linux tells of neither. The size of the machine's page tables would bound them, but counts anonymous memory too, and would tether everything on a render node.
So while a file of 4 MiB or more stays open, the mount counts its mappers in `/proc`, and takes the greater number. That can only make it more careful. Each count is followed by a rest of 200 times its processor time, so it takes at most 0.5% of a core. `sync_overtakes_a_mapping_that_many_processes_have_inherited` failed before.
What stays open is the time until the next count, and processes that a mount in a container cannot see. No count can close the first: a process can fork after its mount has fallen silent. Only a tether on every file that may be mapped would, and P4502 shows what that costs.
The cost is that a file which many processes have open is tethered sooner, and less of it stays cached, even if none maps it.

**P4502.** A mount with 1,000 files of 1 MiB open tethered some, so their writer waited 19 s for it, where 0.3.0 took 1.6 s. A file with under 4 MiB cached is now never tethered, and loses its pages instead. So a mount keeps only about 1 GiB of the pages of small files that are open.

**W4503.** A tethered file that moved to a server of 0.3.0 lost the longer wait. To have its mount shed it then would not do, since a takeover can bring it there while the mount is silent. So no shard tethers a hold while any listed server has last spoken wire 20, and mounts shed those pages from the start. The story `no_hold_is_tethered_beside_a_server_that_would_not_wait_for_it` shows the refusal.
What is left is a server of 0.3.0 that comes after the tether, or that this server has not yet reached. No level locks such a server out. To count every server that has not been reached as old would cut all mounts down to 1 GiB whenever a server restarts while another is down.

`testing/cases/mappings/large.py` has a case for each of the first two, which failed before.
