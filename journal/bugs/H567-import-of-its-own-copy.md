# H567: `import` copied its own copy without end

**Found by** an independent test of the operator's tools.

**How it showed.** A local source had a mount of the target's file system in it. The copy grew ever deeper.

**Cause.** Only the source's top was compared with the target.

**Fix.** Each directory of the source that lies in a batonfs mount is compared, by identity, with its copy and those above that. One that is among them is left out and reported.

**What it costs.** One `statx` for each directory. A view through NFS or an overlay has no such identity, and is not noticed.

**Test.** `source_of_an_import_has_a_mount_of_its_target`.
