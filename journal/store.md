# Store

Figures are real processes on a 32-core virtual machine that was also compiling (load average 40 to
200), with ext4 without a journal on a virtio disk. They come from `store_benchmark`.

## One sync on the critical path

WAL mode with `synchronous=FULL` syncs once per commit, except in three cases: the first commit of a
connection also syncs the directory, the first after a checkpoint also syncs the log header, and an
automatic checkpoint runs inside the commit that triggers it. A host's first alert would meet the first
two. The store therefore makes a dummy commit at open and after each checkpoint, and checkpoints only
after a commit has been reported. A single commit takes 0.5 ms.

## 1,000 agents on one disk

Time until 1,000 stores have each committed one alert, started together. Each figure is the median of
three; the variants alternated.

| Variant | ms |
|---|---|
| Appending to the log (chosen) | 74, 115, 128 |
| Log filled with 256 KiB of zeros in advance, so that a commit changes no metadata | 125, 109, 109 |
| The same with 1 KiB pages | 141, 133, 105 |
| Floor, measured separately with threads: one 4 KiB overwrite and `fdatasync` | 60 to 78 |

Preallocation was expected to win and showed no gain beyond the noise, so it was removed. It may still
help on a journalling file system, which was not measured. On one shared disk the syncs are a third of
a 300 ms budget; on separate machines they are negligible.

A wrong turn: the first benchmark used 1,000 threads and reported 280 to 300 ms for the first two
variants. Agents are processes, and with processes most of that time disappeared.

## Damage

SQLite's `integrity_check` does not cover the content of rows, and one changed byte in a filter could
block benign traffic. Rows therefore have a checksum, and all are verified at open. With 10,000 alerts
of 1 KB and filters of 3 KB, opening, verifying and reading everything takes 145 ms from the page cache
and leaves 0.6 MB on the heap. Verifying lazily would be faster, but would find damage after the host
has begun to serve.

A test that changes each byte of the file header found one (the write version) after which SQLite
passes every check but opens the file read-only, so saving would have failed for ever. That now counts
as damage.

## Full disk at start

WAL mode needs a 32 KiB index file, so a full disk can prevent saved filters from loading. The
`unix-excl` VFS keeps the index in memory, but locks out every other reader, such as an audit with
`sqlite3`. It is therefore only the fallback.

## Failed fixes of damage up to 0.5.0

| Attempt | Result |
|---|---|
| Any damage starts an empty store | A host served without its filters and looked healthy. SQLite also reports a failed read as `SQLITE_CORRUPT`, so one EIO did that. |
| Salvage the intact rows through memory | After damage on a full disk, the next start had no filter. |
| Salvage only alerts that have a filter | Damage to a filter cost its intact alert, and a variant gained control. |
| Trust the write-ahead log | SQLite silently drops it from the first invalid frame on, so one bit lost every filter since the start. |
| Every version from 2 to 255 is a later release | One flipped bit kept the agent from starting. |
