# Temporary tables

**Problem.** The month-end trial had no work tables, and loaders written for PostgreSQL begin with `CREATE TEMP TABLE s (LIKE t)`.

| Option | For | Against |
| --- | --- | --- |
| Rows in the gateway, in memory and scratch files | No deltas; works on a standby; ends with the process | A second write path for constraints, indexes, `COPY`, `MERGE` and savepoints, and one gateway's cores for every scan. Not built |
| Tables of the cluster, in a recorded schema for each session | Every statement works | Dropped schemas are remembered, up to 100,000, so names must be used again. A commit of unknown outcome could then land in the next session's schema. Not built |
| The same, in a schema that is only a prefix of the stored name | Every statement works; no new command or record | Deltas and a purge for each table. Chosen |

The prefix holds the gateway's boot and a random number. Any gateway can therefore tell a dead run's tables from their names.

Dropping the tables of a gateway that is merely marked down, as its writes and advisory locks are, was the first plan. But a session on a paused
gateway would then resolve `DELETE FROM t` to the permanent `t` that its temporary table had hidden. So they stay until that run is certainly over.

PostgreSQL lets every user make temporary tables. Here they take deltas and room on every engine and there are no quotas, so users who can only read cannot.
