# `cargo install --git` built another program than `make`

## The problem
`.cargo/config.toml` set two variables for the C libraries' build scripts, and `cargo install --git` reads no such file. Its server therefore had mimalloc's large pages, with which
[four servers grew to 1.9 GB in place of 0.9](moving-under-load.md#memory-that-grew-for-seven-minutes). Each of its processes also [measured the processor's jitter](slow-starts.md) for AWS-LC.
Neither crate has a feature for its setting, and a manifest cannot give a dependency's build script a variable.

## The allocator
| Option | Outcome |
|---|---|
| Refuse to build without the variable | Not built: the command would still not work |
| mimalloc 2, or sending those sizes to glibc | Not built: every figure of memory and speed would have had to be taken again |
| *Chosen:* `build.rs` compiles the crate's own copy of the source with the setting, and links it first | The same allocator as before. In a program from `cargo install --git`, `mi_good_size` compares with 64 KiB, as in `make`'s |

It costs one more compilation of one C file whenever that script runs, which in a release build is after each commit.

## The entropy
| Option | Outcome |
|---|---|
| `ring` in place of AWS-LC | Not built: it has no post-quantum key exchange |
| Replacing the library's internal symbols | Not built: an update could break the seeding of keys without a word |
| *Chosen:* the library's default, and a session's secret straight from the kernel | Only a process that uses TLS measures the jitter |

| Processor time of `baton where /`, mean of 20, on a busy machine | With the variable | Without |
|---|---:|---:|
| Without TLS | 11 ms | 15 ms, of which 4.6 in the program, against 4.0 |
| With TLS | 21 ms | 54 ms |

So every process with TLS pays about 33 ms once. In return its keys no longer rest on the kernel's generator alone. The slow starts that led to the variable were of emulated clusters without TLS.
A build that wants the 33 ms back can set `AWS_LC_SYS_NO_JITTER_ENTROPY=1`.

The file is gone, so both builds are the same by construction, and a test fails if such settings return.
