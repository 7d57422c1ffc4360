# Two bad disks of five lost acknowledged deltas

**Found by** the model tester of the core's open leads.

**How it showed.** The catalog grew from three to five while catalog-3 was down. After a stop of all, catalog-1 came back with a disk from
before the growth and catalog-2 with none. The first three elected a leader and served an older delta. catalog-4 and catalog-5 then
replaced their good logs with that leader's.

**Cause.** The gate asked the best log that answered whom to wait for, and that log was itself too old to know. The guard against
overwriting compared only where two logs end, so it lapsed once the forked log grew.

**Fix.** With no leader, a member waits for every member that any log or any member's `cluster.yaml` names, unless the best log shows
that it has left (`Roll`). A recovery records the members that it gives up, so they are not waited for. No log is replaced, and no
recovery planned, while an answering log has voters that the chosen one never had.

**Rejected.** Waiting for every address in `cluster.yaml` would wait for ever for a removed member on a machine whose file is stale.

**With no `cluster.yaml` that lists the newcomers** the first three still forked, even with all five running. Now a member at its gate names its voters to the
others. Gateways and engine nodes keep the members on their own disks, name them while they start, and refuse a catalog that never had one of
them (`KnownMembers`). So a fork that forms before anybody has spoken serves no client, and `cluster recover` from the newcomers loses nothing.
We did not refuse to grow while a member is down: that is how a dead one is replaced. A node that never heard of the growth, or has lost its disk, knows nothing.

**Tests.** `GateTest.twoBadDisksOfFiveWaitForTheMembersThatTheirLogsDoNotName`, seen to fail before. `aLogIsNotOverwrittenByACatalogThatNeverHeardOfItsVoters` and
`aMemberThatWasRemovedIsNotWaitedForThoughTheConfigurationListsIt` were run only with the fix. For stale files: `newcomersAtTheirGatesMakeThemselvesKnown`,
`aNodeThatStartsTellsTheFirstThreeOfTheNewcomers` and `aNodeDoesNotServeACatalogThatHasForgottenMembersUntilItIsRecovered`.

**Rerun.** `deep/gate-forgets-added-members`: exit 1 before, exit 0 after. It also exits 0 with the old `cluster.yaml` on the first three, when the other nodes start before them.

**Cost.** A member whose `cluster add` was left half done is waited for at a start with no leader, until it is started, struck from the
file or given up by `cluster recover`. A member's status carries its list of members.
