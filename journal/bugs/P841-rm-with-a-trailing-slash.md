# P841: `baton rm NAME/` removed a file

An independent test of the operator's tools found it. The path lost its slash when it was split into names, so the command removed a file or a symbolic link that Linux does not reach by that path.

`rm` now refuses a path that ends with a slash unless its last name is a directory.

The case is `rm_of_a_file_with_a_trailing_slash_removes_it`.
