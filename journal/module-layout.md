# A layout that shows the design

## The problem

Twenty-six modules lay side by side, and their names hid the boxes of the architecture. Counting lines and imports showed three
with two jobs. `engine-api` was 290 lines of interface and 4,800 of storage code, so the executor depended on a merge policy.
`cli` held the server's wiring, the backup's request handlers and the loader, and the architecture test had no row for it.
`coordinator` held the supervisor, which runs on other machines than the rest of it. The worst effect was on reasoning: nothing
said that the row and memory engines were one storage layer, and the scrub counted them as two votes
([families-of-engines.md](families-of-engines.md)).

## What we chose

Nine folders, one for each box, with the shared storage layers named as modules of their own under `engines/`. The package
graph decided where the cuts could go. Only three classes had to change package to leave it without a cycle: `Scrub`, which
the gateway starts too, and `Operator` with its methods, which both the commands and the backup call.

| Option | Verdict |
| --- | --- |
| `node-api` under `base/` | No: it depends on the catalog and the engine interface, so it lies under `storage/` |
| The benchmark's workload as a test module | No: `demo` ships, and uses it |
| `Copy` renamed to `ShardCopy` | No: plug-ins implement it by that name |
| Splitting a node's health out of `console` | Not done. An engine node's readiness check still depends on the gateway's module |
| Moving after the fixes | We moved first. It was the only moment with no edit open, and a script did it in one commit |

Stored records name the cases of sealed interfaces by their simple names, so a rename can change a format. None of the
renamed classes was such a case, which the format 1 folders confirm.
