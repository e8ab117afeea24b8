# P447: an import refused a file with over 1,022 extended attributes

**Found by** an independent test of the recipe for backups.

**How it showed.** A mount took 1,100 attributes, and `rsync` saved them, but `import` would not restore the file.

**Cause.** It applied the limit of a single create to the whole file.

**Fix.** A file or directory is born with as many as fit, and gets the rest one by one. Such a file is made under a private name, however small it is. Links and devices keep the limit.

**What it costs.** A request for each further attribute.

**Test.** `source_has_more_attributes_than_a_create_can`.
