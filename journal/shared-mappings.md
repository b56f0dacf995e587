# Writes to a selection's files through a shared mapping

**Problem.** A worker takes a file's checksum once, and then compares only its timestamp, before and after each call of the plug-in.
A store through a shared mapping sets the timestamp only if it faults. A page that was already dirty when the worker started is writable,
so a store to it changed verdicts while the ledger named the old contents. [attack-menu](bugs/attack-menu.md) had found this by reading.
The two tests `test_give_no_verdict_from_*_written_through_mapping` failed before the fix.

## Options

For file systems with writeback, only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| A checksum for each event | Exact except for a write that is undone, but it reads every file for every event |
| A periodic checksum, or inotify's `IN_CLOSE_WRITE` | Reports the write after the wrong verdicts are committed |
| A read lease | Excludes every writer, but needs the file's owner or `CAP_LEASE`, which a service lacks for system libraries |
| Private copies | The selection opens its files by path, so they need a mount namespace, and memory or disk for each file |
| `sync_file_range` | Saves the device's flush, but acts on the page cache of the opened inode, which on overlayfs is not the one that has the pages |
| **`fdatasync` before the checksum** | Chosen. Writeback write-protects each mapped page, so the next store faults and sets the timestamp first |

The order is: read the timestamp, wait 20 ms so that a later fault sets another one, `fdatasync`, take the checksum.
The check after a `touch` does the same. Otherwise a store of an equal byte would pass it and leave the page writable.

**Cost.** Nothing for an event. A worker that calls `create` waits 20 ms if it has `selection.files`, and 20 ms if it has dependencies, and syncs each file once.

## Which file systems it covers

Whether a second store to a dirty page changed the modification time, on one host:

| File system | Without `fdatasync` | With it |
|---|---|---|
| ext4 | No | Yes |
| tmpfs | No | No |

## tmpfs

tmpfs has no writeback, and a read fault already maps its pages writable, so no store needs to set a timestamp.
The four tmpfs cases of the two tests gave wrong verdicts before `MemoryFileGuard`.

| Option | Result |
|---|---|
| Refuse such files | Stops every selection with a dependency on a diskless filter host |
| A read lease, with `F_GETLEASE` for each event | A writer's `open` blocks for 45 s while the workers are idle |
| **A read lease whose signal is `SIGKILL`** | Chosen. The kernel grants it only while nobody can write, and a writer's `open` returns only when the last worker is gone. No cost for an event |
| **A checksum before and after each call** | Chosen where the lease is refused. It misses only a store that is undone within one call |

A mapping holds the lease, because a forked worker reopens its read-only descriptors, which would drop it.

## Writes from another host

No check on the filter's host can exclude them. Take a process on the file server that has the file mapped and dirty. It stores a byte, the
selection reads that page, and the process restores the byte. If the client then drops the page, the file's attributes and contents are those of a history without the store,
so every check gives the same answer in both. A lease needs a delegation, which a server may always refuse. Asking the server for attributes around each call
would catch ordinary writes, at two requests for each file and event: 20 million a second for 100 libraries at 100 kHz. Only a private copy avoids the question, and
the selection opens its files by path, so that needs the privilege to mount. The manual therefore states the rule: replace by a rename.

## An overlay on tmpfs

overlayfs hides the type of its layers, so such a file got neither writeback nor a guard. The `overlay` cases of both tests gave wrong verdicts. Only the last option was built.

| Option | Result |
|---|---|
| Guard every file on an overlay | A mapping refers to the layer's file, so a lease on the overlay's file misses it. Every container would read all libraries twice for each event |
| `upperdir` in the mount table | A container cannot reach that path |
| Guard the files that have no extent map | Also those of a squashfs layer, which is every library of a diskless host |
| The change of `Pss_Shmem` when a page is mapped | Other processes change it too, and a page that five of them share rounds to 0 |
| **Flush, and then look for a dirty page in `smaps`** | Chosen. It tests the property that the timestamps need. A file with an extent map skips it |

## Suspicions without a test

A writer might stall inside its page fault, after it has set the timestamp, until the checksum has read that page. And on an overlay, a tmpfs file might
have no dirty page yet if it was created by `ftruncate`, and its only writer has read each page through its mapping before the first store.
