# Damage to the last record of the catalog's log could pass for a torn write

**Found by** the model that taught the start gate to [see damage](damaged-log-counts-as-whole.md). It was shown on log files, but not on real processes.

**How it showed.** One flipped bit made a last record's length reach beyond the written bytes. The member counted as whole without an entry that it had acknowledged, so with one more bad disk that commit could be lost in silence.
So it did for any damage to a last record whose checksum ends in a zero byte.

**Cause.** `LogDamage` took every record that ends after the file's last nonzero byte for one that a crash had cut short.

**Fix.** Such a record is torn only if all that was written of it agrees: its length with that of the entry's own fields, and any bytes of its checksum with the entry. Those fields also find and count the records whose lengths are damaged.

Damage that leaves just what a crash could have left, such as zeros over the end of the file, is an old disk to the gate. Engine nodes' logs are not concerned: they treat torn and damaged ends alike, and fetch what the catalog says is missing.

**Test.** `LogFilesTest` flips every bit of a log, and tears it at every byte.
