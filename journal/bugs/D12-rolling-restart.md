# The manual offered a rolling restart for a change of release

**Found by** a model reading the journal.

**Already right.** The manual offers it only for a setting, a certificate or the JVM, and says that an upgrade stops the cluster.

**Rerun.** A setting was changed by the local recipe on eight nodes, one after another, beside a reader and a writer. None of 305 reads and 185 writes failed. A change of certificate was not tried.
