# `load` and psql in a copy of a cluster's folder reached the original

**Found by** the model tester of the operator's tools, as what [bug 11's fix](11-up-mistakes-another-cluster.md) left.

**How it showed.** After `cp -a db copy`, with `db` running, `load t a.csv --dir copy` committed to `db`, and `source copy/env && psql` connected to it.

**Cause.** The copy's `env` has the same ports and password.

**Fix.** `load`, `export`, `sql` and `status` refuse if no node of the folder holds its lock while a gateway's port answers (`OwnGateways`). A sourced `backup` checks as
one with `--dir` does. Sourced in a copy, `env` says so and names no port.

**Not taken.** Having the gateway check a folder that `env` puts in `PGOPTIONS`: PgBouncer refuses options that it does not know. So once both have been started in turn,
psql reaches whichever runs, as with two PostgreSQL folders on one port.

**Test.** `InterruptedCommandsTest.aCopysCommandsNeverTakeTheOriginalForIt`. Its new lines were not run against the old code; the same commands were, by hand, and reached the original.

**Rerun.** `load`, `sql`, `status` and psql refuse in a real copy. **Cost.** A listing of the folder and a look at one lock, for each command.

## Under dash

**Found by** a model tester, as a lead. `. copy/env` in dash gave the original's port, since only bash and zsh say which file is being sourced.

**Fix.** Other shells look for the file among their open descriptors. That needs Linux's `/proc`; on macOS `sh` is bash.

**Test.** The same test now sources with `sh` too, and was seen to fail first. **Rerun.** A real copy names no port under dash.
