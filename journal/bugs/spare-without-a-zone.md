# A spare without a zone hid the second zone

**Found by** a model tester of the record, as a lead. While the only member outside the main zone changed places with a spare, a commit could be acknowledged in one zone.

**Cause.** Voters that were marked as spares were left out whenever the first spare had no zone.

**Fix.** They are left out only if no member has one.

**Test.** `SparesTest.soItDoesBesideASpareThatHasNoZone`.

**Cost.** None.
