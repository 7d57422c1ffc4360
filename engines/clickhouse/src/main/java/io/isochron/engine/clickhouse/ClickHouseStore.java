package io.isochron.engine.clickhouse;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.ChangeLog;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import io.isochron.engine.server.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One copy, as a {@link Table} to which every write is a chain of inserts. */
final class ClickHouseStore implements Store {
  /** The size of an insert. Each is a part for the server to merge, and 32 are made at once. */
  private static final long BLOCK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 1 << 20, 32 << 20);

  /** Well below the 1,048,576 at which a server may split an insert. */
  private static final int BLOCK_ROWS = 500_000;

  /** Well below the 256 KiB that a server allows a statement. */
  private static final int MOST_KEY_TEXT = 100_000;

  /**
   * After so many tries, the rows that a purge has cancelled are left to the server's own merges.
   */
  private static final int MOST_MERGES = 100;

  private static final Duration MERGE_PAUSE = Duration.ofMillis(200);
  private static final byte[] PURGE_GOES_ON = {1};

  private final Table table;
  private final Supplier<String> token;

  /** Held from reading {@link #head} until the insert that replaces it is done. */
  private final ReentrantLock chain = new ReentrantLock();

  /** Held from reading some changes until they are cancelled, so that none is cancelled twice. */
  private final ReentrantLock cancelling = new ReentrantLock();

  /** What the server has, unless it has lost something. */
  private volatile Head head;

  /** The columns that were last given to {@link Table#retype}, which the head may yet lack. */
  private volatile List<Block.Column> widened = List.of();

  // Used by one purge at a time.
  private @Nullable Pages purging;
  private int mergesLeft;

  private ClickHouseStore(Table table, Supplier<String> token, Head head) {
    this.token = token;
    this.table = table;
    this.head = head;
  }

  static Store create(Table table, Schema schema) {
    Head origin = Head.origin(Layout.of(schema));
    Head first = origin.next(0);
    Rows rows = new Rows(origin.layout());
    rows.add(origin, 1);
    rows.add(first, 1);
    table.create(origin.layout());
    table.insert(rows);
    return new ClickHouseStore(table, () -> "", first);
  }

  static Store open(Table table) {
    return new ClickHouseStore(table, () -> "", table.head());
  }

  @Override
  public Mark mark() {
    Head found = table.head();
    requireTypes(found.layout());
    return found.mark();
  }

  /** For a request whose reply does not show the types of the columns that it rests on. */
  private void requireTypes(Layout layout) {
    List<String> present = table.definitions();
    for (Block.Column column : Table.columns(layout)) {
      if (!present.contains(column.definition())
          && widened.stream()
              .noneMatch(
                  it -> it.name().equals(column.name()) && present.contains(it.definition()))) {
        throw Block.retyped(column.name());
      }
    }
  }

  @Override
  public Store reportingWriter(Consumer<@Nullable String> seen) {
    return new ClickHouseStore(
        new Table(table.http(), table.name(), table.writers(), seen), token, head);
  }

  @Override
  public Store signingWith(Supplier<String> signer) {
    return new ClickHouseStore(table, signer, head);
  }

  @Override
  public Optional<String> signature() {
    return Optional.of(table.head().signature()).filter(it -> !it.isEmpty());
  }

  @Override
  public void apply(long previous, long delta, Schema schema, BatchCursor changes) {
    Layout layout = head.layout().with(schema);
    add(previous, delta, layout, changes.map(batch -> ChangeLog.at(delta, batch)));
  }

  /** One insert, however many the deltas are. */
  @Override
  public void applyAll(long previous, Schema schema, List<Copy.Delta> deltas) {
    Layout layout = head.layout().with(schema, deltas);
    add(previous, deltas.getLast().delta(), layout, BatchCursor.of(List.of(ChangeLog.of(deltas))));
  }

  private void add(long previous, long delta, Layout layout, BatchCursor changes) {
    prepare(previous, layout);
    add(layout, changes, last -> last.with(layout).applied(delta, token.get()));
  }

  private void prepare(long previous, Layout wider) {
    requireUnmoved();
    if (head.mark().applied() != previous) {
      throw Mark.moved();
    }
    if (head.unfinished()) {
      // The unfinished delta may be one that a recovery of the catalog has since lost.
      changes("sys_from > " + previous).forEach(page -> cancel(page, Head::applying));
      insert(new Rows(head.layout()), Head::undone);
    }
    reprint(wider);
    Layout layout = head.layout();
    if (wider.values().size() > layout.values().size()) {
      table.widen(wider.values().subList(layout.values().size(), wider.values().size()));
    }
    if (!wider.fields().subList(0, layout.fields().size()).equals(layout.fields())) {
      widened = Table.columns(wider);
      table.retype(layout, wider);
      insert(new Rows(wider), last -> last.with(wider)); // Reads fail until the head has the types.
    }
  }

  /**
   * Writes every change again if an array's text would mean other values under its wider type. The
   * new text means the same under both, so reads go on meanwhile, and this may be cut off.
   */
  private void reprint(Layout wider) {
    Layout old = head.layout();
    UnaryOperator<Layout.Field> printed =
        it -> WireType.textDependsOn(it.type()) ? wider.field(it.id()).orElseThrow() : it;
    Layout next =
        new Layout(
            old.keys().stream().map(printed).toList(),
            old.values().stream().map(printed).toList(),
            old.restIds());
    if (next.fields().equals(old.fields())) {
      return;
    }
    insert(new Rows(old), Head::undone); // For an attempt that no change has had.
    Pages all = changes("sys_from > 0", old.valueIds());
    Locks.holding(cancelling, () -> all.forEach(page -> replace(page, next)));
  }

  private void replace(Batch changes, Layout layout) {
    Rows rows = new Rows(layout);
    rows.add(changes, -1);
    rows.add(changes.with(Table.TRY, LongVector.filled(head.attempt(), changes.rows())), 1);
    insert(rows, UnaryOperator.identity());
  }

  /** An insert into a table that was set back would break its chain, and so cost a rebuild. */
  private void requireUnmoved() {
    Locks.holding(
        chain,
        () -> {
          if (!table.head().isSameAs(head)) {
            throw Mark.moved();
          }
        });
  }

  /** Adds changes, of which the last go in one insert with the step that shows them all. */
  private void add(Layout layout, BatchCursor changes, UnaryOperator<Head> finish) {
    Rows rows = new Rows(layout);
    for (Batch batch = changes.next(); batch != null; batch = changes.next()) {
      if (rows.bytes() >= BLOCK_BYTES || rows.count() >= BLOCK_ROWS) {
        insert(rows, last -> last.with(layout).applying());
        rows = new Rows(layout);
      }
      rows.add(batch.with(Table.TRY, LongVector.filled(head.attempt(), batch.rows())), 1);
    }
    insert(rows, finish);
  }

  private void cancel(Batch changes, UnaryOperator<Head> step) {
    Rows rows = new Rows(head.layout());
    rows.add(changes, -1);
    insert(rows, step);
  }

  private void insert(Rows rows, UnaryOperator<Head> step) {
    Locks.holding(
        chain,
        () -> {
          Head next = step.apply(head).next(rows.bytes());
          table.insert(rows.link(head, next), rows);
          head = next;
        });
  }

  /** Changes with some of their values, for a write that rests on them. */
  private Pages changes(String deltas, int... columns) {
    Mark needed = new Mark(head.mark().applied(), Long.MAX_VALUE);
    return new Pages(
        table,
        head,
        columns,
        KeyRange.ALL,
        Selection.of(deltas),
        seen -> seen.mark().require(needed));
  }

  @Override
  public Layout layout() {
    return head.layout();
  }

  @Override
  public void fill(Snapshot snapshot, BatchCursor versions) {
    Layout[] layout = {head.layout()};
    long floor = snapshot.historyFloor();
    add(
        layout[0],
        ChangeLog.leaving(versions)
            .map(
                batch -> {
                  layout[0] = layout[0].withRest(batch.ids());
                  return batch;
                }),
        last -> last.with(layout[0]).applied(snapshot.delta(), token.get()).purging(floor, floor));
    requireUnmoved();
  }

  @Override
  public List<StoredRow> lookup(Mark needed, long delta, BytesVector keys) {
    List<StoredRow> rows = new ArrayList<>();
    while (rows.size() < keys.size() && StoredRow.bytesOf(rows) <= FoundRows.MOST_BYTES) {
      List<String> among = new ArrayList<>();
      for (int text = 0; rows.size() + among.size() < keys.size() && text < MOST_KEY_TEXT; ) {
        among.add(Sql.literal(keys.get(rows.size() + among.size())));
        text += among.getLast().length() + 1;
      }
      while (among.size() > 1 && !fitInAReply(latest(among, delta))) {
        among = among.subList(0, among.size() / 2);
      }
      Table.Reading found = table.read(head.layout(), latest(among, delta), 0, Http.BRIEF);
      found.head().mark().require(needed);
      among.forEach(_ -> rows.add(rowOf(keys.get(rows.size()), found.changes())));
    }
    return rows;
  }

  private static Selection latest(List<String> keys, long delta) {
    String condition =
        "sys_key IN (%s) AND sys_from <= %s".formatted(String.join(",", keys), delta);
    return new Selection(condition, true, "");
  }

  private boolean fitInAReply(Selection rows) {
    if (head.bytes() <= Batch.BYTES) {
      return true;
    }
    String sql =
        "SELECT toInt64(sum(size)) FROM (SELECT max(%s) AS size FROM %s WHERE %s GROUP BY sys_key)"
            .formatted(Pages.sizeOf(head.layout()), table.name(), rows.condition());
    LongVector sum = (LongVector) table.http().query(sql, List.of(WireType.INT64), Http.BRIEF)[0];
    return sum.size() == 0 || sum.get(0) <= Batch.BYTES;
  }

  private static StoredRow rowOf(byte[] key, Batch latest) {
    int row = latest.keys().lowerBound(key);
    return row < latest.rows()
            && latest.keys().compare(row, key) == 0
            && latest.longs(ColumnIds.OP).get(row) == ColumnIds.UPSERT
        ? StoredRow.of(latest.longs(ColumnIds.SYS_FROM).get(row), latest, row)
        : StoredRow.ABSENT;
  }

  @Override
  public BatchCursor scan(Mark needed, Scan scan) {
    Pages pages =
        new Pages(
            table,
            head,
            scan.columns(),
            scan.keys(),
            Selection.of(scan, head.layout()),
            seen -> seen.mark().require(needed));
    return new BatchCursor() {
      private @Nullable Batch page;
      private int given;
      private boolean ended;

      @Override
      public @Nullable Batch next() {
        while (!ended && (page == null || given == page.rows())) {
          Batch changes = pages.next();
          page = changes == null ? null : ChangeLog.versions(scan, changes.without(Table.TRY));
          given = 0;
          ended = changes == null;
        }
        if (page == null) {
          return null;
        }
        int from = given;
        given = Math.min(page.rows(), from + Batch.ROWS);
        return page.slice(from, given);
      }
    };
  }

  @Override
  public Aggregation.@Nullable Totals aggregate(Mark needed, long delta, Aggregation wanted) {
    GroupQuery query = new GroupQuery(table, head, wanted);
    return query.isSafe() ? query.run(needed, delta, this::requireTypes) : null;
  }

  /**
   * Pages go oldest first along one chain, so a delete is never gone while the version that it
   * ended is still there.
   */
  @Override
  public byte @Nullable [] purge(long floor, byte[] from) {
    if (floor <= head.purged()) {
      return null;
    }
    requireUnmoved();
    if (from.length == 0 || purging == null) {
      purging = changes("sys_from <= " + floor);
      mergesLeft = MOST_MERGES;
    }
    cancelling.lock();
    try {
      Batch page = purging.next();
      if (page != null) {
        Batch passed = ChangeLog.passedBy(floor, page);
        if (passed.rows() > 0) {
          cancel(passed, last -> last.purging(floor, 0));
        }
        return PURGE_GOES_ON;
      }
    } finally {
      cancelling.unlock();
    }
    // The server might otherwise never merge a large part with the rows that cancel its own.
    if (head.mark().floor() > head.purged() && mergesLeft > 0 && table.keepsCancelled(floor)) {
      if (mergesLeft-- < MOST_MERGES) {
        LockSupport.parkNanos(MERGE_PAUSE.toNanos());
      }
      table.tryToMerge();
      return PURGE_GOES_ON;
    }
    purging = null;
    insert(new Rows(head.layout()), last -> last.purging(floor, floor));
    return null;
  }
}
