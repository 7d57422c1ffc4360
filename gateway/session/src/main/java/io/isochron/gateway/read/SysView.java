package io.isochron.gateway.read;

import static io.isochron.core.error.Invariants.invariant;
import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.BOOLEAN;
import static io.isochron.core.schema.DataType.INTEGER;
import static io.isochron.core.schema.DataType.TEXT;
import static io.isochron.core.schema.DataType.TIMESTAMPTZ;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.EngineList;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.wire.UpgradeOutlook;
import io.isochron.coordinator.capacity.Resilience;
import io.isochron.coordinator.read.Progress;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.activity.WriteWork;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.SettingValues;
import io.isochron.gateway.settings.Settings;
import io.isochron.gateway.traffic.Traffic;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The views in the schema {@code sys}. They show the present, whatever delta a session reads, and
 * only what its user may see.
 */
@SuppressWarnings("ImmutableEnumChecker") // The lists of columns are immutable.
enum SysView {
  DELTAS(
      "delta committed_at label user_name tables row_count fingerprint write_id kind login client_addr application_name left_out",
      BIGINT,
      TIMESTAMPTZ,
      TEXT,
      TEXT,
      TEXT,
      BIGINT,
      TEXT,
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      BIGINT),
  RECENT_DELTAS(DELTAS),
  EVENTS(
      "happened_at latest_delta user_name kind object detail event login client_addr application_name",
      TIMESTAMPTZ,
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      BIGINT,
      TEXT,
      TEXT,
      TEXT),
  WRITES(
      "write_id label user_name tables opened_at gateway streams row_count phase waiting_on",
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      TIMESTAMPTZ,
      TEXT,
      INTEGER,
      BIGINT,
      TEXT,
      TEXT),
  TABLES(
      "table_name engines last_delta oldest_hot_delta oldest_delta table_id hot_history retain_history cold_files cold_rows cold_bytes damaged_cold_files shard_by created_delta cold_periods keep_between_tags shards read_lease newer_by expect_every row_count hot_bytes",
      TEXT,
      TEXT,
      BIGINT,
      BIGINT,
      BIGINT,
      INTEGER,
      TEXT,
      TEXT,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      TEXT,
      BIGINT,
      BIGINT,
      BOOLEAN,
      INTEGER,
      TEXT,
      TEXT,
      TEXT,
      BIGINT,
      BIGINT),
  COLD_FILES(
      "table_name table_id file shard after_delta through_delta row_count bytes damaged",
      TEXT,
      INTEGER,
      TEXT,
      INTEGER,
      BIGINT,
      BIGINT,
      BIGINT,
      INTEGER,
      BOOLEAN),
  SHARDS(
      "table_name engine shard node applied_delta state", TEXT, TEXT, INTEGER, TEXT, BIGINT, TEXT),
  TAGS(
      "name delta tables user_name created_at digest", TEXT, BIGINT, TEXT, TEXT, TIMESTAMPTZ, TEXT),
  RECEIPTS(
      "tag_name table_name name_then after_delta through_delta from_delta built_by table_columns previous_digest digest rows_digest marks thinned salts",
      TEXT,
      TEXT,
      TEXT,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      BOOLEAN,
      TEXT),
  CONSUMERS(
      "name delta tables state deltas_behind max_lag user_name created_at advanced_at table_origins",
      TEXT,
      BIGINT,
      TEXT,
      TEXT,
      BIGINT,
      TEXT,
      TEXT,
      TIMESTAMPTZ,
      TIMESTAMPTZ,
      TEXT),
  TRAFFIC(
      "gateway ended_at point_reads read_p50_us read_p99_us rows_received",
      TEXT,
      TIMESTAMPTZ,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT),
  USERS(
      "user_name is_superuser may_create has_password created_at",
      TEXT,
      BOOLEAN,
      BOOLEAN,
      BOOLEAN,
      TIMESTAMPTZ),
  LIMITS("user_name limit_name own_value value_in_effect", TEXT, TEXT, TEXT, TEXT),
  GRANTS("object_type object_name user_name privilege dropped_by", TEXT, TEXT, TEXT, TEXT, BIGINT),
  REPLICATION(
      "role cluster_id primary_id last_delta primary_delta complete_until lag_seconds trouble",
      TEXT,
      TEXT,
      TEXT,
      BIGINT,
      BIGINT,
      TIMESTAMPTZ,
      DataType.DOUBLE,
      TEXT),
  TROUBLES("kind subject trouble since", TEXT, TEXT, TEXT, TIMESTAMPTZ),
  VERSION("version release_version upgrade detail", INTEGER, INTEGER, TEXT, TEXT),
  FAILURE_DOMAINS(
      "kind name nodes bytes could_lose could_heal trouble",
      TEXT,
      TEXT,
      INTEGER,
      BIGINT,
      BOOLEAN,
      BOOLEAN,
      TEXT),
  DISKS(
      "node machine copy_bytes free_bytes bytes_a_day days_left watched_seconds advice",
      TEXT,
      TEXT,
      BIGINT,
      BIGINT,
      BIGINT,
      DataType.DOUBLE,
      BIGINT,
      TEXT),
  NODES(
      "name role address state is_leader machine votes trouble",
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      BOOLEAN,
      TEXT,
      BOOLEAN,
      TEXT);

