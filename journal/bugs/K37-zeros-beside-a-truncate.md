# K37. A cached read gave zeros beside a truncate

The way to it that we could reproduce is fixed. The races that are left are open.

## How it showed
A `read` had found its page, and waited for its own buffer. Meanwhile the file was cut to 100 bytes on the same mount. The read returned 4,096 bytes, of which 3,996 were zeros that the file had never had.
A truncate on another mount did not have that effect.

## Cause
Linux fills the rest of a file's new last page with zeros, and a reader holds no lock. Another mount's truncate has the page dropped first, so the reader keeps its old bytes. Our own did not.

## Fix
A truncate drops that page before it is answered. If the page is dirty, the drop waits with the page locked, and so still comes first.

## What is left
- Nothing shows that a drop has locked its page. So if the file could be stored into, or a fetch is in hand, the truncate waits only 50 ms. A page that is fetched just then is not dropped either.
- A reader that is interrupted between finding a growing file's last page and looking at the size gets that page's padding (`filemap_read`). It makes no request in between, and we have never seen it.
- A truncate gives up waiting for other mounts after 0.25 s if they are waiting for it.

All would end if every descriptor bypassed the page cache. Each small read would then be a request, and before Linux 6.6 nothing could be mapped shared.

## Cost
A truncate into a cached page sends one more notice, and takes 50 ms longer if that page is dirty.

## Tests
The case `read_beside_a_truncate_gives_zeros`. `read_beside_the_truncate_of_a_dirty_page_gives_zeros` rests on those 50 ms, and is expected to fail sometimes.

## Attack
A mapping was filled, cut and lengthened 165 times beside `sendfile` and another mount's reads, while its mount was stopped for up to 0.12 s at a time, so that the 50 ms could run out.
No store before a cut was lost, none beyond it came back, and no truncate took over half a second.
