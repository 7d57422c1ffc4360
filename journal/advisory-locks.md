# Advisory locks across gateways

**Problem.** Flyway and Prisma take an advisory lock before they migrate, so that two instances of a service do not both run a migration. Those instances
reach different gateways, which share nothing but the catalog. In PostgreSQL a lock and its connection end together, so no client writes after losing one.

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
| --- | --- |
| A table in each gateway | Not exclusive |
| One gateway owns each key, by a hash | No log entry, but needs leases and a handover when that gateway pauses: a second consensus |
| An open write that holds a name | Has an owner and a cleanup already. But it shows in `sys.writes`, has no shared mode, and `cancel_write` would take it away |
| Holders in the catalog, and waiters that retry | Every release wakes every waiter into the log. Nobody is first, and no deadlock is seen |
| Holders and waiters in the catalog | Chosen |

An entry's index is its place in the queue, so order, `pg_locks` and the search for a circle all read one map. The gateway counts repeated locks and savepoints itself,
and the catalog hears only of the first and the last. A lost reply leaves a lock that no session owns, which the gateway releases as it does an orphaned write.

## A paused gateway

The entry that marks a gateway down frees its locks and ends its open writes. When the gateway wakes, its client may send a statement before the gateway has heard.
A single `INSERT` opens and commits in one entry from the state at hand, so nothing would have stopped it. A session with a lock therefore opens its write first, which makes the gateway catch up, and then
checks its locks. Any later mark ends that write. Sessions without a lock pay one comparison.

## Process ids

Each gateway counted from 1, so `pg_terminate_backend(7)` was ambiguous. Random ids of 31 bits would collide in 2% of clusters with 10,000 sessions. The catalog now gives a
gateway a number at its first start, and that is the top of each id.