  private static final int LABEL_COLUMN = 2;
  private static final int DAMAGED_COLUMN = 8;
  private static final int RECENT = 200;

  private final List<ResultColumn> columns;
  private final Tables.SystemView relation;

  SysView(String names, DataType... types) {
    relation = Tables.SystemView.of("sys." + name().toLowerCase(Locale.ROOT), names, types);
    columns = Cells.columns(relation);
  }

  /** A view with the columns of another. */
  SysView(SysView like) {
    this(
        like.columns.stream().map(ResultColumn::name).collect(Collectors.joining(" ")),
        like.columns.stream().map(ResultColumn::type).toArray(DataType[]::new));
  }

  static Optional<SysView> find(String name) {
    return Arrays.stream(values()).filter(view -> view.relation.name().equals(name)).findFirst();
  }

  Tables.SystemView relation() {
    return relation;
  }

  /** May leave out rows that differ from the wanted values, which are given by column. */
  RowCursor rows(
      SessionState session, Snapshot snapshot, Map<Integer, Vector> wanted, Set<Integer> unread) {
    Predicate<String> isRead =
        name -> !unread.contains(columns.stream().map(ResultColumn::name).toList().indexOf(name));
    CatalogState state =
        switch (this) {
          case TABLES, COLD_FILES, TAGS, RECEIPTS, USERS, LIMITS, GRANTS -> snapshot.state();
          case WRITES,
              TROUBLES,
              CONSUMERS,
              REPLICATION,
              VERSION,
              TRAFFIC,
              NODES,
              DISKS,
              FAILURE_DOMAINS,
              DELTAS,
              RECENT_DELTAS,
              EVENTS,
              SHARDS ->
              snapshot.committed();
        };
    Cluster cluster = session.cluster();
    Rights rights = session.rights(state);
    Stream<Table> tables = state.tables().values().stream().filter(rights::sees);
    return switch (this) {
      case DELTAS ->
          wanted.get(LABEL_COLUMN) instanceof BytesVector label
              ? labelled(
                  cluster,
                  session.settings(),
                  new AuditRows(state, rights),
                  new String(label.get(0), UTF_8),
                  state.lastDelta())
              : deltas(cluster, session.settings(), rights, state, Long.MAX_VALUE);
      case RECENT_DELTAS -> deltas(cluster, session.settings(), rights, state, RECENT);
      case EVENTS ->
          paged(
              0,
              state.audit().lastEvent(),
              after -> cluster.catalog().events(after, cluster.deadline(session.settings())),
              new AuditRows(state, rights)::of);
      case WRITES -> {
        // Only these columns wait for other gateways.
        List<WriteWork> work =
            Stream.of("row_count", "phase", "waiting_on").anyMatch(isRead)
                ? cluster.connections().workOfAllGateways(state).writes()
                : List.of();
        yield cursor(
            state.writes().values().stream()
                .filter(rights::sees)
                .map(write -> row(write, state, WriteStanding.of(write, work, state, rights))));
      }
      case TROUBLES -> cursor(new TroubleRows(session, state, rights).all());
      case TABLES -> {
        List<Table> living =
            tables
                .filter(SysView::isLiving)
                .filter(
                    it ->
                        !(wanted.get(0) instanceof BytesVector name)
                            || it.name().equals(new String(name.get(0), UTF_8)))
                .toList();
        TableSizes sizes = new TableSizes(session, snapshot.committed());
        Map<Integer, Long> counts =
            isRead.test("row_count") ? sizes.rowsOf(living, rights) : Map.of();
        boolean weighs = isRead.test("hot_bytes");
        yield cursor(
            living.stream()
                .map(it -> LogicalTable.of(state, it))
                .map(
                    it ->
                        row(
                            it,
                            counts.get(it.latest().id()),
                            weighs ? sizes.hotBytesOf(it) : null)));
      }
      case COLD_FILES ->
          new ColdFileRows(
              columns,
              session,
              state,
              tables.toList(),
              wanted.get(DAMAGED_COLUMN) instanceof LongVector damaged && damaged.get(0) != 0);
      case SHARDS ->
          cursor(
              cluster.progress().copies(state).stream()
                  .filter(copy -> isLiving(copy.table()) && rights.sees(copy.table()))
                  .map(SysView::row));
      case TAGS ->
          cursor(
              state.tags().values().stream()
                  .filter(rights::sees)
                  .map(tag -> row(tag, state, rights)));
      case RECEIPTS -> cursor(ReceiptRows.of(state, rights));
      case CONSUMERS -> cursor(ConsumerRows.of(state, rights));
      case USERS -> cursor(new AccessRows(state, rights).users());
      case LIMITS -> cursor(new AccessRows(state, rights).limits());
      case REPLICATION ->
          cursor(Stream.of(Replication.row(state, cluster.scheduler().now(), rights)));
      case VERSION ->
          cursor(
              rights.isSuperuser()
                  ? Stream.of(row(cluster.progress().upgrade(state)))
                  : Stream.empty());
      case GRANTS -> cursor(new AccessRows(state, rights).grants());
      case TRAFFIC -> cursor(cluster.traffic().ofAllGateways(state).stream().map(SysView::row));
      case FAILURE_DOMAINS ->
          cursor(
              rights.isSuperuser()
                  ? cluster.progress().resilience(state).stream().map(SysView::row)
                  : Stream.empty());
      case DISKS ->
          cursor(
              rights.isSuperuser()
                  ? cluster.progress().disks(state).entrySet().stream()
                      .map(it -> row(it.getKey(), it.getValue()))
                  : Stream.empty());
      case NODES -> {
        String leader = cluster.catalog().leader().orElse("");
        yield cursor(
            cluster.progress().nodes(state).stream().map(node -> row(node, leader, rights)));
      }
    };
  }

