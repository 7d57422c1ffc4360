# nextval ran too often or too seldom in four places

**Found by** `VolatileCallsTest` and `DrawAgreementTest`.

**How it showed.** A correlated `WITH` query drew again for each row of a deeper subquery, also under `LATERAL`. Rows that `OFFSET` skips, and unused columns of `UNION ALL`, drew nothing.

**Cause.** Kept rows belonged to the run that read them. The other three were rewrites that ignored volatility.

**Fix.** The rows are kept until an outer value that they read comes from another row (`Run.originOf`). The rewrites leave such calls in place.

**Test.** Those two.
