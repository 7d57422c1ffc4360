# Over a slow link, scans were begun again until the query failed

**Found by** the model tester of the fix for [scans that nobody read](new-idle-scans-keep-their-turns.md).

**How it showed.** With nodes of 500 MB on a link of 40 Mbit/s, a `GROUP BY` with 118 MB of groups got 55000 after 50 s and 236 MB.

**Cause.** The replies for all shards share one connection, so one may wait behind the others for many seconds. Both ends took that for silence. The gateway gave up after 1.2 s and asked for
the shard again, which lengthened the queue. The node closed a scan that held a turn after 2 s.

**Fix.** The gateway's timeout begins anew whenever a reply of 64 KB or more arrives from that node, up to 30 s in all. While a reply is late it says so on the control lane, and the node then
leaves quiet scans their usual 30 s.

**Not taken.** Sparing the scans of a gateway that still asks for others. A node reads no requests from a connection whose replies are backed up, so it would not hear that.

**Test.** `LongRowScansTest.aScanIsKeptWhileItsReplyCrossesASlowLink`, rewritten around a simulated link, since it assumed the cure that was not taken. It was seen to fail without either half of
the fix: 27 rows took 64 replies, or 33. `aNodeThatFallsSilentAfterALongReplyIsSoonGivenUp` shows that failing over is as quick as before.

**Rerun.** The find exits 0, after 27 s and 118 MB.

**Cost.** One more message between nodes. While one client's replies are late, a dead gateway's scans can hold their turns for 30 s. A request that hangs while its node sends other long
replies is given up later. A single reply that takes longer than the timeout is still asked for again, with a doubled timeout.
