# W3602: the last slash of a path was passed over

## How it showed
A newcomer's test ran `baton clone latest/ v002`, as a shell completes it. The copy was a link, and work on it overwrote the published version. `restore --only latest/` and `du latest/` saw only the link, and `clone FILE new/` made a file.

## Cause
`Path` drops a final `/` and `/.`, and only `rm` looked at what was typed.

## The rule and the fix
Such a path names a directory or nothing. `object::check_the_ending` refuses anything else, in `Object::find` and in the two walks of snapshots. A lone file is not copied to such a path.

The commands on trees refuse the link, and do not follow it as Linux would. They follow no link of the file system in the middle of a path either, because a user could steer root's `--replace` or `rm` by one. The commands that follow links do so here too.

## Test
The case `last_slash_of_a_path_is_passed_over`.
