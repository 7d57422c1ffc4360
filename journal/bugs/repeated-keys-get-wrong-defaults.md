# A key that a write changed twice got the wrong defaults

**Found by** model testers of loads and of transactions.

**How it showed.** A load committed a duplicate in a `SERIAL UNIQUE` column. Rows got a default that was set after their `COPY`. A valid load was
refused for a NULL in a column with a computed default.

**Cause.** Checks took a new key's first default, and engines its last. The nodes that settle repeated keys knew only the constant defaults of the
commit's moment, and any NULL was taken for a missing computed one.

**Fix.** Where defaults are computed or have changed, the gateway stages the final rows of repeated keys before any check (`Refold`), with each
stream's own defaults (`FormerDefaults`). A row that is deleted and added again gets its computed default. Within one statement of a write that is not
shared, the last row stands by itself.

**Test.** `DefaultsOfWritesTest`.

**Cost.** The commit of a shared write that leaves out a column with a computed default reads its staged keys back.
