# `RESTORE` blanked or kept values by guessing from defaults

**Found by** a model's review of the design, and a model's fuzzer.

**How it showed.** One transaction added a random token and dropped its default: a restore set every token to NULL. After a tenant's default had changed, it deleted
the old row and kept another tenant's. A second restore to the same delta drew a serial again. `REVERT` shared the first fault.

A later review found that a value from the rest of a restore's own write survived the next restore, and that a rebuild or a rename between two made the second draw again.

**Cause.** How a column had been filled was read from its default at the end of the delta that added it, or from today's.

**Fix.** [The catalog records it, and rows are paired by history](../column-fillings.md).

**Tests.** `FillingsTest`, `RandomRestoresTest`.
