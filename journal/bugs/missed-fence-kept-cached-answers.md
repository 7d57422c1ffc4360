# A gateway that missed a fence repeated the faulty copy's answers

**Found by** reading the manual, which admitted it.

**How it showed.** A copy was fenced for contradicting the others. A gateway that was paused or cut off just then went on giving that copy's answers from its cache, for up to a minute.

**Cause.** The news was one message to each gateway, tried once for two seconds. It was also sent too early if the fenced node was slow, and never if the sender died.

**Fix.** A fence is followed by an entry in the catalog's log, which counts as a change to every read. So no gateway can prove the latest delta without it. Each cached answer
and layout names the last such entry that preceded its request. Both the comparing node and the fenced one make the entry, the second also after a restart.

**Test.** `CachedReadsTest`.
