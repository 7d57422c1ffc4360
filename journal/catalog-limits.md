# Which of the catalog's limits are bugs

Several faults of the catalog and of healing had been written down as limits. Each was looked at again, by a model.

## Fixed

| Fault | |
| --- | --- |
| Four of five members start without a delta | [Entry](bugs/four-of-five-loses-a-delta.md) |
| Readers see a commit that is in one zone | [Entry](bugs/commit-shown-in-one-zone.md) |
| `CHECK TABLE` skips a silent node | [Entry](bugs/check-table-skips-silent-node.md) |
| Purged rows stay in the log after a snapshot's install | [Entry](bugs/dropped-purge-stops-erasure.md) |
| Cut-off gateways miss what a new one revokes | [In part](bugs/new-gateway-unknown-to-cut-off-ones.md) |

## Open, with a test that is expected to fail

None of these was attempted.

| Fault | A fix would need | Test |
| --- | --- | --- |
| Without a majority, one dead gateway ends reads of named deltas | `REVOKE` to wait for most nodes | `NoMajorityTest` |
| A purge frees nothing while a member is down | Giving up that member's folder for recoveries, as a node that is short of room does | `FullNodeTest` |
| No shard moves off a full node | Placement by sizes | `FullNodeTest` |
| The state grows with each election | A bound on how old a returning disk may be | `LineageTest` |

A cluster that is still at version 3 can show a commit that is in one zone, and counts on a full engine node in `could_lose`, since its older nodes could not read what the fixes send. That has no test.

## No fix is possible

In each, two runs look the same to those who must decide, and a promise demands opposite acts.

| Limit | The other run |
| --- | --- |
| Of three members, one dies and one restarts, and commits stop | The restarted disk is old, and only the dead member has a delta |
| Gateways and engine nodes that are all cut off serve what a new gateway has revoked | The catalog is down, and they must serve. From its own side they are dead, and must be replaceable |
| A recovery keeps changes that never committed | They were acknowledged, and all who knew are lost |
| A recovery loses deltas, revokes and purges that only lost members had | They never happened |
| Reads by time follow clocks that all step alike | The clocks were corrected |
| A write commits after its label was found absent | [It is a retry](bugs/20-label-found-absent.md), which must commit |
| Writes stop while one of two zones is away | The zone that is left is lost next |
| A table in `row,memory,column` is not archived while `column` is down | The two that share their code share a bug |

## Leads that do not hold

A wrong copy that is archived while the right one is away for good loses the right history. But that history was only on the lost node, so it is lost without any archiving too.
If the node returns, [it keeps its history](bugs/48-archive-needs-both-copies.md).
