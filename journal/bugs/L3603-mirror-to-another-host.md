# L3603: a mirror to `host:/path` went into the working directory

**Found by** an independent test that followed the manual as a newcomer. It made a folder `backup01:`, and reported success.

**Cause.** All that had no `://` was taken for a path.

**Rule.** What could be meant in two ways is refused.

**Fix.** The one parser of store URLs refuses a first name with a colon or that begins with `~`, `$` or a backslash, `file://HOST`, a space at an end and control characters. No new store is made at `//HOST/SHARE`.

**Cost.** A store that really has such a name is written with `./` before it, or with `/` after it.

**Test.** `testing/cases/play L3603`. `l3603_` in `io/store/src/url.rs`.
