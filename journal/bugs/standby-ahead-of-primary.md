# A standby showed a delta before its primary did

**Found by** a model tester of standbys. A client read a row there, and then an older one on the primary.

**Cause.** Any member serves what it has applied, and reads go by what the leader has published.

**Fix.** The follower has the primary prove its latest state before it replays a page. If the primary can prove none, the page is replayed all the same: it has committed, and a failover would otherwise lose it.

**Cost.** One more round trip between the sites for each page with news.

**Test.** `ShownStateTest`.
