# The bugs since format 3

Model testers and reviewers found these in e2aff47f, or in the fixes that followed it.

## Tried, and failed

[The table of open limits](catalog-limits.md#open-with-a-test-that-is-expected-to-fail) has five faults, with what was tried. These fixes have left a part:

- [`currval` beside a number that is drawn elsewhere](bugs/currval-beside-a-named-column.md).
- [A `regclass` string in a check or a default](bugs/default-follows-name-in-currval.md).
- [A child's delete after its parent's change of key](bugs/moved-key-revives-deleted-child.md), [records that arrive late](bugs/tied-events-cascade-into-kept-rows.md), and [a renumbered tree](bugs/renumbered-tree-stops-ingest.md), in `ingest`.

## Not reached

The rest of [the known issues](../docs/limits.md), and [the leads that are not settled](catalog-limits.md#not-settled).

## What was checked

Clients' requests were recorded three times for 15 minutes, under faults that included wrong clocks, full disks, a leader's cut link and storms.

| Commit | Seed | Commits | Faults | Result |
| --- | --- | --- | --- | --- |
| 4cb9f71b | 90317 | 11,568 | 34 | Every rule held |
| 6272b5bc | 418277 | 3,554 | 26 | No loss or wrong answer. Reads stalled once for 3.5 s, at a load average of 430, and the checker did not know one 55P03 that is allowed |
| 529ac6aa | 640911 | 24,651 | 60 | 50 of 51 rules held |

In the last, one of 236 reads within a write lacked a row. Another client had committed it just after that transaction began, and before the transaction added a column to that table.
The checker expects the latest rows there. Replayed by hand, the row is missing under snapshot isolation, as it should be, and is there under `READ COMMITTED`. The record does not say which level that transaction had, so this explains the result without proving it.
Only `ingest` has changed since.

At 529ac6aa, 1,000 new seeds of `ReshapingTest` from 7310000 were clean, as were the 91 cases from earlier outside tests. Of their 202 scripts, 143 ran, and 138 passed at once:

| The others | |
| --- | --- |
| Three | Passed on a second run with less load, and without options that restrict the JVM |
| One | Expects a refusal or a length of 1000012, and got 1000006, which is the right answer |
| One | Expects four of five members to start, which is [off by default](bugs/four-of-five-loses-a-delta.md) |

The other 59, mostly of feeds, standbys and real servers, last ran on earlier commits.

## Fixed

- [A DROP TABLE that waited behind a rename destroyed the renamed table](bugs/queued-drop-hits-renamed-table.md)
- [A JSON null and RESTRICT behaved as before PostgreSQL 18](bugs/older-postgres-behaviour.md)
- [A MERGE or ON CONFLICT could meet only as many keys as fit in memory](bugs/merge-keys-outgrow-memory.md)
- [A MERGE that deleted a key and inserted it again got 23505](bugs/merge-cannot-reuse-deleted-key.md)
- [A NUMERIC child did not find its REAL parent](bugs/numeric-child-misses-real-parent.md)
- [A USING overwrote an update that its transaction never saw](bugs/using-passes-stale-snapshot.md)
- [A WITH query took new numbers for each row that read it](bugs/with-query-draws-for-each-row.md)
- [A `CASCADE` took rows that a `RESTRICT` would have kept](bugs/cascade-passes-restrict.md)
- [A `NOT VALID` foreign key refused a row that kept its value](bugs/not-valid-key-checks-unchanged-rows.md)
- [A busy leader without a majority never stepped down](bugs/busy-leader-never-steps-down.md)
- [A catalog that format 3 had damaged stayed partly damaged](bugs/upgrade-leaves-generations-apart.md)
- [A change of key at Debezium's source deleted rows by `ON DELETE CASCADE`](bugs/debezium-key-change-cascades.md)
- [A change of key at Debezium's source lost the row's large values](bugs/debezium-key-change.md)
- [A change of key that spanned two deltas stopped `ingest`](bugs/key-change-across-deltas-stops-ingest.md)
- [A change of key was checked beside the row's old values](bugs/moved-key-checked-with-old-values.md)
- [A change of some columns from before `write_id()` was not merged with a part's](bugs/part-not-merged-with-earlier-change.md)
- [A change of type broke pg_indexes for everyone](bugs/retype-breaks-partial-index.md)
- [A check kept an old copy of its enum](bugs/check-keeps-stale-enum.md)
- [A cluster was emptied on the strength of a backup that nobody had read](bugs/backup-not-read-back.md)
- [A column that was added before a copy was built never showed in the server's view](bugs/server-view-lacks-added-column.md)
- [A commit that was saved got 57P01](bugs/a-saved-commit-got-57P01.md)
- [A commit was shown while it was in one zone only](bugs/commit-shown-in-one-zone.md)
- [A connection read on after it had lost its advisory lock](bugs/lost-lock-still-reads.md)
- [A connection that had lost its role could change consumers](bugs/lost-role-moves-consumers.md)
- [A connection's inbox could be read off its event loop](bugs/inbox-read-off-its-loop.md)
- [A cursor WITH HOLD outlived a REVOKE](bugs/held-cursor-outlives-revoke.md)
- [A cursor WITH HOLD survived ROLLBACK TO](bugs/held-cursor-survives-rollback-to.md)
- [A cursor outlived the role that declared it](bugs/cursor-outlives-lost-role.md)
- [A default lost its fraction of a second for good](bugs/rounded-default.md)
- [A default lost its time of day or its blanks for good](bugs/default-loses-time-and-blanks.md)
- [A default that calls currval saved another row's number](bugs/currval-default-of-another-row.md)
- [A definition whose write was cancelled ran again, and committed](bugs/cancelled-definition-runs-again.md)
- [A deposed leader's beacon could show a delta before its successor did](bugs/deposed-beacon-shows-delta-early.md)
- [A drop destroyed a table that its transaction never read](bugs/drop-takes-other-schemas-table.md)
- [A drop hid a REVOKE from a held cursor](bugs/drop-hides-revoke-from-held-cursor.md)
- [A dropped column's constraints refused a change of type](bugs/dropped-columns-constraint-refuses-using.md)
- [A dump lost a view that groups by a primary key](bugs/dump-has-view-before-its-key.md)
- [A dumped definition lost its time zone](bugs/dumped-times-lose-their-zone.md)
- [A faulty copy's answers were served for a minute after it had gone](bugs/cached-answer-outlives-its-copy.md)
- [A floor at a table's first delta ended the stream](bugs/retention-passes-reader-at-new-table.md)
- [A foreign key did not compare as its parent's type](bugs/text-refers-to-char-key.md)
- [A foreign key went unchecked if its table was rebuilt meanwhile](bugs/rebuilt-child-skips-foreign-key.md)
- [A former gateway's late settlement could spoil a committed stage](bugs/late-settlement-spoils-a-stage.md)
- [A group could reopen a dropped schema's history](bugs/role-reopens-dropped-schema.md)
- [A held cursor finished its batch after a revoke](bugs/held-cursor-finishes-batch.md)
- [A held cursor outlived a REVOKE in the transaction that dropped its view](bugs/revoke-beside-drop-spares-held-cursor.md)
- [A hundred invoices got two numbers between them](bugs/correlated-subquery-shares-a-number.md)
- [A key shared its name with a relation that had just committed](bugs/key-name-taken-before-its-entry.md)
- [A key that a write changed twice got the wrong defaults](bugs/repeated-keys-get-wrong-defaults.md)
- [A key's USING ran twice](bugs/key-using-runs-twice.md)
- [A later error undid DISCARD ALL](bugs/error-undoes-discard-all.md)
- [A later view changed a tagged run](bugs/later-view-changes-tagged-run.md)
- [A limit in ClickHouse's profile cut counts and sums short](bugs/clickhouse-leaf-limit.md)
- [A list of keys held all its long rows at once](bugs/list-of-keys-fills-a-heap.md)
- [A lone `DELETE` of a parent retried for 30 s](bugs/parent-delete-spins.md)
- [A lookup need not have heard of a new view, tag, type or sequence](bugs/reads-as-omits-definitions.md)
- [A lost cold file stranded a standby, even once it was truncated](bugs/lost-cold-file-strands-standby.md)
- [A member could count its own vote after giving it to another](bugs/vote-given-twice-in-a-term.md)
- [A member could not change its role's type](bugs/member-cannot-alter-groups-type.md)
- [A name meant two tables at one delta](bugs/one-name-two-tables.md)
- [A node that started took a snapshot's delta in a real server for its own](bugs/starting-node-takes-snapshots-delta.md)
- [A numeric default kept its old type's rounding](bugs/default-stays-rounded.md)
- [A parent's rebuild ran its children's deferred checks at once](bugs/parents-rebuild-runs-deferred-checks.md)
- [A part was lost to an earlier TRUNCATE](bugs/part-lost-to-earlier-delete.md)
- [A part's change was lost to a statement from before `write_id()`](bugs/part-lost-to-earlier-statement.md)
- [A planned promotion left no site that took writes](bugs/promotion-leaves-no-writable-site.md)
- [A primary key could take its own table's name](bugs/key-named-as-its-table.md)
- [A purge destroyed an earlier table of the name](bugs/purge-takes-earlier-namesake.md)
- [A purge on the primary failed a backup of its standby](bugs/purge-fails-backup-of-standby.md)
- [A query got 0A000 if its table was altered between its Parse and its Execute](bugs/query-refused-after-its-description.md)
- [A read at a past time needed a majority of the catalog](bugs/past-time-needs-a-majority.md)
- [A read by key at an old delta answered from the table that has the name today](bugs/point-read-takes-todays-table.md)
- [A read of all history got 72000 while a truncation committed](bugs/history-read-overtaken-by-truncation.md)
- [A read of an old delta followed today's tables along the search path](bugs/tagged-run-changes-schema.md)
- [A real thread could derail a simulated world](bugs/real-thread-derails-simulation.md)
- [A rebuilt temporary table was dropped by another table's ON COMMIT DROP](bugs/temp-table-takes-old-on-commit.md)
- [A recovery could go back to cold files that were deleted](bugs/one-node-knew-of-deleted-cold-files.md)
- [A recovery could run a write that had been refused](bugs/refusal-after-a-missed-commit.md)
- [A recovery kept a refused commit whose rows were deleted](bugs/recovery-keeps-refused-commit.md)
- [A recovery ran commits that had been refused for want of a second zone](bugs/recovery-ignores-zone-verdicts.md)
- [A recovery took a slow node for an absent one](bugs/recovery-takes-slow-node-for-absent.md)
- [A repeat did not hear that its label had committed](bugs/repeat-misses-its-label.md)
- [A restore or a standby showed a purged table as empty](bugs/replaced-table-reads-empty.md)
- [A restore to the end of an older chain used its successors' numbers again](bugs/new-restore-of-older-chain-reuses-numbers.md)
- [A restored cluster gave its original's delta numbers to other writes](bugs/restore-reuses-delta-numbers.md)
- [A restored sequence gave out numbers that its rows had](bugs/restored-sequence-behind-rows.md)
- [A resumed write overwrote an update that it never saw](bugs/resumed-write-loses-update.md)
- [A retention policy went to the table that had just lost the name](bugs/definition-overtaken-by-swap.md)
- [A rolled-back ALTER SEQUENCE made numbers come again](bugs/rolled-back-sequence-repeats.md)
- [A running `ingest` or `load --delta-size` passed over deltas that the cluster had lost](bugs/running-feed-skips-lost-deltas.md)
- [A second USING read converted values](bugs/using-sees-converted-column.md)
- [A second standby claimed to be current after a promotion](bugs/other-standby-claims-current.md)
- [A sequence missed its table's new owner](bugs/owned-sequence-misses-new-owner.md)
- [A shared write's second action could not read the stage](bugs/second-action-of-shared-write-fails.md)
- [A site that started from a snapshot left its former rows in a real server](bugs/new-start-leaves-rows-in-real-server.md)
- [A small write landed in another schema's table, or passed a REVOKE USAGE](bugs/small-write-takes-stale-schemas.md)
- [A snapshot of an upgraded primary raised the format of the site that took it](bugs/snapshot-raises-own-sites-format.md)
- [A snapshot of whole disks took over a running original's rows in a real server](bugs/snapshot-takes-over-idle-original.md)
- [A spare that was removed while it took a vote kept that vote](bugs/removed-spare-keeps-vote.md)
- [A spare without a zone hid the second zone](bugs/spare-without-a-zone.md)
- [A standby or a restore lost views that their source still had](bugs/replay-drops-living-views.md)
- [A standby showed a delta before its primary did](bugs/standby-ahead-of-primary.md)
- [A standby that started again kept its former cold files](bugs/restarted-standby-keeps-cold-files.md)
- [A standby that was promoted far behind had a sequence behind its rows](bugs/lagging-standby-sequence-behind-rows.md)
- [A standby whose command had not ended well never started again by itself](bugs/unfinished-standby-has-no-watcher.md)
- [A standby whose secret was changed left its consumer on the primary](bugs/new-secret-leaves-a-consumer.md)
- [A standby whose watcher was interrupted kept purged rows](bugs/interrupted-watcher-keeps-purged-rows.md)
- [A standby's watcher replaced the last copy of the data](bugs/watcher-deletes-last-snapshot.md)
- [A standby's watcher that was stopped left its tag on the primary](bugs/stopped-watcher-leaves-its-tag.md)
- [A statement that ran again made a sequence's numbers go back](bugs/rerun-sets-sequence-back.md)
- [A statement that waited behind a rebuild heard that its table was dropped](bugs/queued-restore-hears-table-dropped.md)
- [A table made from a query rounded what was later written to it](bugs/created-as-rounds-later-values.md)
- [A table that a replay left out kept its views and foreign keys](bugs/dangling-after-early-purge.md)
- [A table's function hid an application's Lua function in Tarantool](bugs/tarantool-function-hides-global.md)
- [A table's function in PostgreSQL gave another table's rows](bugs/postgres-function-of-long-name.md)
- [A temporary table failed a restore, or kept a backup from resuming](bugs/temporary-table-disturbs-backup.md)
- [A test's ClickHouse waited on its standard input](bugs/embedded-clickhouse-waits-on-its-input.md)
- [A transaction that rebuilt a table overwrote updates that it never saw](bugs/rebuild-loses-update.md)
- [A view and an index that were made at the same moment shared a name](bugs/view-and-index-share-a-name.md)
- [A view could name a missing sequence, and its column be altered](bugs/views-let-mistakes-through.md)
- [A view of a retyped column could not read earlier deltas](bugs/view-of-retyped-column-refuses-tags.md)
- [A view of an old delta blocked rebuilds for good](bugs/view-names-vanished-rebuild.md)
- [A view outlived a type that it names](bugs/view-loses-its-type.md)
- [A view that named an enum's label could not be read at deltas from before that label](bugs/view-refuses-newer-label.md)
- [A view that read a sequence followed its name](bugs/view-follows-name-of-sequence-in-from.md)
- [A view that was made again, or committed late, changed a tagged run](bugs/recreated-view-changes-tagged-run.md)
- [A view took its reader's sequence, in some spellings](bugs/sequence-spelling-follows-reader.md)
- [A view under a renamed table's old name hid the table's history](bugs/view-of-old-name-hides-history.md)
- [A view went by its table's other names](bugs/view-loses-its-table-to-a-name.md)
- [A view's `'t'::regclass` followed the name, and not the table](bugs/regclass-in-view-follows-name.md)
- [A view's dumped text meant other columns](bugs/dumped-view-means-another-column.md)
- [A view's nextval took the sequence on its reader's path](bugs/view-takes-readers-sequence.md)
- [A view's spelt-out `*` was ambiguous](bugs/spelt-star-is-ambiguous.md)
- [A volatile key was drawn again for the output](bugs/volatile-key-drawn-again.md)
- [A write that waited behind a swap of names lost an update](bugs/queued-write-locks-renamed-table.md)
- [A write under SET ROLE committed after its user had lost the role](bugs/write-commits-after-role-is-lost.md)
- [A write's former connection was told to run it again after it had committed](bugs/former-connection-told-nothing-saved.md)
- [Actions and checks followed rows that their statement had replaced](bugs/superseded-rows-count.md)
- [Adding a serial column failed on a row that a NOT VALID check tolerates](bugs/added-serial-tests-old-rows.md)
- [Adding partitions to a topic put a key's changes out of order](bugs/added-partitions-reorder-a-key.md)
- [After ROLLBACK TO, two views or two enums had one id](bugs/savepoint-shares-an-id.md)
- [After `CHAR(n)` became `TEXT`, `follow` named the same rows by other keys](bugs/follow-widened-text.md)
- [After `cluster up`, an interrupted restore could not be finished](bugs/cluster-up-strands-restore.md)
- [After a rebuild, retention passed a tag](bugs/retention-passes-tag-after-rebuild.md)
- [After a recovery, a place with an unfinished backup failed every `--incremental` run](bugs/recovery-strands-unfinished-chain.md)
- [After a restore, `follow` to Kafka could not go on](bugs/follow-after-restore.md)
- [After an `export` through PgBouncer, other clients read at its delta](bugs/export-leaves-delta-in-pool.md)
- [Among one delta's events, a name meant two tables](bugs/follow-name-means-two-tables.md)
- [An INSERT of 43 million rows was refused](bugs/insert-keys-outgrow-memory.md)
- [An UPSERT with some drawn keys got other numbers when it ran again](bugs/mixed-upsert-draws-again.md)
- [An exception in a rule stopped every member, at every start](bugs/rule-bug-stops-the-catalog.md)
- [An incremental backup succeeded on a chain that could not be restored](bugs/increment-follows-damage.md)
- [An interrupted `standby` left a folder that nothing owned](bugs/unfinished-standby-becomes-primary.md)
- [An old log's truncation replayed to another state](bugs/old-truncation-replayed-by-new-rule.md)
- [An old primary that returned after a failover kept history that its successor had deleted](bugs/returned-primary-keeps-history.md)
- [An older view with an array of `nullif` could not be read](bugs/old-view-of-nullif-array.md)
- [An open reader was told that a view's table did not exist](bugs/open-reader-hears-views-table-is-missing.md)
- [An outvoted copy went on serving if one call failed](bugs/fence-is-not-repeated.md)
- [An undone statement still failed the `COMMIT`](bugs/undone-check-fails-commit.md)
- [An unexpected last cell made `load --no-header` delete rows](bugs/load-extra-cell-deletes.md)
- [An upgraded standby's snapshot raised its primary's format](bugs/standby-raises-primarys-format.md)
- [An upsert saved a lower number after a higher one](bugs/upsert-saves-older-number.md)
- [Another gateway used a sequence after REVOKE](bugs/sequence-used-after-revoke.md)
- [Another role's temporary table failed a commit](bugs/temporary-table-of-other-role.md)
- [Any change to a table gave it the other site's engines](bugs/index-strips-engine.md)
- [CHECK TABLE passed a wrong materialized view while its node was paused](bugs/check-table-skips-silent-node.md)
- [CREATE TABLE AS read its own empty table](bugs/create-as-reads-its-own-table.md)
- [Changing a parent from CHAR to TEXT left orphans](bugs/unpadded-parent-leaves-orphans.md)
- [ClickHouse changed the values of a widened array](bugs/clickhouse-widened-array.md)
- [ClickHouse summed a column that had been retyped by hand](bugs/clickhouse-retyped-column-summed.md)
- [ClickHouse's key columns were never checked, and Tarantool showed a key's raw bytes](bugs/servers-key-columns.md)
- [DISCARD ALL left temporary things for two seconds](bugs/discard-all-leaves-temporary-view.md)
- [DISCARD SEQUENCES did nothing](bugs/discard-sequences-does-nothing.md)
- [Damage to the last record of the catalog's log could pass for a torn write](bugs/lengthened-record-passes-for-torn.md)
- [Default privileges outlived their schema](bugs/default-privileges-outlive-schema.md)
- [Dropping a primary key broke a view that groups by it](bugs/dropped-key-breaks-grouped-view.md)
- [Dropping a schema opened its history](bugs/dropped-schema-opens-history.md)
- [Dropping a schema refused an old delta to a user who could not use it](bugs/dropped-schema-refuses-tagged-run.md)
- [Each part of a load had its own `now()` and zone](bugs/parts-have-their-own-time.md)
- [Engines and keep_between_tags did not cross a rebuild](bugs/settings-miss-a-generation.md)
- [FOR READ ONLY was a syntax error](bugs/for-read-only.md)
- [Failed or overtaken incremental runs spoilt their place](bugs/incremental-runs-spoil-the-place.md)
- [Five small faults of roles and sessions](bugs/small-faults-of-roles-and-sessions.md)
- [Four of five members started without an acknowledged delta](bugs/four-of-five-loses-a-delta.md)
- [From a compacted topic, `ingest` stored a row without its large values, or with old ones](bugs/debezium-compacted-large-values.md)
- [GRANT OWNER did not reach an identity column](bugs/granted-owner-lacks-identity.md)
- [Gateways that were all cut off served what a newer gateway had revoked](bugs/new-gateway-unknown-to-cut-off-ones.md)
- [Generated keys overwrote rows of their own write](bugs/generated-keys-overwrite-rows.md)
- [Holding a table let a user lock its children](bugs/lock-of-child-needs-no-right.md)
- [LIKE and EXECUTE read a literal in another time zone](bugs/literal-moves-with-zone.md)
- [Lookups missed rows after a key got another collation in PostgreSQL](bugs/postgres-key-collation.md)
- [Many lookups of long rows ended an engine node](bugs/lookups-of-long-rows-end-a-node.md)
- [NULLIF rounded its arguments to a REAL](bugs/nullif-rounds-to-real.md)
- [No shard moved off a node that filled](bugs/no-shard-leaves-a-full-node.md)
- [Nothing noticed a catalog member whose state differed](bugs/members-never-compare-states.md)
- [Numbers from a sorted WITH query came in another order](bugs/numbers-lose-their-order.md)
- [ON CONFLICT on the key did not test the proposed row](bugs/proposed-row-not-tested.md)
- [ON UPDATE did not act when 1.0 became 1.000](bugs/on-update-skips-equal-value.md)
- [One member's full stack passed for a refusal](bugs/full-stack-passed-for-a-refusal.md)
- [One new label of an enum stopped a standby for good](bugs/large-definition-stops-standby.md)
- [One old disk hid that two spares had taken votes](bugs/old-disk-hides-seated-spares.md)
- [One real server that was gone kept a former cluster's rows in the others](bugs/lost-server-keeps-rows-in-others.md)
- [Over 64 partitions, `ingest` let a key's older record win](bugs/ingest-reorders-across-series.md)
- [Over a slow link, one large delta stopped a standby](bugs/slow-link-stops-standby.md)
- [PREPARE did not find an enum among its declared types](bugs/prepare-misses-enum.md)
- [Prepared statements refused a new enum label](bugs/prepared-statement-refuses-new-label.md)
- [Purged rows could stay in a member's log until it restarted](bugs/dropped-purge-stops-erasure.md)
- [Purging a table's former name destroyed the living table's history](bugs/purge-of-former-name.md)
- [Queries queued behind one that waited for a move of history](bugs/queries-queue-behind-a-move.md)
- [RESTORE across a rebuild gave wrong values in three ways](bugs/restore-across-rebuild-values.md)
- [RESTORE overwrote a table that it did not name](bugs/restore-changes-the-renamed-table.md)
- [REVERT DELTA of a rebuild by hand deleted every row](bugs/revert-of-rebuild-by-hand-empties-table.md)
- [REVERT DELTA of a rebuild deleted every row](bugs/revert-of-rebuild-empties-table.md)
- [REVERT was refused for a table that was renamed or purged](bugs/revert-misses-renamed-or-purged-table.md)
- [REVOKE ALL left rights on a sequence](bugs/revoke-all-leaves-sequence-usage.md)
- [REVOKE missed a table that was renamed and then dropped](bugs/revoke-misses-renamed-table.md)
- [ROLLBACK TO brought back a tag of a purged table](bugs/savepoint-revives-tag.md)
- [ROLLBACK TO made a sequence repeat](bugs/savepoint-brings-back-stale-counter.md)
- [Reads waited for an election though no commit was in flight](bugs/reads-wait-for-an-election.md)
- [Renaming a column called year changed the unit of extract in a shown CHECK](bugs/rename-rewrites-keyword-in-check.md)
- [Renaming a key column sent rows' later events to other partitions](bugs/follow-key-rename.md)
- [Replacing a view took it from its role](bugs/replace-takes-view-from-group.md)
- [Reverting a migration that had moved values left them nowhere](bugs/revert-of-a-move-blanks-values.md)
- [Rows that an interrupted COMMIT had merged hid a later part's values](bugs/merged-rows-hide-a-late-part.md)
- [SET CONSTRAINTS ignored the schema](bugs/set-constraints-ignores-schema.md)
- [SET SESSION AUTHORIZATION DEFAULT kept the role](bugs/pool-reset-keeps-role.md)
- [Sequences gave numbers out twice after a restore or a failover](bugs/sequence-repeats-after-restore-or-failover.md)
- [Several damaged records at a log's end counted as one](bugs/damaged-records-counted-as-one.md)
- [Steps of ordinary migrations were refused](bugs/migration-steps-refused.md)
- [Tables of one name in two schemas could not be joined without aliases](bugs/same-name-in-two-schemas.md)
- [Tarantool synced nothing after a clean restart](bugs/tarantool-unsynced-after-clean-restart.md)
- [The catalog's state grew with each election](bugs/state-grows-with-elections.md)
- [The former connection could end or relabel a resumed write](bugs/former-connection-ends-resumed-write.md)
- [The latest delta went back at a second failover](bugs/failover-number-goes-back.md)
- [The one right copy of archived history lost it in a move or a rebuild](bugs/right-history-lost-with-its-copy.md)
- [The operand of a simple CASE was computed for each WHEN](bugs/case-operand-computed-again.md)
- [The recovery of a fenced primary let it take writes again](bugs/recovery-loses-fence.md)
- [The result of `ingest` depended on where its deltas were cut](bugs/ingest-reorders-records.md)
- [The start gate took a damaged log for a whole one](bugs/damaged-log-counts-as-whole.md)
- [The total of a random sample was not the sum of its groups](bugs/rollup-draws-again.md)
- [The versions of one long row could not be read](bugs/versions-of-one-key-outgrow-a-node.md)
- [Three forms of functions were called undefined](bugs/missing-forms-called-undefined.md)
- [Two chains that began at once shared one consumer](bugs/chains-share-a-consumer.md)
- [Two commands could open a write on a standby](bugs/standby-opens-write.md)
- [Two faults of rights on sequences](bugs/two-faults-of-rights-on-sequences.md)
- [Two histories had one lineage, and engines disagreed after a recovery](bugs/two-histories-one-lineage.md)
- [Two of `ingest`'s deletes could cascade to rows that the source kept](bugs/ingest-deletes-out-of-turn.md)
- [Two old disks hid that spares had taken votes](bugs/two-old-disks-hide-seated-spares.md)
- [Two relations could have one name](bugs/relation-takes-an-indexs-name.md)
- [Two rules answered differently from the last release at version 3](bugs/refusals-changed-at-version-3.md)
- [Two views kept one id on a standby that took over during an upgrade](bugs/promoted-standby-keeps-shared-view-id.md)
- [Under `REPLICA IDENTITY USING INDEX`, `ingest` deleted the row whose key was 0](bugs/debezium-made-up-key.md)
- [Using a type locked its owner out](bugs/used-type-locks-out-its-owner.md)
- [Without a catalog majority, some queries that name their delta were refused](bugs/named-deltas-need-a-majority.md)
- [Writes stopped when a second zone lacked a table's engines](bugs/second-zone-without-the-tables-engines.md)
- [`ADD PRIMARY KEY` broke a view that names `sys_row`](bugs/new-key-breaks-view-of-hidden-key.md)
- [`COMMIT` missed a parent that had been acknowledged](bugs/deferred-key-misses-parent.md)
- [`DEFAULT` among the keys of an `UPSERT` replaced a row](bugs/default-among-given-keys.md)
- [`DROP INDEX` dropped the index of a later schema](bugs/drop-index-skips-a-keys-index.md)
- [`DROP` mishandled a repeated name, and one of another kind](bugs/drop-of-repeated-or-other-name.md)
- [`EXECUTE` cast arguments of the wrong type](bugs/execute-casts-any-argument.md)
- [`GRANT` reached another table than its transaction had read](bugs/grant-reaches-a-namesake.md)
- [`IF NOT EXISTS` skipped a step that an open transaction made needed](bugs/skipped-step-ignores-open-definition.md)
- [`RESTORE` drew new tokens for rows that nobody had touched](bugs/restore-redraws-added-column.md)
- [`RESTORE` past a new key gave an old row's values to a later row](bugs/restore-pairs-a-newer-row.md)
- [`RESTORE` past a new primary key gave every row a new number](bugs/restore-renumbers-a-newer-key.md)
- [`RESTORE` past a rebuild changed rows that nobody had touched](bugs/restore-past-rebuild-blanks-first-values.md)
- [`REVOKE` missed a dropped table's former name](bugs/revoke-misses-former-name-on-path.md)
- [`TRUNCATE HISTORY` was missing from the stream while a standby lagged](bugs/truncation-missing-from-stream.md)
- [`cluster recover` failed half-way if the members that were left had begun as spares](bugs/recovery-from-a-former-spare.md)
- [`cluster upgrade` could fence a sound copy](bugs/upgrade-fences-a-sound-copy.md)
- [`could_lose` counted stale copies and full disks](bugs/could-lose-counts-unfit-nodes.md)
- [`each_change()` left out the changes before a rebuild](bugs/each-change-omits-before-rebuild.md)
- [`ingest` could not go on under another user](bugs/ingest-under-another-user.md)
- [`ingest` deleted the wrong row of Debezium's, or none](bugs/debezium-wrong-row.md)
- [`ingest` let an update come back through a table that it could not see](bugs/update-returns-through-hidden-table.md)
- [`ingest` passed over new records after Kafka had cut its log](bugs/ingest-skips-rewritten-log.md)
- [`ingest` stored other values than Debezium's source had](bugs/debezium-values-misread.md)
- [`lastval()` answered after a `REVOKE`](bugs/lastval-after-revoke.md)
- [`load --as-written` saved a blank line as a row of NULLs](bugs/as-written-saves-blank-rows.md)
- [`load --replace` deleted rows that were in its file](bugs/replace-cascades-into-its-own-rows.md)
- [`load --watch` lost the rest of a file silently if it was restarted](bugs/watch-forgets-doubtful-files.md)
- [`load --watch` saved half of a file that another user or machine had paused over](bugs/watch-saves-half-a-file.md)
- [`load` changed arrays of dates, times, durations and JSON](bugs/load-unchecked-types.md)
- [`load` ignored the decimal mark in an interval](bugs/load-interval-ignores-decimal-mark.md)
- [`load` knew its table only by the name that was typed](bugs/load-knows-its-table-by-name.md)
- [`load` saved a spreadsheet's blank rows, and dropped an export's rows of NULLs](bugs/load-blank-and-null-rows.md)
- [`load` stored `1.250` as 1.25 beside `950`](bugs/load-thousands-beside-whole-numbers.md)
- [`nextval` was drawn out of turn in a window, and for no row in a subquery](bugs/numbers-drawn-out-of-turn.md)
- [`standby` from a stale primary emptied its successor](bugs/stale-primary-wipes-its-successor.md)
- [`standby`, run again, wiped a promoted site](bugs/standby-rerun-wipes-promoted-site.md)
- [`table_origin()` ignored its transaction's definitions](bugs/origin-ignores-own-definitions.md)
- [changes() across a rebuild and a rename left out deletions](bugs/changes-across-rebuild-and-rename.md)
- [is_superuser ignored SET ROLE](bugs/is-superuser-ignores-role.md)
- [nextval ran too often or too seldom in four places](bugs/draws-differ-in-four-places.md)
- [sys.tables began at the last rebuild](bugs/sys-tables-forgets-history-before-rebuild.md)
- [await_applied passed over a copy that was never built](bugs/await-applied-passes-over-a-copy.md)
- [A read of an old delta missed rows while its copy was given its history](bugs/read-overtaken-by-late-history.md)
- [History that was added late doubled versions](bugs/late-history-doubled-versions.md)
- [A copy that was built from the other family witnessed a seal](bugs/hurried-copy-witnessed-a-seal.md)
- [A chunk for a reused table id stopped an engine node](bugs/chunk-for-a-reused-table-id.md)
