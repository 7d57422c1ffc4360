# A node that had just been started was taken for stopped

**Found by** a model reading `NodeProcess.start`, and then shown by the test below, in about one start of a hundred on a busy machine.

**Cause.** A node's process is recognised by its command line. `start` returned while the forked shell had yet to become Java, and during
`exec` a process has no command line. `cluster up` could then say "has stopped", or a second `start` run the node twice.

**Fix.** `start` returns once the process is Java, or is gone. The shell writes `pid` itself, so an interrupted command leaves no node without one.

**Test.** `NodeProcessTest`, which failed before at its 99th start. It depends on timing to fail, but not to pass.

**Cost.** A few milliseconds for each node.
