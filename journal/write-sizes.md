# A write whose cost follows its rows

## The problem

Writes of 100 rows and of 1,000, on eight tables, both ran at 158 a second. From 65 rows on, a write cost each node two messages, a file and two syncs. Each of its 200 to 256
copies then took a thread hop and an apply of its own, and a checkpoint two seconds later: some thousand checkpoints a second, each with four syncs.

## What was built

| Cost | Now |
| --- | --- |
| Stage, then seal | One message to each node carries the rows and asks for the seal |
| A file and two syncs on each node | One log for all small stages, with one sync for all that are waiting |
| A checkpoint of each copy | The redo log takes every small change, staged or not. Its rows are no longer kept on the heap |
| An apply for each delta and copy | One for each group, in rounds that slow down as they get dearer |
| A probe of the catalog before the statement | None on a gateway that has just committed, since the open or the commit checks what was assumed |

We considered a third kind of stored write, in a row format. Putting a stage's first bytes into a shared log kept fetching, manifests and lookups through stages as they were.
The shared log has one drawback: one waiting write keeps a file of others alive. So whole files count against the budget, and a purge blanks its blocks in place.

## Figures

All are from `bench --sweep` on the default cluster: eight connections and tables, rounds of 3 s, writes a second. Sizes up to 100 are prepared upserts, and larger ones COPYs.
These ran on a quiet machine of 32 cores, after 36 s of warm-up, with no PostgreSQL beside them:

| Rows | With the probe | Without | Always staged | Always in the commit | No rest between applies |
| --: | --: | --: | --: | --: | --: |
| 1 | 1,427 and 1,581 | 2,458 and 2,414 | 748 | | |
| 10 | 1,433 | | 719 | | |
| 64 | 1,061 | | 552 | | |
| 100 | 891 | 1,089 | 513 | | 777 |
| 300 | 411 and 421 | | | 466 and 505 | |
| 1,000 | 347 | | | | 276 |
| 3,000 | 231 | | | | |
| 10,000 | 121 | | | | |

The other columns keep the probe. One connection alone made 290 one-row writes a second, and 64 made 5,600 to 6,300.

Four later changes have no quiet figure of their own: COPY without the probe, parsing a small COPY on its own thread, telling nodes of a batch of commits at once, and a limit for
commits that is twice as high. Groups in the row and memory engines came later too.

Beside PostgreSQL we have only runs on a machine that was busy with other work, with a cluster whose compilers had not finished. PostgreSQL needs no warm-up, so these are unkind:

| Rows | First run: ours, PostgreSQL | Last run |
| --: | --: | --: |
| 1 | 999, 16,438 | 344, 10,027 |
| 64 | 1,016, 6,265 | 441, 3,668 |
| 65 | 1,286, 7,017 | 660, 3,948 |
| 100 | 1,122, 5,238 | 649, 3,392 |
| 300 | 405, 2,193 | 143, 2,385 |
| 1,000 | 301, 500 | 218, 832 |
| 10,000 | 125, 100 | 72, 103 |
| 100,000 | | 12.8, 7.1 |
| 1,000,000 | | 1.6, 0.6 |

The last run was stopped during its write of 10 million rows. Its 300 rows, the largest that a commit now carries, were slower than its 1,000. That may
be the load or the higher limit, and wants a quiet run. The goals were a quarter of PostgreSQL's rate at 1 row and 100, and all of it from 1,000 up. They are
missed up to 1,000 rows, and met from between 10,000 and 100,000.

## What limits it

Round trips through the catalog, in series. One takes about 3 ms, of which the disk is 0.4: the rest is some twenty hand-overs between threads, most of them inside Ratis. A quarter of the
leader's CPU goes on switching threads, and no function of ours takes 10%. A one-row write needs one such trip. A middling write needs two, and one to the nodes.

## Wrong guesses, and what was left

- We hoped to remove the path in which the commit carries the rows. Staging a one-row write halves its rate, so it stays. Its limit is now by bytes times nodes, and lies near 300 rows on the default
  cluster. There is no step at 64 rows, but there is one at that limit: about 1.2 times for a COPY, and up to 2 for a statement on its own, which then has to open its write first.
- Ids handed out before the open would save that trip. They need a new way to tell an orphaned stage from one whose commit is on its way. Not built.
- Opening a COPY's write while its rows arrive would save about 3 ms of 18, and would move its 55P03 from the start to the end. Not built.
- Writing the shared log over zeros, so that a sync changes no size, takes a sync from 0.8 ms to 0.4. That is 2% of a middling write, and files could no longer be append-only. Not built.
- Each new copy was checkpointed two seconds after it opened. Checkpoints were then 39% of a column node's CPU in a sweep of 1,000 rows; the next profile had none.
- Resting between applies made a healthy node show as `catching_up` for as long as small writes flowed. A fault test that waits for all nodes to be up timed out on a starved machine, with no warning in
  that node's log. A report for status now applies what has gathered first.
- Small commits beside large writes share no pool, queue or connection with them, but they do share the disk and the cores. Their latency there has not been measured.
