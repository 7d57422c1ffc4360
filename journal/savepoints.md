# Savepoints

**Problem.** A write could only roll back whole, so a `SAVEPOINT` after a change was refused. Drivers send it by themselves, and
[rows were lost](bugs/refused-savepoint-lost-rows.md). Rows that a `ROLLBACK TO` must undo may be in the gateway's buffers, on their way, or in the files of any number of nodes.

## Leaving rows out

Only the last of these was built; the others were ruled out by reasoning.

| Option | Verdict |
| --- | --- |
| Stage the inverse changes | Needs the rows before, and as much again in rows. A key that ends as it began would get a new version |
| Tell the nodes to delete chunks | A node that is away, or a chunk that is late, keeps them, and its stage then never matches |
| A marker chunk that kills earlier streams | Needs no new format, but is itself staged, sealed and rolled back |
| Drain at each savepoint, and copy the manifests | A round trip and 64 manifests for each statement of a driver that sets one every time |
| Name the discarded streams in the manifest | Chosen |

A manifest already travels with every seal, commit, fetch and apply. A node drops the chunks that it discards whenever it compares itself with one, so a
restart or a late chunk needs no further rule. Each shard lists only the ranges that reached it.

A savepoint only begins a stream number, and sends nothing. Going back cuts the gateway's buffers short, so small statements leave no trace and can still
commit in one entry. A flush is split into chunks only at the savepoints that are alive then. The catalog hears of a `ROLLBACK TO` only if a table, a label or
a definition must be given up.

A flush that failed used to be dropped with its error, which was safe while any error ended the write. It now stays until it is discarded, so no commit can go without its rows.

## Shared writes

If other connections have sent rows since the savepoint, either reading is dangerous. Keeping them saves rows that the client may have meant to undo. Dropping
them loses rows whose senders were told that they are in, whenever a driver goes back after one failed statement. So the write is rolled back, loudly.

## What drivers send by themselves

From the source of psqlODBC, pgJDBC, Npgsql and asyncpg:

| Driver | Sends, and may ignore the error of | Before |
| --- | --- | --- |
| psqlODBC | `SAVEPOINT`, `RELEASE`, `ROLLBACK TO`, `DEALLOCATE`, `CLOSE`, `MOVE 0`, `SET statement_timeout` | The first was refused |
| pgJDBC | The three of autosave, `SET application_name`, an empty query | The same |
| asyncpg | `current_setting('jit')` before it looks up a type | 42704, which it swallows inside the failed transaction |
| The pools of asyncpg and Npgsql | `UNLISTEN *`, `pg_advisory_unlock_all()`, `SET SESSION AUTHORIZATION DEFAULT` | Refused |

No such list is complete, so `COMMIT` also fails after any error that PostgreSQL might not have given (`Refusals`). Failing it after every error would be
safer still, but programs written for PostgreSQL commit after a violated key and expect no second error.