  private static List<@Nullable Object> row(UpgradeOutlook outlook) {
    return Arrays.asList(
        outlook.version(),
        outlook.release(),
        outlook.stage().name().toLowerCase(Locale.ROOT),
        outlook.detail());
  }

  private static List<@Nullable Object> row(Resilience.Verdict verdict) {
    List<String> troubles =
        Stream.concat(verdict.outages().stream(), verdict.shortfalls().stream()).toList();
    return Cells.row(
        verdict.kind(),
        verdict.name(),
        verdict.nodes(),
        verdict.bytes(),
        verdict.outages().isEmpty(),
        troubles.isEmpty(),
        troubles.isEmpty() ? null : String.join("; ", troubles));
  }

  private static List<@Nullable Object> row(Node node, HealthCalls.DiskOutlook disk) {
    return Cells.row(
        node.name(),
        node.machine(),
        disk.copyBytes(),
        disk.freeBytes(),
        disk.bytesADay(),
        disk.daysLeft(),
        disk.watchedSeconds(),
        disk.advice());
  }

  private RowCursor cursor(Stream<List<@Nullable Object>> rows) {
    return RowCursor.of(Cells.rows(columns, rows.toList()));
  }

  private RowCursor labelled(
      Cluster cluster, Settings settings, AuditRows audit, String label, long last) {
    return cursor(
        cluster.catalog().labelled(label, cluster.deadline(settings)).stream()
            .filter(delta -> delta.delta() <= last)
            .flatMap(audit::of));
  }

  /** The last so many of a state's deltas. */
  private RowCursor deltas(
      Cluster cluster, Settings settings, Rights rights, CatalogState state, long most) {
    long last = state.gaps().countUpTo(state.lastDelta());
    return paged(
        Math.max(0, last - most),
        last,
        given ->
            cluster
                .catalog()
                .deltas(
                    state.gaps().numberOf(given),
                    (int) Math.min(Batch.ROWS, last - given),
                    cluster.deadline(settings)),
        new AuditRows(state, rights)::of);
  }

