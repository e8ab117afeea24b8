# L840: `import` stripped the directories that were there

**Found by** an independent test of the operator's tools.

**How it showed.** A delivery was imported into a show, without `--replace`. A directory that both had lost an extended attribute and its default ACL, and went from mode 700 to 755. The command succeeded.

**Cause.** A resumed import must finish the directories of the last one, so `Import::finish` gave every old directory its source's attributes. Only files were held to the rule that nothing is taken away without `--replace`.

**Fix.** An unfinished directory has its source's mode and owner, and no attribute that the source lacks. Only such a one is finished. Any other is filled, keeps what it has, and is reported.
A destination that is empty and has no attributes, as a new volume, still takes the source's mode and owner. It gets them first, so that a second run finds it merely unfinished.

**Cost.** An import into a directory that differs now ends with an error, as for a file. So does a second run after a directory of the source has got another mode.

**What stays.** A directory that is finished gets its source's mtime, and any attribute that it lacks, even if others have used it since. Nothing tells it from one that an import has left unfinished.

**Tests.** `import_strips_the_attributes_of_a_directory_that_was_there`. `import_into_a_new_volume_is_refused_for_its_mode` guards the exception.
