# L730: `import --replace` replaced files of its own source

**Found by** an audit of the commands that overwrite anything, and by an independent test of the operator's tools (L647).

**How it showed.** `import /film/show/delivery /show --replace` copied `delivery/delivery/frame` over `delivery/frame`.

**Cause.** A target inside the source was refused, but nothing watched a source inside the target.

**Fix.** A directory whose copy would be the source's top, or a mount in the source, is left out and reported. It shares its check, and its cost, with [H567](H567-import-of-its-own-copy.md).

**Test.** `import_replaces_files_of_its_own_source`.
