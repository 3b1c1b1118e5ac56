# Sharing interpreter library directories with replicas

**Problem.** An interpreter loads modules on demand, so a replica needs the whole library directory.
With a read-only bind mount it could also connect to a Unix socket there, write to a FIFO, race the
lock check, and read any data that the service keeps there. All four break P7.

## Sockets, FIFOs and locks

| Option | Result |
|---|---|
| Scan for sockets and cover them | Not built: it misses a socket that the service binds later. |
| Copy the directory, or bind each file | Not built: Python's standard library alone has over 1,000 files, for each worker. |
| Read-only overlayfs | Chosen. Each entry gets an inode of its own, to which the kernel ties listeners, pipes and locks. The page cache stays shared. |

The worker mounts each overlay once and its replicas bind it, which keeps within the kernel's stacking
depth of two inside a container. The tests pass as root and as `nobody`, also on Debian's 6.1.0-61
under QEMU's emulator. There are two costs. The kernel refuses a directory that contains a mount point;
no replica starts then, because falling back to a bind mount would silently reopen the hole. And an
overlay caches look-ups, so an upgrade on disk no longer reaches replicas at once.

## Data

Nothing marks a file as data. Sharing only files with a script's extension was rejected: packages load
templates, certificates and metadata on demand, and a replica without them refutes a true alert. The
builder instead hides what differs from the package in its permissions, and what the service opens for
writing while it starts. A whiteout, unlike a covering mount, still applies after the service has
replaced the file. Data that has the package's own permissions stays readable.

## Locks on the other shared files

Injected code can still race the monitor's lock check on programs, libraries, large listed files and
four devices. None of these remedies was built:

| Option | Why not |
|---|---|
| Copy the files | It unshares libc and the program between workers, and cannot cover the devices. |
| An overlay for each file's directory | It fails where the directory contains a mount point, and cannot cover the devices. |
| Skip every lock call of a threaded process | A replica would behave differently from a service that relies on locks. |
| Lock in the monitor, on a duplicate | POSIX locks belong to the calling process, and a blocking call would stop the worker. |

The lock is advisory and ends with the replay, so it delays only a service that locks one of those files.
