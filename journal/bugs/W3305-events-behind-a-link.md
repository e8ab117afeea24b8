# W3305: the events of a path vanish once a symbolic link has its name

**Found by** an independent test of backups and events.

**How it showed.** A shot was removed, and a link to its successor took its name. `baton events /moana/shot010 --only remove` printed nothing, and exited with 0.

**Cause.** The command followed today's links, and asked for the path that they lead to. Events have the paths of their own time.

**Rule.** The path counts as it is written, whatever is there today.

**Fix.** `Subject::find` takes the path as written, also past a link that dangles or leaves the file system, and past a name that is now a file. Where Linux would follow a link, above the last name or before a last slash, the reader also gets the path that it leads to, and the command says so.

| Option | Verdict |
|---|---|
| Refuse any link above the last name | It breaks `events /moana/latest/frames`, and one could not ask for a path below an old shot |
| Follow those links, and say so | The removals below the old shot would still be missing |
| **Show both paths** | Chosen. Each line has its own path, so none misleads |

**Cost.** `baton events /moana/latest` now shows the link's own events. `/moana/latest/` shows what it did before.

**Test.** `events_of_a_path_stay_when_a_link_takes_its_name`.
