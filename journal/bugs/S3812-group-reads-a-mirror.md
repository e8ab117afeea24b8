# S3812: the group of a mirror's directory could read every file

**Found by** an independent test of access rules. Below a setgid directory, a member of its group found the bytes of a file of mode 0600.

**Cause.** A directory store lets its group in, and the mirror did not close its top.

**Rule.** A copy is no more open than its most private file.

**Fix.** A new mirror's directory has the mode 0700 before anything is put into it. An older one is closed when a machine first runs it.

**Cost.** An operator who wants a group to restore must open the directory again, once.

**Test.** `testing/cases/play S3812`.
