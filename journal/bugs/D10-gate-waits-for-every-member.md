# With no leader, a restarted member waits for every other

**Found by** reading `docs/catalog.md` for limits that stood in for a fix.

**How it shows.** One of three members is dead, and a second restarts. Nothing commits until the first is back, or `cluster recover` is run.

**Not changed, because no shorter wait is safe.** Let A be dead, B restarting and C running. These two pasts look the same to B and C:

1. C has every entry, and B's disk is current.
2. A and B committed a delta while C was cut off, and B's disk was then set back to before it.

A rule that lets B vote in the first does so in the second, and loses an acknowledged delta with only one bad disk, which the guarantees forbid.
`GateTest.aMemberThatForgotAnAcknowledgedDeltaWaitsForTheOnlyOneThatHasIt` plays the second.

**Ideas that fail.** A mark of a clean stop is copied along with the disk. Asking gateways and engine nodes what they have seen misses a delta
whose gateway died with A. A counter outside the disk would do, but a machine's snapshot sets that back too.

**What there is.** Five members keep a leader through one death and one restart. With three, `cluster recover` leaves the judgement to the
operator, and now keeps the entries that running nodes hold.
