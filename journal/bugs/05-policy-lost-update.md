# Setting one history policy undid the other

**Found by** the model tester of history and schema change.

**How it showed.** Two connections set `retain_history` and `hot_history` at once. Both succeeded, the old `retain_history` came back, and
history was deleted by it.

**Cause.** The gateway filled in the policy that the statement did not name from the state that it had read.

**Fix.** `SetPolicies` says which policies it leaves alone. Reading every other command for the same mistake found three more, none of them
reproduced on real processes:

| Command | What could change under it | Now |
| --- | --- | --- |
| `Grant`, `SetOwner` | A dropped view's id passes to the next view, which then got the right | Carries the names |
| `CreateView` | A view that it reads is dropped and made again with other columns | Carries those columns |
| `As` | The user is dropped, and another takes the name | Carries a stamp, as a write's open does |

The rest name things by ids that are never used again, are resolved inside the entry, or already carry an epoch, a boot or a decision's index.

**Tests.** `StaleCommandsTest`. Each case was seen to fail with the new fields present and the rules unchanged.

**Rerun.** `history/policy-lost-update`: exit 1 before, exit 0 after.

**Cost.** New components of format 2 in five commands. Entries of format 1 replay as they did.