  /** What is kept for ever comes a page at a time. Its records are counted from 1. */
  private <T> RowCursor paged(
      long after,
      long last,
      LongFunction<List<T>> pageAfter,
      Function<T, Stream<List<@Nullable Object>>> shown) {
    return new RowCursor() {
      private long given = after;

      @Override
      public @Nullable Rows next() {
        while (given < last) {
          List<T> page = pageAfter.apply(given);
          List<List<@Nullable Object>> seen =
              page.stream().limit(last - given).flatMap(shown).toList();
          invariant(!page.isEmpty(), "the catalog's history reaches as far as its state");
          given += page.size();
          if (!seen.isEmpty()) {
            return Cells.rows(columns, seen);
          }
        }
        return null;
      }
    };
  }

  private static boolean isLiving(Table table) {
    return table.droppedAt() == 0;
  }

  private static List<@Nullable Object> row(
      OpenWrite write, CatalogState state, WriteStanding standing) {
    return Cells.row(
        write.id(),
        write.label(),
        write.user(),
        names(write.tables(), state),
        write.openedAt(),
        write.gateway().node(),
        write.streams().size(),
        standing.rows(),
        standing.phase(),
        standing.waitingOn());
  }

  private static List<@Nullable Object> row(Tag tag, CatalogState state, Rights rights) {
    List<Integer> seen =
        tag.tables().stream().filter(id -> rights.sees(Securable.table(id))).toList();
    return Cells.row(
        tag.name(),
        tag.delta(),
        names(seen, state),
        tag.user(),
        tag.createdAt(),
        tag.seal() == null ? null : tag.seal().receipt().hex());
  }

  private static String names(List<Integer> tables, CatalogState state) {
    return tables.stream()
        .flatMap(id -> LogicalTable.ofGeneration(state, id).stream())
        .map(LogicalTable::name)
        .collect(Collectors.joining(","));
  }

  private static List<@Nullable Object> row(
      LogicalTable whole, @Nullable Long rows, @Nullable Long hotBytes) {
    Duration expected = whole.latest().options().expectEvery();
    Table table = whole.latest();
    TableHistory history = table.history();
    Duration lease = table.options().readLease();
    return Cells.row(
        table.name(),
        EngineList.print(table.copies()),
        table.lastDelta(),
        whole.oldestHotDelta(),
        whole.oldestDelta(),
        table.id(),
        Objects.toString(history.hotFor(), null),
        Objects.toString(history.retainFor(), null),
        total(whole, it -> it.sum(ColdRange::fileCount)),
        total(whole, it -> it.cold().stream().mapToLong(ColdRange::rows).sum()),
        total(whole, it -> it.sum(ColdRange::bytes)),
        total(whole, it -> it.sum(ColdRange::damagedFiles)),
        String.join(",", table.schema().shardColumns().stream().map(Column::name).toList()),
        whole.createdAt(),
        total(whole, it -> it.snapshots().size()),
        !history.passesTags(),
        table.shardCount(),
        lease == null ? null : SettingValues.span(lease.toMillis() + "ms"),
        table.schema().newerBy() == 0
            ? null
            : table.schema().column(table.schema().newerBy()).name(),
        expected == null ? null : TroubleRows.words(expected),
        rows,
        hotBytes);
  }

  private static long total(LogicalTable table, ToLongFunction<TableHistory> measure) {
    return table.generations().stream().map(Table::history).mapToLong(measure).sum();
  }

  private static List<@Nullable Object> row(Progress.CopyStatus copy) {
    Node node = copy.node();
    return Cells.row(
        copy.table().name(),
        node.role(),
        copy.shard(),
        node.name(),
        copy.appliedDelta(),
        copy.state());
  }

  private static List<@Nullable Object> row(Traffic.Second second) {
    return Cells.row(
        second.gateway(),
        second.at(),
        second.pointReads(),
        second.p50Micros(),
        second.p99Micros(),
        second.rowsReceived());
  }

  private static List<@Nullable Object> row(
      Progress.NodeStatus status, String leader, Rights rights) {
    Node node = status.node();
    List<String> troubles = new ArrayList<>(status.troubles());
    if (status.cause() != null && rights.isSuperuser()) {
      troubles.add(status.cause());
    }
    return Cells.row(
        node.name(),
        node.role(),
        rights.isSuperuser() ? node.address() : null,
        status.state(),
        node.name().equals(leader),
        rights.isSuperuser() ? node.machine() : null,
        status.votes(),
        troubles.isEmpty() ? null : String.join("; ", troubles));
  }
}
