# Packed pages

## The problem
An empty file took 137 bytes of the store, so two billion would take 275 GB before replication. Forty of those bytes were two slots, eight the name's hash, and 27 three times that are nearly the same.
The aim was 40, with 20 to 100 files in a directory, and without making a cold lookup decode a whole page.

## The options
| Option | Why not |
|---|---|
| Zstandard over the plain page | An earlier sample gave 40 bytes on very regular names. Hashes do not compress, and a lookup would decompress 128 KiB |
| A compact form that is searched in place | Values would have to be rebuilt at each read, and everything above borrows them from the page. Not built |
| Ranged reads of a page | A directory of 100 files is 1.6 KB once packed. An index and a second round trip cost more than the rest of the object. Not built |
| Several small directories in one object | It would save the 4 KiB that RADOS takes for each, but 20 million heads are only 247 GB with three replicas. Moves, swaps and the counts of L19 all go by one head for each directory. Not built |
| **Sections that are unpacked on demand** | Chosen |

A section is unpacked into the old plain page, so nothing above the cache changed. Names lose their hash, and are sorted by inode number, which puts a frame next to the one before it.
Only names and other text go through Zstandard. An inode is 14 numbers, each compared with the last inode's or with its own neighbour, and the packer need not know what they mean.
Whatever it does not recognise is stored as it is, so the stamps and past keys of snapshots needed no change here.

## What it gave
`baton bench rate --kind fill --per-directory N` counts every object in the store. Its names have about 40 characters, one directory in ten has hashes for names, and each file has its own mtime.
The files of a batch share their ctime, as in an import.

| Files in a directory | Files | Store | Bytes a file |
|---|---|---|---|
| 100 | 2 million | directory | 15.8 |
| 100 | 20 million | directory | 15.2 |
| 100 | 2 million | RADOS | 15.9 |
| 20 | 1 million | directory | 28.2 |
| 20 | 10 million | directory | 25.2 |

These are the objects' lengths. A store that allocates 4 KiB at a time takes 41 bytes a file at 100 in a directory, and 205 at 20.

## What it costs
Unpacking was 13% of a server's time in a run of cold lookups, and packing 2% in a fill. A page that has been read takes the memory of both forms, so one that would not shrink by a quarter stays plain.
So does one under 2 KiB. The build now compiles Zstandard's C sources.

## The same in the log
On separate machines a fill waited for appends of 200 to 400 KB, which RADOS keeps in its database ([filling](filling.md)). A run of 16 or more puts in one directory is now logged as one packed page.
A checkpoint is still due by the unpacked bytes, or a replay would rebuild nine times as many dirty keys. Witnesses and checkpoints get plain edits as before.
A test shows under 20 bytes a file in the record, against over 80. What that gains on a slow store by itself was not measured.
