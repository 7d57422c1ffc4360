# A second recovery answered deltas that the first had refused

**Seen.** By reading; no run met it, and no release had it.

**Cause.** A recovery that no node answers keeps the last deltas of its log, but refuses reads at their numbers, since another leader may have given those to other writes. The engine nodes
then apply them. A second recovery, from a copy of the same folder, asked those nodes, and took their having the deltas for proof that they had committed.

**Fix.** A node's word counts only up to what the recovery that it followed had confirmed. It already stores that with its lineage.

**Test.** `WitnessesTest`.
