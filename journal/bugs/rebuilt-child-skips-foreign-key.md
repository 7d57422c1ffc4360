# A foreign key went unchecked if its table was rebuilt meanwhile

**Found by** model testers of transactions and of the record.

**How it showed.** A deleted a parent's row, B rebuilt the child table, and A committed with an orphan.

**Cause.** The pending check named the child's generation, and took its end for a drop of the constraint.

**Fix.** `Reference.asItIs` follows a key through rebuilds and renames. Checks and actions take the child through it, and look again after a wait.

**Test.** `RebuiltChildTest`.
