# P3209. A failed replacement ended open files that had lost their names

An independent test of mounts found it. It is fixed.

The old process stood still for 20 s for a new one that was stuck. A texture that it had open, and that another mount had replaced, then gave `ESTALE`.
The limit on standing still counted only claims, and the hold that keeps a nameless file is none. The rule is that **a replacement that fails changes nothing.**

`Core::sure_until` now counts every hold. It also ends within three quarters of a write lease, for the open file that loses its name just then, and has no hold yet. With the margin, the old process stands still for half a write lease at most.
A fixed limit of a few seconds would have failed good replacements on a starved machine.

The cost is that a new process has 10 s to take over, and not 20. The case is `failed_replacement_ends_an_open_file_that_has_no_name`.
