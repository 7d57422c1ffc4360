# A read of an old delta followed today's tables along the search path

**Found by** a model tester of SQL.

**How it showed.** A run under `SET delta` read `public.rate` once `de.rate`, which it had read before, was dropped.

**Cause.** A bare name's schema was chosen by what exists today.

**Fix.** It is chosen by the tables of the delta that is read, also in a schema that has been dropped (`SearchPath.findAt`).

**Test.** `PastNamesTest.aRunAtADelta...`, seen to fail first.

**Cost.** None.
