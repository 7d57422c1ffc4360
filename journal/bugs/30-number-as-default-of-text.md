# A number as a text column's default kept its spelling

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `DEFAULT 007` stored `007`, where the same number in an INSERT stores `7`.

**Cause.** The token's text was taken for the value's.

**Fix.** The number is read and printed first.

**Test.** The last part of `agreement.sql` in `AgreementTest`, which was seen to fail as a whole. `number-as-default-of-text`
passes on real processes.

**Cost.** None.
