# Open files

A column node held 10,551 descriptors for five busy tables: every engine keeps each data file open, and small writes
make many files. Sixty tables would have stopped it.

The bound is in `LocalDisk`, so that no engine knows of it. What was considered, none of it measured:

| Option | Why not |
| --- | --- |
| Open a file for each read | Two more system calls on each lookup, and a file that a merge deletes is lost to running scans |
| Map the files | Trades the limit on descriptors for that on mappings, and a bad disk becomes a signal |
| An exact LRU list | Every read would take one shared lock |

So each file has a count of the calls that are using it and a "used" bit, and a clock shuts idle files when another
opens. A read costs two atomic steps on its own file.

A shut file is found again by name. Deleting or replacing a name therefore first opens its files, which then stay open;
they are as many as the running scans hold. A rename takes its open files along. If another program takes a file away,
reopening it is `DAMAGED`, and the copy is rebuilt.

`OpenFilesTest` keeps 2,000 files open under a limit of 128.
