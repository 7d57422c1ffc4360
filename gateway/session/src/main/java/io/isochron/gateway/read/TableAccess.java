package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.read.ScanTurns;
import io.isochron.coordinator.read.SummaryReads;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.ShardFragments;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.ViewSummaries;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.ReadSet;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.ShardScan;
import io.isochron.nodeapi.VersionScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table at some deltas, read from the engines. Its waits end when the statement is cancelled.
 *
 * @param answerers is told which node served each lookup, and each shard's scan as it is closed
 */
public record TableAccess(
    SessionState session,
    Table table,
    long first,
    long last,
    ReadOptions options,
    Answerers answerers,
    ScanTurns.Reader turn,
    ReadSet.Reader reader)
    implements OpenTable {
  private static final Fragments FRAGMENTS = new ShardFragments();
  private static final PageCursor NO_PAGES =
      new PageCursor() {
        @Override
        public @Nullable Page next() {
          return null;
        }

        @Override
        public void close() {}
      };

  public TableAccess(
      SessionState session, Table table, long first, long last, ReadOptions options) {
    this(session, table, first, last, options, new Answerers());
  }

  TableAccess(
      SessionState session,
      Table table,
      long first,
      long last,
      ReadOptions options,
      Answerers answerers) {
    this(
        session,
        table,
        first,
        last,
        options,
        answerers,
        session.cluster().scanTurns().new Reader(table.shardCount()),
        ReadSet.Reader.STATEMENT);
  }

  public TableAccess readBy(ReadSet.Reader other) {
    return new TableAccess(session, table, first, last, options, answerers, turn, other);
  }

  /** Whether the table is yet to be created, so that no node has it and it is empty. */
  public boolean isPending() {
    return table.shards().getFirst().holders().isEmpty();
  }

  @Override
  public List<StoredRow> lookup(BytesVector keys) {
    if (isPending()) {
      return Collections.nCopies(keys.size(), StoredRow.ABSENT);
    }
    List<StoredRow> rows = find(keys);
    ReadSet reads = session.readSet();
    if (reads != null) {
      reads.lookedUp(reader, table, last, keys, rows, () -> repeatable(keys, rows));
    }
    return rows;
  }

  private ReadSet.Repeatable repeatable(BytesVector keys, List<StoredRow> found) {
    BytesVector copy = keys.emptyLike(keys.size());
    copy.appendRange(keys, 0, keys.size());
    List<Long> versions = found.stream().map(StoredRow::sysFrom).toList();
    return (later, delta) ->
        at(later, delta).find(copy).stream().map(StoredRow::sysFrom).toList().equals(versions);
  }

  private ReadSet.Repeatable repeatable(FewRows wanted, List<KeyedRow> found) {
    Map<ByteBuffer, Long> versions = versions(found);
    return (later, delta) ->
        at(later, delta).findFew(wanted).map(TableAccess::versions).equals(Optional.of(versions));
  }

  private static Map<ByteBuffer, Long> versions(List<KeyedRow> rows) {
    return rows.stream()
        .collect(Collectors.toMap(it -> ByteBuffer.wrap(it.key()), it -> it.row().sysFrom()));
  }

  private TableAccess at(Table later, long delta) {
    return new TableAccess(session, later, delta, delta, options);
  }

  private void noteScan(int shard) {
    ReadSet reads = session.readSet();
    if (reads != null) {
      reads.scans(reader, table, last, shard);
    }
  }

  private List<StoredRow> find(BytesVector keys) {
    return session.readSet() == null ? ask(keys) : findForChange(keys);
  }

  /** A change waits for each lookup, so nodes are asked only for what is not in shared memory. */
  private List<StoredRow> findForChange(BytesVector keys) {
    Map<Integer, StoredRow> here =
        session.cluster().reads().cached().inPlace(table, last, keys, options);
    Selection elsewhere = new Selection(keys.size()).keep(row -> !here.containsKey(row));
    Iterator<StoredRow> asked =
        elsewhere.size() == 0
            ? Collections.emptyIterator()
            : ask((BytesVector) elsewhere.of(keys)).iterator();
    List<StoredRow> rows = new ArrayList<>(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      StoredRow found = here.get(row);
      rows.add(found != null ? found : asked.next());
    }
    return rows;
  }

  private List<StoredRow> ask(BytesVector keys) {
    try (Hold memory = session.memory().hold("the rows of a list of keys")) {
      Reads reads = session.cluster().reads();
      Consumer<Node> served = node -> answerers.note(Answerers.Kind.LOOKUP, table.id(), node);
      return session
          .cancellation()
          .await(
              session.readSet() == null
                  ? reads.lookup(table, last, keys, options, memory, served)
                  : reads.lookupBundled(table, last, keys, options, memory, served));
    }
  }

  @Override
  public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    if (isPending()) {
      return Optional.of(List.of());
    }
    ReadSet reads = session.readSet();
    if (reads == null) {
      return findFew(wanted);
    }
    reads.asksForFew(reader, table, last, wanted);
    Optional<List<KeyedRow>> rows = findFew(wanted);
    rows.ifPresent(
        found -> reads.foundFew(reader, table, last, found, () -> repeatable(wanted, found)));
    return rows;
  }

  private Optional<List<KeyedRow>> findFew(FewRows wanted) {
    Reads reads = session.cluster().reads();
    Consumer<Node> served = node -> answerers.note(Answerers.Kind.LOOKUP, table.id(), node);
    return session
        .cancellation()
        .await(new FewRowsRead(reads, table, wanted, options).at(last, served));
  }

  @Override
  public PageCursor scan(int shard, Scan scan, byte[] program) {
    if (isPending()) {
      return run(program, BatchCursor.of(List.of()));
    }
    noteScan(shard);
    if (scan.changedOnly()
        && scan.ordered()
        && table.shards().get(shard).neededFor(scan.last()) <= scan.first()) {
      return NO_PAGES; // Small deltas change few shards, and the catalog knows which.
    }
    return cancellable(
        () ->
            session.cluster().reads().scan(table, shard, scan, program, options, session.memory()));
  }

  @Override
  public ViewSummaries summaries(
      String view, List<Integer> shards, Scan scan, byte[] program, long bytesAShard) {
    if (isPending()) {
      return new ViewSummaries(List.of(), shards);
    }
    shards.forEach(this::noteScan);
    SummaryReads.Request request =
        new SummaryReads.Request(view, shards, scan, program, bytesAShard);
    Set<Integer> unanswered = new LinkedHashSet<>(shards);
    List<byte[]> summaries = new ArrayList<>();
    for (SummaryReads.Answer answer :
        session
            .cluster()
            .reads()
            .summaries()
            .read(table, request, options, session.cancellation()::await)) {
      summaries.add(answer.summary());
      for (int shard : answer.shards()) {
        unanswered.remove(shard);
        answerers.note(Answerers.Kind.SUMMARY, table.id(), answer.node());
      }
    }
    return new ViewSummaries(summaries, List.copyOf(unanswered));
  }

  /**
   * One shard's versions, for an ordered scan with KEY; and with SYS_FROM, if of several deltas.
   */
  public BatchCursor rows(int shard, Scan scan) {
    if (isPending()) {
      return BatchCursor.of(List.of());
    }
    noteScan(shard);
    return new VersionScan(
        cancellable(
            () ->
                session.cluster().reads().versions(table, shard, scan, options, session.memory())));
  }

  /** Runs a scan's program here, on rows that no engine has. */
  public PageCursor run(byte[] program, BatchCursor rows) {
    return FRAGMENTS.run(
        program,
        rows,
        session.memory().hold("a scan of staged rows"),
        session.cancellation()::check);
  }

  private PageCursor cancellable(Supplier<ShardScan> starter) {
    ShardScan pages = turn.start(starter, options.maxWait(), session.cancellation()::race);
    return new PageCursor() {
      private CompletableFuture<Optional<Page>> reading = completedFuture(Optional.empty());

      @Override
      public @Nullable Page next() {
        if (pages.isReady()) {
          return pages.next();
        }
        reading = session.cluster().scheduler().spawn(() -> Optional.ofNullable(pages.next()));
        return session.cancellation().await(reading).orElse(null);
      }

      @Override
      public void close() {
        Optional.ofNullable(pages.server())
            .ifPresent(node -> answerers.note(Answerers.Kind.SCAN, table.id(), node));
        Futures.always(reading, pages::close);
      }
    };
  }
}
