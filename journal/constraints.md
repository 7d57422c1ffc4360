# Constraints, sequences and keys that come late

## The problem

Of 17 statements in an ordinary invoicing schema, one was accepted, and no migration tool got through its own bookkeeping. They
need serial columns, `DEFAULT now()`, tables without a key, keys that are added to full tables, CHECK, UNIQUE and foreign keys.
Tables without any of these must not get slower, and four engines must not be able to disagree about them.

## Where a constraint is enforced

| Option | Verdict |
| --- | --- |
| In the engines, as they apply | Too late: a commit is acknowledged before any engine applies it |
| On the nodes, as they seal | A node has only some shards, and unique values are not sharded by key |
| A hidden table for each unique constraint, keyed by the value | Not built. Checks become plain lookups, but every upsert and delete must first read its old row, every row is stored again in four engines, and restore, backup and retention must keep two tables in step |
| In the gateway, against the table as the write sees it | Chosen. A table has one writer, so what it reads under its lock stays true |

All ways of writing already met in `TableWriter`. A table with constraints gets a `RowWatch` there, and any other table gets a null.
The watch tests CHECK at once and only gathers values for the rest. After the statement they are looked for with plans of the ordinary executor,
which brings index lookups, Bloom filters at the nodes and spilling. A set of values that outgrows its memory stands for all values,
and the check becomes the one that `ADD CONSTRAINT` runs.

Each pending check is a statement about the present state ("no child has this value, or a parent has it"), and not about an event. So a
`ROLLBACK TO` need undo none of them. The one trap is a deferred check that passed only because of something that is then
rolled back, so those are kept while there is a savepoint.

No index has a transaction's staged rows, and searching them for each statement would make a batch of inserts quadratic. So the transaction remembers the
unique values that it has staged, and searches its rows only for a value that it has seen before.

## Foreign keys without row locks

Inserting a child and deleting its parent are write skew. Locking the parent for each child write would stop all writers of
`customer` during every load of `invoice`. Checking at commit that the parent's shards are unchanged would refuse a load for any update of a
customer's name. Instead the rarer side pays: whoever takes a value from the parent also takes the child table, and both read the
latest delta after their locks. Adding the key gives the parent a new schema too, which refuses a one-entry delete that was planned without it.

No one gateway sees the rows of a shared write, so its committer reads back the constrained columns. The first version checked deletes
there as NO ACTION, which refused a load that a cascade should have followed. Cascading over all children would have been worse, since the
order of streams is lost by then: a child that was sent after its parent's delete would vanish, where it should be refused. So only unchanged children follow.

## A key that is added later

Keeping the hidden key and enforcing the new one as a unique constraint costs nothing at the `ALTER`. But every table from `pg_dump` or
`pgbench -i` would then lack lookups by key, `UPSERT` and loads of changes, for good. Changing a key in place would break the rule on which
all engines and the cold files rest, that a key never changes. So a new table succeeds the old one within one delta. The cost is a second version of each row.
At first the old table was only dropped. Its last rows then stayed current for ever: after a `DELETE` of 200,000 rows and `TRUNCATE HISTORY`, a backup still had
4.3 MB of them. So the same delta now deletes them, and they age as other history does.

A hidden key is the time in microseconds and a count from a random start. A number from the catalog would be half the size, but would
cost each small insert a second round of Raft.

## Sequences

Blocks of numbers for each gateway would be fastest, but two gateways would then give 1, 1001, 2, and people number invoices with these.
So each batch is one entry, and `CACHE` is there for those who want blocks. Definitions belong to a write's branch and counters do not. A restart is
a new counter, so that it can be rolled back.

A recovery may go on from a log of any age, so no reserve that is logged ahead can be known to be enough. Refusing `nextval` until someone sets
each sequence would be exact, but would stop every insert just after a disaster. Deltas jump to the clock, which an `INTEGER` cannot. Hence
a skip that is bounded by a share of what is left.

A statement that another has overtaken runs again. That left gaps under eight concurrent writers though none had failed, so it now gets the same numbers again.

## What each costs

One `\copy` of 2 million rows of four columns into an empty table, until its commit; nine nodes on eight cores of a busy machine, so only the
ratios mean much. Three rounds, in milliseconds, after one to warm up. PostgreSQL was not timed.

| Table | Rounds |
| --- | --- |
| A plain key | 1,223, 703, 639 |
| CHECK | 733, 661, 572 |
| A foreign key to 50,000 rows | 703, 629, 572 |
| A unique text column | 1,298, 1,291, 1,107 |
| `DEFAULT now()`, left out | 1,171, 813, 805 |
| A serial key, left out | 2,132, 1,641, 1,295 |
| No key | 811, 673, 827 |
| `ADD PRIMARY KEY` on that | 2,277, 1,621, 1,051 |

The serial key first took one log entry for every 4,096 rows, and 3,496 ms beside a plain 1,167. It now takes one for each segment. It is still the slowest,
since its rows are numbered, checked for absence and sharded in the stream's order.

`load` of the same rows, once each, took 862 ms plain, 894 with CHECK, 1,609 with the foreign key and 1,622 with UNIQUE. The last two read the stage back.

A one-row insert with a serial key costs one more round of Raft, which doubled the time of 1,000 in a transaction. Taking numbers ahead within
a transaction, and returning the rest at its end, would save that. It was not built, since other sessions would then see numbers out of order.
