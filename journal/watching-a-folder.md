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

A file that is copied straight into the folder breaks the contract, but people do it. Waiting for every file to be quiet would add that wait to each
delta. A rename moves a file's ctime past its mtime, so only files whose two times are equal wait a second. Any file whose size or mtime has changed by
the commit is read again. That was not enough: `slow_query > incoming/006.csv` made an empty delta, and its rows were lost without a word. Such a file now also waits while
`/proc` shows a writer, and is reported if it grows afterwards. A lease would see every local writer, but needs the file's owner, and breaking it signals the JVM.

A file is bad only by errors of its content (classes 22, 23, 0A and 54, a type mismatch, or being unreadable here). A missing table, a revoked right
or a full disk is waited out, since setting a good file aside would stop the feed until somebody came.
