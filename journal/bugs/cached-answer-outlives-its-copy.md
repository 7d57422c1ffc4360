# A faulty copy's answers were served for a minute after it had gone

**Found by** a model, going through the limits.

**Cause.** Only a fence cleared the caches, and a copy that moves or is lost before it is compared is never fenced.

**Fix.** A cached answer or layout holds only while its shards have the same holders, and no node has started, gone down or otherwise changed in the catalog.

**Test.** `CachedReadsTest.whatAFaultyCopyAnsweredIsForgottenWhenItIsLostUncompared` and the one after it, both seen to fail.

**Cost.** Every gateway's cache is cold after a change to any node. A cached read also hashes its shards' holders. Neither was measured.
