# Schema change and undo

## A default for rows that are never rewritten

PostgreSQL shows a new column's default in the old rows. Without a rewrite that takes a rule on every
read path: a version with `sys_from` before the column has this value. One missed path is a silent wrong answer,
so at first we refused it unless the table was empty.

But every user's read goes through three methods of `Reads`, so the rule has two homes: lookups are filled in
there, and scans on the engine node, from a list in the request. We considered letting the node take the list from
its own catalog, but it may not have heard of the change, which touches no shard. Rebuilds, scrubs and moves send
no list, so copies stay equal in what they store. A bound that the default passes is not shown to the engine, which
would test it against NULL. The price is that outside readers of the cold files must apply the rule themselves.

`NOT NULL` with no default still needs an empty table. The gateway checks that at the table's last delta,
and the catalog refuses the entry if the table has changed since.

## Net changes compare values

`changes()` used to list a key that was changed and changed back, hot and cold alike. It now compares a key's first
and last version. So it reads every column of the changed rows, even for a count, or the rows listed would depend on the
columns selected. The versions in between are dropped as they stream by, since one key may have millions.

## RESTORE and REVERT are one fold

Considered: `changes()` for the keys, then lookups at the old delta. That is a lookup for each row, and
cannot tell REVERT whether a deleted key came and went again. Both now fold one ordered scan of the
versions that began or ended since (`Inverse`). The price is that reverting an old, small delta reads all
the changes since in the shards that it touched. REVERT's skipped keys can be as many as the delta's, so
they are not kept: the shards that have any are scanned again as the client fetches.

Roughly, on a machine with a load of about 70 on 32 cores and 512 MB nodes: restoring 5 million rows took
4.7 s and 9.7 s, and reverting them with 200,000 skipped keys, which scans twice, 13.3 s. Shards are
folded one after another; folding several at once is untried.

## Definitions among other statements

A definition among other statements committed at once. Making it atomic needs a schema that only its own
write sees, and shards placed before their table exists. Refusing it would break the common
`CREATE TABLE ...; INSERT ...`. So a later error came with a warning that named what stayed. [A later fix](bugs/07-refused-drop-purges.md)
replaced that, and [a branch of the catalog](definitions-in-a-branch.md) has replaced the fix.

## The property test runs in the simulation

The first plan was the gateway tests' in-process cluster, but its hosts cannot be stopped, and restarts are
part of the property. Real sessions turned out to run on the simulated scheduler unchanged, which also
gives replay and every fault. Seeds 1 to 220 passed at first try, at about 2 s each on a busy machine.

The test on real processes did find a fault: a table that was created, archived and purged between two
looks of the cold store's sweeper left the sweeper's summary as it was, so its files stayed until the
next 15-minute round.
