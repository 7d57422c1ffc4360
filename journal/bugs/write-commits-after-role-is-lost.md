# A write under SET ROLE committed after its user had lost the role

**Found by** a model tester of rights.

**How it showed.** A member began a `DELETE` under a role, was removed from it, and committed. A former superuser committed a new superuser in the same way.

**Cause.** An open write recorded only the role.

**Fix.** The commands that open, join or take over a write carry the login too. The catalog checks it, and rolls the write back in the entry that takes the role away. At version 3 the gateway checks on a fresh state before it commits.

**Test.** `LostRolesTest`, seen to fail first.

**Cost.** At version 3, one probe of the catalog for each commit under a role.
