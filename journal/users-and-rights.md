# Where rights are checked

**Problem.** A revoke must count on every gateway once it is acknowledged, on every path, and a point read must
not pay for it. Plans are cached by their text and shared by all users.

**Options.** Checking while planning would miss every cached plan. A cache for each user, emptied on a revoke, needs
the revoke to reach all gateways before it is acknowledged. Checking where a scan opens would miss `EXPLAIN`, the
description of a prepared statement, and which view a table was reached through. None of these was built.

**Chosen.** Users and grants are part of the catalog's state. Each read already proves that its state is the latest,
so it gets the latest rights with no further message.

- Reads: every plan, cached or new, resolves its names in `Snapshot` before it runs. The check is there. A name
  carries the view that it came from and whether it is written, so a change that reads its own table simply names
  it twice.
- Point reads skip that, so `KeyLookup` has the one other check. It remembers the grants object under which its table
  was last allowed, which states share until a right changes: two comparisons. It has not been timed.
- Definitions and writes: the catalog checks in the entry that acts (`Permits`, `Writes`). Its switch is over a sealed
  type, so a new kind of command does not compile without a rule. A revoke rolls back the writes that it affects, so
  commit needs no check and the tables are free at once.

**Found on the way.** A failed statement under `SET write = '<id>'` rolled that write back, whoever it belonged to.
A label that another user had committed gave 23505, which a client takes to mean that its own write is saved.
The salt of an unknown user differed between gateways, which told real names from others.

**Views.** With the owner's rights a view is the only way to show part of a table, and conditions are pushed below
the view's own, where a failed cast would print a hidden value. PostgreSQL makes the cure an option; here it is always
on for other readers. The barrier is a limit with no count, because neither the planner nor the executor moves
anything below a limit. Its price is that the rows come to the gateway in key order.

**One write right.** Keeping INSERT, UPDATE and DELETE apart would make COPY, which can do all three in one stream,
need a check for each row or all three rights. So they are one, and a grant that names only some says so.

**A wrong guess.** Fetching the verifier became asynchronous, and the request for a password then always went through
the event loop's queue. A client that sent its next message early got the error without that request, which a protocol
test caught. The request is now sent at once if the verifier is at hand.
