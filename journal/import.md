# Importing, counting and removing trees

## The problem
A studio has two billion files on its old filer. One `rsync` into a mount copied 30 a second, and `rm -rf` removed 640. The target was 20,000 for each.

## Counting first
Through the client library, a small file with its owner and times takes a create, a flush and a release. Each is logged with a completion record, and the file has a hold and capabilities meanwhile.
A change costs a shard about 40 µs, so one shard could take about 8,000 files a second, and a new tree starts on one shard. That path was not built. Three operations were added instead, each on up to 128 names of one directory:

- `CreateMany` bears whole inodes, with their times and up to 16 KiB of data. It takes no hold.
- `UnlinkMany` removes files that were born in the directory, so it is never a transaction.
- `Scan` gives names with their inodes, and grants nothing. `ReadDir` would not do: it leaves out inodes that changed in the last second, which is all that an import wants to verify, and a walk of a whole show would push the farm's capabilities out of the table.

A batch is refused whole. The commands then try its names one by one, which also finds the one to blame.

## Resuming
| Option | Why not |
|---|---|
| A journal of finished directories | It is state to lose, and is wrong once the source changes |
| Temporary names, as `rsync` has | One more request a file, litter after a crash, and no room in a name of 255 bytes |
| **The copy says what is left** | Chosen |

A small file is whole or absent. A large one has mode 0 and an attribute with its source's version and how far it is verified; one `SetAttr` gives it its mode and times and removes that.
The first plan was to replace whatever differs, as `rsync` does. But a second pass would then destroy what an artist had saved since the first, so that takes `--replace`.

Hard links need a table, which can outgrow memory, since names outside the tree are never met. A staging directory in the copy would have survived a crash, but costs a transaction a link and falsifies link counts meanwhile.
So the table is a `redb` file that is thrown away. A second run rebuilds it, and joins two names whose copies match.

## Figures
Three servers with witnesses and the command shared four cores of a machine with a load of over 200. Source and store were in memory. Directories had 20 to 100 files, of 100 to 4,000 bytes.

| Files a second (the command's peak memory, MB) | 100,000 files | 1,000,000 |
|---|---|---|
| `import`, with reading back | 48,000 (168) | 39,000 (286) |
| `import` again | 126,000 (99) | 111,000 (191) |
| `du` | 560,000 (24) | 580,000 (30) |
| `rm` | 81,000 (26) | 71,000 (35) |

The servers spent 22 to 28 µs on an imported file, with write-back and witnesses. One file of 3 GiB went at 950 MB/s, with reading back.
Files of 17 to 100 KB take four requests, a store write and a store read each, and went at 2,900 a second. That profile is flat, and over half of it is the kernel switching between the threads of the directory store.

## What went wrong
`rustix` answers a query for the size of a list of attributes with zero, where libc gives the size. So the first import lost every attribute, and its verification agreed, since both used one reader.
The test caught it because it compares the trees with code of its own.

An import that met a full store left its unfinished files in `baton losses`, also after the next run had finished them. That run now ends their records.

## On RADOS
With TLS, two gateways and three daemons on the same four cores, `import` did 31,000 and 19,600 files a second at the two sizes, and `rm` 72,000 and 32,000.
The longer `rm` outlasts the life of an orphan, so it probably pays for the reaping that the shorter leaves behind. Files of 17 to 100 KB went at 580 a second.
