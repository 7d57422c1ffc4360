# The catalog's history is never trimmed, and is read whole at each start

**Found by** the model tester who read the design, as a lead. It is no bug at Kestrel's size, and nothing was changed.

A write every two minutes makes 1.8 million deltas in seven years. `journal/control-plane-growth.md` measured five million: 177 MB of heap for three members, and a restart
in under a second from cached files. That was not measured again. A start checks one file at a time, and keeps one time for each 16,384 deltas and 8 bytes for 512 labels.
So the heap does not end a member, but the disk and the time of a start do grow with the deltas.
