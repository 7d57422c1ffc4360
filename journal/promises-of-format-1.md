# What c05cd8d promised
Of commit c05cd8d. Five-character codes are SQLSTATEs; a source is the brief or a page's name.

## The brief's five promises and three hard cases

|Id|Promise|Source|
|-|-|-|
|B1|An acknowledged commit survives any crash and in time shows in every engine that holds the table. Staged rows are never visible anywhere.|brief|
|B2|A read at delta N gives exactly the same rows from every engine.|brief|
|B3|A client never sees an older delta than one it has seen; a lagging engine is skipped or awaited.|brief|
|B4|A table has at most one open write; competitors are refused. A crashed coordinator's write is finished or rolled back, never half-applied.|brief|
|B5|Reads older than retained history are refused outright. Moving data to cold changes no result.|brief|
|B6|B1-B5 hold when three engines applied a delta and the fourth crashes halfway through its 64 shards.|brief|
|B7|They hold while a 10-million-row stage drains under 20,000 latest reads a second.|brief|
|B8|They hold while a billion rows move to cold and queries read old deltas.|brief|

## Commits and labels

|Id|Promise|Source|
|-|-|-|
|C1|Deltas are global, gapless and keep their numbers; `committed_at` rises with them. A write's delta exceeds every one seen before its COMMIT.|guarantees|
|C2|A transaction (or one simple query, or all up to one Sync) is one delta, seen whole across tables. The later change to a key wins.|writes|
|C3|A refused or rolled-back write saved nothing. Only 40003 or a lost connection leaves that open.|guarantees|
|C4|A label commits at most once: a retry gets 55P03 while the first is open, 23505 if it committed. Without LOCAL it stays and refuses the next write.|writes|
|C5|A label in neither `sys.writes` nor then `sys.deltas` has not committed.|guarantees|
|C6|UPDATE and DELETE counts are exact, counting the write's earlier changes and joined streams.|guarantees|
|C7|An absent label stays absent if the client had been answered a change of that write, or got 40003 for rows.|guarantees|
|C8|`last_commit_delta()` gives the write's delta; `sys.deltas` shows its label and the `fingerprint` set at COMMIT.|writes|

## Reads and freshness

|Id|Promise|Source|
|-|-|-|
|R1|A read at N, or at its `committed_at`, is exactly the writes up to N. A future time gets 22023.|guarantees, audit|
|R2|The latest delta, through any gateway, is at least any that any client was told before, even with a deposed leader or wrong clocks.|guarantees|
|R3|Only the engine in `SET engine` answers; if it cannot, 55000 after `max_wait` (30 s). Lookups see a delta from its commit, even on a lagging copy.|writes, architecture|
|R4|`SET delta` pins reads; writes then get 25006, as in read-only transactions.|writes|
|R5|`SYSTEM_TIME ALL` gives every retained version with `sys_from` and `sys_to`; `*` omits them. `sys_shard` 0-63 partitions a table.|audit, sql, clients|
|R6|`changes(t,a,b)` lists just the keys whose rows differ, hot or cold, and loads back by COPY with `sys_op`. Starting in an earlier table of that name gets 42P01.|audit|
|R7|A row is the one at the `read_delta()` selected with it; a missing row is missing at `last_read_delta()`.|benchmark|
|R8|`await_applied(n)` returns only when every copy, even one being built, has applied n.|operations, audit|

## Transactions and competing writes

|Id|Promise|Source|
|-|-|-|
|W1|A write holds a table from its first change or LOCK TABLE to its end; a competitor gets 55P03 at once.|writes|
|W2|A transaction reads at one delta, and SELECT never sees its own staged rows. Taking a table changed since gets 40001.|writes|
|W3|Any error rolls back and frees tables at once; then only ROLLBACK or COMMIT (a rollback) is taken.|writes|
|W4|CREATE, ALTER or DROP after BEGIN or a change gets 25001.|writes|
|W5|COPY and UPSERT replace by key; with some columns they keep the rest (defaults if new); `sys_op` 1 deletes. INSERT of an existing key gets 23505. TRUNCATE keeps history.|writes|
|W6|INSERT, UPDATE and DELETE see the write's own earlier changes, or get 0A000 (X10).|writes|
|W7|Streams joined by `SET write`, on any gateway, commit as one delta; the greater `stream_order` wins.|writes|
|W8|A joined stream's error, ROLLBACK or running at COMMIT rolls all back. After the end its changes get 40001 until `RESET write`.|writes|
|W9|A closed connection, `cancel_write` or the idle timeout (5 min, 25P03) rolls a write back.|writes|
|W10|If the committing connection has read, COMMIT gets 40001 when a joined stream's table had changed since. The idle timeout spares it while streams move.|writes|
|W11|A DELETE by whole keys works even where X10 refuses others, and counts every statement of the write finished before it.|writes|

