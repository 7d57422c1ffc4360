# A small write landed in another schema's table, or passed a REVOKE USAGE

**Found by** a model tester of rights.

**How it showed.** Just after another gateway had acknowledged `CREATE TABLE tenant.events`, an `UPSERT INTO events` went to `public.events`.

**Cause.** The write resolved its name on the state at hand, and its commit checked only the table.

**Fix.** The commit carries the schemas that the name passed over. The catalog checks those, and `USAGE` on the table's own, and otherwise the statement runs again.

**Test.** `OvertakenNamesTest`, seen to fail first.

**Cost.** A few bytes in each small write. At version 3 the catalog cannot check, so each small `INSERT` or `UPSERT` first gets a fresh state.
