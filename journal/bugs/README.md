# Bugs that lost data or answered wrongly

Each file is one bug: what was seen, the cause, the fix and its test. Those that are open are in the README's known issues and limits.
Files whose names begin with a number or with `new-` mostly date from [format 2](../bugs-of-format-2.md), and may name mechanisms that have since been replaced:

| Mechanism | Replaced by |
| --- | --- |
| Pending and early definitions, and taking them back | [A branch of the catalog for each write](../definitions-in-a-branch.md) |
| Savepoints only before the first change | [Streams that can be discarded](../savepoints.md) |
| Recovery that reused numbers, and made up for lost deletions | [Recovery that only goes forwards](../recover-forwards.md) |
| Doubts about the clocks in gossip and a file | [Doubts in the log](../doubts-in-the-log.md) |

## Leads that nobody has tried

- An apply checks a server's token only before and after.
- A scan in key order of the column or analytic engine holds a long row of each run, so dozens of unmerged ones could still get 53200 on a small node.