## Failures and healing

|Id|Promise|Source|
|-|-|-|
|F1|All promises hold under any mix of the failures here, and lost, late, repeated or reordered messages. Errors are documented codes, never "no such delta/table" or internal.|guarantees|
|F2|An engine node killed, paused, slow or cut off costs nothing (but X6); nor does a catalog follower. A lost leader makes writes wait for an election.|guarantees|
|F3|Killing or pausing one node fails no read on a surviving gateway; reads stall under 2 s (README: 1 s), writes to free tables under 3 s.|guarantees, README|
|F4|A dead gateway costs only its connections; its tables give 55P03, and are free within 10 s.|guarantees|
|F5|A gateway without a catalog majority fails writes and latest reads with 55000 or 40003.|guarantees|
|F6|With under two engine machines, writes get 55000 (small ones after about 40,000). A shard with every copy down gives 55000.|guarantees|
|F7|An engine node back with an empty, old or damaged disk serves nothing wrong and heals unaided, history included.|guarantees|
|F8|A catalog member with such a disk neither votes nor answers until caught up. Finding damage while running, it stops and heals at its next start.|guarantees|
|F9|On a full disk an engine's copies lag until there is room; a catalog member stops and, restarted, waits for room.|guarantees|
|F10|After all nodes stop at once, nothing is lost and service resumes once every catalog member is back.|guarantees|
|F11|After a fault every table takes a write, every copy applies it, and no node stops by itself.|guarantees|
|F12|Nodes read their files back; a copy failing a checksum or outvoted is fenced and rebuilt. After 10 minutes an absent node's copies are remade in its engine.|architecture|
|F13|A slow engine delays neither acknowledgement nor reads. Stages are released without an absent node past 4 GiB or 20,000 writes; it is rebuilt on return.|performance, architecture|
|F14|A restarted, wiped or damaged catalog member rejoins at once if there is a leader or every member answers.|catalog|

## History, cold storage, retention, tags

|Id|Promise|Source|
|-|-|-|
|H1|By default all history stays. Reads below `oldest_delta` get 72000, and no others do.|history, guarantees|
|H2|ARCHIVE and TRUNCATE HISTORY take no delta and block no read or write. Marks only rise; TRUNCATE BEFORE n leaves n readable.|history|
|H3|`retain_history` raises the floor to the delta latest that long ago; `hot_history` archives once a quarter is overdue. Neither passes the table's last change.|history|
|H4|If some nodes cannot reach the store, others serve. If none can, cold reads and ARCHIVE get 58030 (55000 if it hangs); all else goes on.|history|
|H5|A damaged, missing or swapped cold file gives XX001 naming it, and is marked in `sys.cold_files` until restored. The store is listed each minute.|history|
|H6|A move survives a node's death. If gateway or leader dies, its last step has no effect, and its files go within 30 minutes.|history|
|H7|Cold files are ordinary Parquet; the page's DuckDB query equals the archived versions. Clusters can share a folder or bucket.|history|
|H8|A tag stops `retain_history`; TRUNCATE HISTORY past it or PURGE gets 2BP01 naming it. Tagging a truncated delta gets 72000. `SET delta` takes a tag.|audit|
|H9|A tag defaults to the latest delta and every table that existed then. A dropped table keeps its policies until purged.|audit, history|
|H10|Engines get their space back after archiving. A wrong node clock does not break bucket access.|history|

## Schema change, RESTORE, REVERT, CHECK TABLE

