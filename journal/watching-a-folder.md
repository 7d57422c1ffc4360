# Watching a folder

## The problem

Loaders deliver every two minutes. A script around `load` pays a JVM's start each time, and has to get labels, order and
crashes right by itself. `load --watch` must make each delivery one delta, exactly once and in order, whatever dies.

## What was chosen

The cluster already commits a label at most once, so the folder only has to give each delivery the same label after any crash, and
never forget one. A delivery is renamed to `_loading`, loaded, noted as the last, and renamed to `_loaded`. A loader that starts finds it in
`_loading`, repeats the load, and is told the earlier delta if there was one.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Load it where it lies? | No, from `_loading` | Another file renamed over it meanwhile would be moved away unloaded. And after a crash, an earlier name could pass one that had committed |
| What is in the label? | A random id kept in the folder, and the name | The table and the name alone would confuse two feeds that both name files by the time. The folder's path differs between machines |
| Where is the last name? | In the folder | `max(label)` in `sys.deltas` reads the whole history, and `_loaded` is the user's to empty |
| After a bad file? | Later files wait | Each is a change to what the bad one would have left, and the mended file could then only be loaded out of order |
| What lets them go on? | A mended file of that name, or deleting the `.error` | Were it the absence of the bad file, taking it away to mend it would release them |
| Two instances? | A file lock; the second stands by | Racing is safe for the labels, but each rename would need a rule for having lost. The price: a frozen instance blocks until it is killed |
| Notice or poll? | Poll, every 20 ms | inotify does not see another machine's renames on a share, so polling is needed anyway |

A listing of a folder is not a snapshot: it can show `002` and miss `001`, which was renamed in just before. So a name counts only once a second
listing shows nothing earlier.

## Knowing that a file is whole

A file that is copied straight into the folder breaks the contract, but people do it. Three rounds of guessing each saved half of one:

| Guess | What beat it |
| --- | --- |
| A ctime past the mtime means a rename; any other file must be quiet for a second | `slow_query > incoming/006.csv`, and a `chown` of an open file |
| `/proc` shows no writer | Another user, another machine, or a container |
| No write was noticed under its name | A write from before the loader started |

A file that is renamed in the tick of its last write has the same bytes and times as one whose writer has paused. So nothing in the file can tell, and the loader now asks for proof.

| Proof | Taken | Why |
| --- | --- | --- |
| inotify's `IN_MOVED_TO` | Yes | Called directly, since Java's `WatchService` reports a rename and a `mkdir` alike. It is noted on disk with the stamp, by a thread of its own, so a backlog survives a restart. An overflow drops only what is not noted yet |
| A marker file | Yes | It works on any file system and with no loader running. It must be empty, so that a producer who renames to `.done` loses nothing |
| Parquet's closing magic | Yes | No prefix of a file also has a footer that parses. It assumes writing from front to back |
| The end of gzip or Zstandard | No | `bgzip`, `pzstd` and `gzip >>` write members, and the file is valid after each |
| A last line break | No | Writers flush at the ends of rows |
| `_SUCCESS` in a folder | No | `rsync` copies it before `part-0` |
| A lease, which sees every local writer | No | A writer that died, or that appends with `>>`, has the file closed |
| A lease together with a ctime past the mtime | No | A `chmod` of what such a writer left looks the same. The folder's own mtime could vouch only for its last rename, never for a backlog |

The cost: a text file that is renamed in while no loader listens, or from another machine, now waits. `--assume-whole` restores that for those who can promise it.

## Bad files

A file is bad only by errors of its content (classes 22, 23, 0A and 54, a type mismatch, or being unreadable here). A missing table, a revoked right
or a full disk is waited out, since setting a good file aside would stop the feed until somebody came.
