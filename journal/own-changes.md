# Changes that depend on a write's own earlier changes

**Problem.** Staged rows are visible nowhere, yet `UPDATE t SET n = n + 1` twice, `DELETE` then `INSERT`
of one key, and a batch of `INSERT`s are ordinary. Each must do what PostgreSQL would, or be refused.

**Options.** Reading the stage back from its holders would serve writes of any size, but needs a flush
and a round trip before each such statement, and a second read path on the hosts. Refusing every
dependent change after the first would refuse every JDBC batch of `INSERT`s. Neither was built.

**Chosen.** The gateway keeps the batches that a write has sent, up to 32 MB, and indexes them only when
a later statement asks. A large load therefore pays for a few references and nothing more.

- A statement does not see its own changes, as in PostgreSQL, so the index is fixed while it runs.
- A COPY of some columns can be of any length. Its earlier upserts omit the same columns as its later
  ones and so cannot change what those inherit; only its deletes can, and only their keys are kept.
- The first version refused any scan of a changed table, which refused `TRUNCATE` after one `UPSERT`.
  Now a shard with staged changes comes to the gateway as plain rows, is merged, and runs the
  executor's program there. Untouched shards run it on the engine nodes as usual.
- Once a write is shared, any dependent change is refused, since another stream may hold the same key.
  Changes of only some columns are [the exception](partial-changes.md).

**DELETE by key** may never be refused, since the later change must win, yet its count depends on the staged
rows. At first it counted committed rows only and warned, which is a wrong answer with an apology. It now asks
the holders what each chunk does to its keys, until their answers add up to the manifest (`StagedChanges`).
Fetching the chunks would have needed no new request, but moves megabytes for each statement. A COPY that is
still running on another connection is not counted: waiting for it would hang a client that drives both.

A seeded test runs 150 random updates, deletes and partial upserts, 25 to a write, against a map.

## At any size

With savepoints, "load, then fix up a few rows" became ordinary, and the 32 MB refused it. Both sources now stand behind `StagedRows`, which queries use too.

| Where the stage meets the committed rows | Verdict |
| --- | --- |
| On the node that has the copy, before the scan's program | Scans in parallel. But that node needs the whole stage, a table that the write has created has no copy, and changes of some columns are not yet settled there. Not built |
| In the gateway, from whole chunks | An ordered scan opens all shards, and would hold the whole stage |
| In the gateway, from pages of about 1 MB of the wanted keys and columns | Chosen. It shares the merge with the rows in memory, and the folding of partial changes with the commit |

A cursor must not see later statements. From the nodes it reads the streams below a number. In memory it keeps the map, and the next change copies it, which
costs nothing for a query that has been read to its end.

## A large INSERT

An `INSERT` of 3 million integers took 16 to 20 times as long as an `UPSERT`. Its keys were in a `HashSet` of `ByteBuffer`s, whose hash suits
dense integers badly, and each batch of 4,096 waited for a lookup of whole rows. Single runs on four cores of a busy machine, so only the ratios mean much:

| Step | `INSERT` | `UPSERT` | 1 million over 3 million staged |
| --- | --: | --: | --: |
| Keys in the executor's `KeyTable`, at a fifth of the memory | 2.0 s | 0.21 s | 4.0 s |
| And looked for in bulk while the rows go ahead (`AbsenceCheck`) | 1.2 s | 0.36 s | 1.1 s |

In the same runs a count over 3 million committed and 3 million staged rows took 0.9 to 1.6 s, and a one-row `INSERT` after them 12 to 25 ms.