|Id|Promise|Source|
|-|-|-|
|A1|A retained delta always gives the same answer, with its own columns, whatever is altered, moved or undone since.|audit|
|A2|ADD, RENAME and DROP COLUMN each take a delta; 55P03 under a write. An older transaction keeps old columns and gets 40001 on changing the table.|audit|
|A3|Older versions show an added column's default, hot or cold. A re-added name never shows dropped values.|audit|
|A4|Adding a NOT NULL column without default to a table with rows gets 23502. Dropping a key column, changing a type or default, or running a prepared statement whose columns changed gets 0A000.|audit|
|A5|`SET (engines)` takes no delta or lock; new copies get history; old ones go only after. Under two machines gets 55000.|audit|
|A6|RESTORE gives every key its row at the delta, as a new delta under today's columns, writing only rows that differ.|audit|
|A7|REVERT undoes a delta in all its tables, skipping and listing keys changed later, even if back again.|audit|
|A8|Both lock, take labels and use constant memory. After another change to the table, or reverting DDL: 0A000. Dropped table: 42P01.|audit|
|A9|DROP TABLE frees the name; earlier deltas stay readable. After PURGE reads get 42P01 at once, and hot and cold files go in seconds (a down node's on return).|audit|
|A10|CHECK TABLE gives each engine's count and checksum, equal to `checksum.py` over COPY TO in UTC. A difference is warned of by shard and engine, and scrubbed at once.|audit, checksum|
|A11|`AS OF DELTA $1` gives each value's own columns, or 0A000 if the client relies on an older description.|audit|

## SQL answers

|Id|Promise|Source|
|-|-|-|
|Q1|Listed statements, types, queries, functions and arrays give PostgreSQL's (C collation) names, types, rows and SQLSTATEs, on each engine at latest, old and cold deltas.|sql|
|Q2|What is unsupported is refused, normally 0A000 with its name; other functions get 42883.|sql|
|Q3|Row order depends only on data: LIMIT, ties, `row_number` and `string_agg` agree across engines without ORDER BY.|executor|
|Q4|Double sums are exact, rounded once; other sums never wrap. Equal values (0.0, -0.0) show alike everywhere.|executor|
|Q5|A failing row gives the same error everywhere, and none past a LIMIT or in an unreached CASE, COALESCE, AND or OR operand.|executor|
|Q6|A view is read-only, takes no delta and keeps its columns. Dropping what it reads gets 2BP01 without CASCADE.|sql|
|Q7|EXPLAIN shows each table's delta and engine; ANALYZE, the nodes that really served.|executor|
|Q8|ON CONFLICT is on the primary key; INSERT, UPSERT (of every column), UPDATE and DELETE take RETURNING.|sql|
|Q9|Values read and print as PostgreSQL's, in text, binary and COPY; DECIMAL rounds half away from zero.|formats|

## Protocol and clients

|Id|Promise|Source|
|-|-|-|
|P1|psql (`\d`, `\d+`, `\dt`, `\dv`, `\di`, `\dn`, `\du`, `\l`), pgbench, pgJDBC (batches, cursors, cancel, COPY, metadata), HikariCP, psycopg 3 and node-postgres work unchanged.|clients|
|P2|Protocol 3.0, newer clients negotiated down; pipelined statements run in order.|writes|
|P3|Results and COPY TO stream: gateway memory does not depend on their size.|clients|
|P4|The listed `pg_catalog` and `information_schema` views can be joined and show the present.|clients|
|P5|SET, SET LOCAL, RESET, SHOW, `set_config` and connection options work as in PostgreSQL; unsupported driver values get 0A000.|writes|
|P6|`statement_timeout` cancels with 57014; neither it nor a cancel interrupts a commit.|writes|
|P7|A pool over several gateways needs no stickiness and survives one being killed. Spark partitions on `sys_shard` at a named delta read one version.|clients|

## Load and export

|Id|Promise|Source|
|-|-|-|
|L1|`load` makes CSV (plain, gzip, zstd), Parquet or `-` one delta; the later row or file wins; omitted columns keep their values.|loading|
|L2|Exit 0: saved, last line `delta N`. 1: nothing saved. 3: unknown, with a label to rerun under.|loading|
|L3|If a gateway dies or stalls it retries on another (five tries, 45 s). `--wait` retries a held table.|loading|
|L4|A committed label gives its delta again for the same table, options, decompressed bytes and order; else exit 1.|loading|
|L5|`--delta-size` makes deltas `label/1`... of whole files; a rerun checks the earlier ones and goes on.|loading|
|L6|`--replace` makes the table equal the files, storing only differences. A header alone empties it; a file of no bytes is refused.|loading|
|L7|Each CSV form in the page's first table (headers, delimiters, titles, padding, NULLs, numbers, dates, booleans) is read as it says.|loading|
|L8|Each ambiguity in its second table is refused with file, line, column and way out, never guessed.|loading|
|L9|Parquet columns match by name; errors name row and column; nested types are refused.|loading|
|L10|`export` at a delta or tag appears whole or not at all, and loads back to the same checksum.|loading|

## Users, rights, secrets, TLS, console

|Id|Promise|Source|
|-|-|-|
|U1|`isochron` cannot be altered or dropped. A new user may do nothing; a refusal is 42501 naming the right.|users|
|U2|SELECT allows any read, WRITE blind changes; a change that reads, RESTORE, REVERT and `--replace` need both; ALTER, DROP, tags and GRANT need OWNER.|users|
|U3|Today's rights cover every delta. A new table or user of an old name inherits none.|users|
|U4|Users join only their own writes; only superusers cancel others'. A hidden write's label gives 42501.|users|
|U5|A view reads with its owner's rights; no error shows a filtered row; other readers cannot EXPLAIN ANALYZE it.|users|
|U6|REVOKE refuses the next statement on every gateway, even prepared or in a transaction; running queries fail; an open write's COMMIT gets 40001.|users|
|U7|An old password stops at once. DROP USER rolls back writes and closes connections (57P01) in about 1 s; 2BP01 while they own anything.|users|
|U8|`sys` views, catalogs and console show non-superusers only what they have rights on, and no addresses.|users|
|U9|Logins use SCRAM-SHA-256. No view, log or backup shows a password. An unknown user looks like a wrong password.|users|
|U10|Nodes refuse secrets not of mode 0600, and peers of another secret, cluster or version.|operations, formats|
|U11|Off loopback TLS is required: mutual 1.3 between nodes, and of clients, whom `env` makes verify it. `cluster refresh` reissues a deleted certificate.|operations|
|U12|The console needs an SQL login and changes nothing. A session ends after 30 idle minutes or DROP USER; 64 are kept.|monitoring|
|U13|CREATE on the schema is needed to make tables and views. Anyone may set their own password. `PASSWORD NULL` bars login. Only a superuser gives a view away.|users|
|U14|A dropped table keeps its rights until purged; REVOKE reaches every table of that name that you own.|users|

## Backup and restore

|Id|Promise|Source|
|-|-|-|
|K1|A backup (empty folder or S3) stands alone at its starting delta: all retained versions, dropped tables, columns, policies, deltas, labels, tags, views, users, rights; no cluster secrets.|backup|
|K2|Writes, ALTER and archiving go on unseen; truncation past it and PURGE are refused; a node may die. If killed, it leaves no backup and its tag goes in 4 minutes.|backup|
|K3|`restore` makes a cluster of any shape, with new id and secrets, whose next delta follows the backup's. Both exit 0 with `delta N` last.|backup|
|K4|An unfinished backup, or one with a file missing or changed, is refused. A failed restore can be rerun.|backup|
|K5|A restored table keeps the engines that the new cluster has, or gets all if that is under two machines; such tables are listed. A new backup folder has mode 0700.|backup|

## Growing, shrinking, recovering, restarting and upgrading

|Id|Promise|Source|
|-|-|-|
|G1|Nodes of any role can be added or removed, dead or alive, with no read failing on a gateway that stays. `remove` waits for copies to move, and is refused if they cannot or no catalog majority would be left.|operations, catalog|
|G2|A shard goes on three machines, then zones; no node exceeds its share; moves keep to `move_mb_per_second`. `memory*3` puts copies on three nodes.|operations|
|G3|A rolling restart, in any order, for a setting or release, fails no read (two copies, three members, two gateways).|operations|
|G4|On SIGTERM a gateway refuses new connections, ends others between transactions with 57P01 (statement not run), and exits by 30 s.|operations|
|G5|`cluster recover` tells the log kept and deltas at risk, and acts only with `--yes` and no leader. Lost deltas leave every copy; no write id is reused.|operations, catalog|
|G6|A node refuses another node's or cluster's folder, and names a file of another kind, version or cluster. An unknown message version gets 0A000.|operations, formats|
|G7|A removed gateway goes only once its open writes end. `add` and `remove` rewrite `cluster.yaml` and `env`. Stopping any node is as safe as a crash.|operations|

## Real PostgreSQL and Valkey engines

|Id|Promise|Source|
|-|-|-|
|E1|Such copies keep the same promises, history included; under `auto` they are read only when no built-in copy can answer.|real-engines|
|E2|`cluster add` refuses an unfit server. The URL is kept at 0600 and is in no message. Off loopback TLS is the default.|real-engines, writing-an-engine|
|E3|A node touches only its own schema or keys. Valkey never counts as a disk.|real-engines|
|E4|A server down, paused, full or read-only makes copies lag; the node runs on and catches up.|real-engines|
|E5|A server set back, flushed, evicted or truncated never gives a wrong answer or false "no row"; it heals.|real-engines|
|E6|A hand-edited row is rebuilt after CHECK TABLE or the scrub, if outvoted.|real-engines|
|E7|With its data folder emptied, a node drops its tables or keys and rebuilds. A read gives up on a server after 10 s, and another copy is asked sooner.|real-engines|

## Limits and bad input

|Id|Promise|Source|
|-|-|-|
|I1|A bad COPY value, key over 4,096 bytes or row over 8 MB reports the first such line and column.|writes|
|I2|54000: a message over 67,108,864 characters, 2,000,000 values, 16 MB of definitions, a view of 1 million characters. 54011: over 1,600 columns (dropped too), 1,664 in a result.|sql|
|I3|54001: over 1,000,000 tokens, 20,000 in an expression, 100 parentheses, depth 300, 100 tables, or a huge plan. 42P02: over 65,535 parameters. 42622: a name over 63 bytes.|sql|
|I4|Caps: 5,000 connections, 1 minute to log in, 10,000 prepared statements, 1,000 portals, labels of 1,000 characters and 1,024 bytes, 10,000 tags, 10,000 users.|writes, audit, users|
|I5|Work beyond a gateway's memory gets 53200, and small statements go on. COPY data has no size limit.|writes|
|I6|Every table needs a primary key, not DOUBLE. `sys_` columns and `pg_` tables are reserved.|sql|
|I7|A node's data files take at most half its descriptors; more are reopened on demand. Scans share a quarter of its heap, and beyond that wait or get 53200.|operations, executor|

## Monitoring

|Id|Promise|Source|
|-|-|-|
|M1|`/metrics` and `/ready` need the monitor token, which opens nothing else. Listed metrics exist and mean what the page says.|monitoring|
|M2|`/ready` gives 503 and reasons while starting, without the catalog (2 s), or with a copy fenced, rebuilding, 30 s behind or lacking a delta from before the start; else 200.|monitoring|
|M3|The console shows shards, lag, history, the last 200 deltas, open writes and nodes, from any gateway.|monitoring|
|M4|A trouble seen twice, 5 s apart, is logged, again every five minutes, and at its end. No name or label can forge a line.|monitoring|
|M5|The port caps connections (256), request line (4 KiB), headers and body (8 KiB); a third simultaneous login gets 429.|monitoring|

## Installing and the launcher

|Id|Promise|Source|
|-|-|-|
|N1|`./isochron` finds or installs JDK 25 and Maven and builds when needed, not disturbing running nodes. Every command takes `--help`.|operations, README|
|N2|The release runs for any user from any folder with bash and Java 25, writing only `~/.cache/isochron`.|operations|
|N3|`cluster up` starts 3 catalog nodes, 2 gateways and 2 per engine on loopback; rerun, it starts those down. `down` keeps data. README's example works as shown.|operations, README|
|N4|The `cluster init`, `refresh`, `bootstrap` steps give a working cluster; `bootstrap` is refused unless all members are empty.|operations|
|N5|`demo` and `bench` exit 1 on a wrong or stale answer, and remove nodes and files, also on Ctrl-C.|benchmark|

## Stated exceptions
**Narrower** marks those narrower than the brief.

|Id|What it excuses|Source|
|-|-|-|
|X1|**Narrower (B1).** A delta can be lost if two engine machines lose disks before healing, or a disk lies about a sync.|guarantees|
|X2|**Narrower (B1, B3).** Or, undetected, if a catalog majority's disks are lost or set back together. `recover` may lose deltas and reuses their numbers.|guarantees, catalog|
|X3|**Narrower (B5).** Cold history is kept once: a lost file loses it, and an unreachable store fails old reads.|history|
|X4|**Narrower (B2).** A row hand-edited in PostgreSQL is served until compared. Running out of memory or time may differ by engine.|real-engines, executor|
|X5|**Narrower (B1).** With no leader, a restarting member needs every other member or `recover`. Very slow disks nearly stop commits.|guarantees|
|X6|A read naming a down engine, and `await_applied`, wait and may get 55000. Reads wait for an election if a commit was in flight.|guarantees|
|X7|**Narrower (B7, B8).** Run only for minutes on 64 machines; a billion rows were never archived; tenfold load fell far behind; read latency goals are missed; one long fault run ran out of heap, cause unknown.|README, performance, guarantees|
|X8|A lone statement whose connection was lost, or labelled DDL in doubt, may commit after its label looked absent.|guarantees|
|X9|**Narrower (B4).** A lone small change (64 rows, 4 KiB) locks only at commit; it gets 55P03 if another write had the table since it began.|writes|
|X10|Changes that depend on rows get 0A000 after `write_id()` or a join, past 32 MB of own changes or under memory pressure, or if naming `sys_from`.|writes|
|X11|DDL is not undone by a later error in its query (a warning says so). Snapshot isolation only. Cancel and timeout let a wait for storage run out.|writes|
|X12|Truncated versions stay in cold files until rewritten; outside readers may see duplicates, and NULL for defaults.|history|
|X13|Views have no history; `sys` views and catalogs show the present. A connection option takes no tag.|sql, audit|
|X14|Everything under "Deliberate differences", "Not supported", "Differences from PostgreSQL", and the value forms refused in values-and-copy. Nothing spills to disk.|sql, executor, formats|
|X15|No fast-path calls, replication, direct TLS, `\df`, `\dp` or `pg_dump`. `lock_timeout`, `synchronous_commit` and `client_min_messages` do nothing.|writes, clients, users|
|X16|No groups, column or default rights, grant option, quotas or login throttling. Table names can be guessed; `/ready` may name them; connections outlive a password change.|users, monitoring|
|X17|Nodes are trusted; checksums do not stop forgery. A damaged `identity` file makes a node refuse its folder. A failed sync or broken invariant exits with 1, unrestarted.|guarantees, operations|
|X18|Backups are unencrypted, hold password hashes, and may have a higher floor. Real engines are added after a restore. A failed restore leaves cold files.|backup|
|X19|Placement ignores free space and splits no shard. A commit's two machines may share a zone; local nodes count as separate machines. A dead member counts until removed.|operations|
|X20|Clients must list all gateways, retry on 57P01 and leave `engine` at `auto`. A connection to a destroyed machine hangs.|operations, performance|
|X21|Two nodes sharing a server go unnoticed; a removed node's schema stays; poolers must keep sessions. No ClickHouse, Greenplum or Tarantool.|real-engines|
|X22|`load` needs room in TMPDIR for pipes and `--replace`; large partial files need one header; exports are unordered.|loading|
|X23|The point-read histogram omits parsing and network. A down node reports nothing, so the console shows what it last saw, and at most 120 tables.|monitoring|
|X24|A running catalog member stops when its log cannot grow. Members left out by `recover` must stay stopped. A node's role, address, machine and zone cannot change.|guarantees, catalog, operations|

## Where the documents disagree

|Id|Disagreement|Source|
|-|-|-|
|D1|`changes()` omits a key changed back to its first values, or lists it as an upsert.|audit; executor|
|D2|One node's loss fails no read and stalls none for 1 s; or the bound is 2 s, and reads naming its engine can fail.|README; guarantees|
|D3|"No node stops by itself", yet a catalog member stops on damage or a full disk, and any node on a failed sync.|guarantees; itself, operations|
|D4|A commit survives any crash and keeps its number; yet see X1 and X2.|brief; guarantees, catalog|
|D5|Exit 1 means nothing saved, yet `--delta-size` keeps earlier deltas after a failure.|loading|
|D6|An absent label has not committed, yet non-superusers are not shown some labels.|guarantees; users|
|D7|Staged rows are never visible, yet a write's later changes (so their counts and RETURNING) see its earlier ones.|brief; writes|
|D8|Real engines keep "the same promises", yet serve hand-edited rows.|real-engines|
|D9|Every write operation gets a delta; yet views, rights, engines and history marks take none.|brief; sql, users, audit, history|
|D10|A row may be 8 MB of values, or 32 MiB in COPY; a statement 64 MB, or 67,108,864 characters.|writes; formats, sql|
|D11|A rolling restart can change the release, yet any other format version is refused.|operations; formats|
|D12|The list of roles omits `postgres` and `valkey`.|operations; real-engines|
