# W643: `import -x` of an overlay copied no file, and succeeded

**Found by** an independent test of the operator's tools.

**Cause.** Every name's device was compared with the top's. On an overlay of two file systems, only directories have the same.

**Fix.** Only directories are compared. So a single file that is bind-mounted in the source is now copied.

**Test.** `import_of_one_file_system_leaves_out_a_file_with_another_device`.
