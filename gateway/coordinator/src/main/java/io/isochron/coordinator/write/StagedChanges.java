package io.isochron.coordinator.write;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.ChangeFold;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write's changes to a table, read back from the nodes a page at a time. No one node need have
 * them all, so answers are gathered chunk by chunk until they add up to the manifest.
 */
final class StagedChanges implements StagedRows {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final int SHARDS_AT_ONCE = 16;

  /**
   * Some streams of a write that have ended.
   *
   * @param staged what they add up to
   * @param before the first stream that is left out
   * @param running earlier ones that are left out too
   */
  record Streams(
      List<Staged> staged,
      Map<Long, Patch> patches,
      long before,
      Set<Long> running,
      FormerDefaults formerDefaults) {}

  private final Writes writes;
  private final long write;
  private final Streams streams;
  private final Table table;
  private final Function<Table, WholeRows> rules;
  private final WholeRows present;
  private final Map<Long, WholeRows> byStream = new ConcurrentHashMap<>();
  private final Duration maxWait;
  private final Map<Integer, Manifest> shards = new TreeMap<>();

  StagedChanges(
      Writes writes,
      long write,
      Streams streams,
      Table table,
      Function<Table, WholeRows> rules,
      Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.streams = streams;
    this.table = table;
    this.maxWait = maxWait;
    this.rules = rules;
    present = rules.apply(table);
    Staged.withChunks(streams.staged).stream()
        .filter(it -> it.table() == table.id())
        .forEach(it -> shards.put(it.shard(), it.manifest()));
  }

  @Override
  public boolean isEmpty() {
    return shards.isEmpty();
  }

  @Override
  public boolean mayTouch(int shard, KeyRange range) {
    return shards.containsKey(shard);
  }

  @Override
  public Optional<List<KeyedRow>> atHand(KeyRange range) {
    return isEmpty() ? Optional.of(List.of()) : Optional.empty();
  }

  @Override
  public List<@Nullable StoredRow> find(BytesVector keys) {
    @Nullable StoredRow[] rows = new StoredRow[keys.size()];
    ByShard byShard = ByShard.of(keys, table.sharding());
    Futures.inParallel(
        writes.peers().scheduler(),
        shards.keySet().stream().filter(it -> byShard.start(it) < byShard.end(it)).toList(),
        SHARDS_AT_ONCE,
        shard -> {
          int[] places =
              Arrays.copyOfRange(byShard.rows(), byShard.start(shard), byShard.end(shard));
          NavigableMap<byte[], @Nullable StoredRow> found = new TreeMap<>(Arrays::compareUnsigned);
          IntStream.of(places).forEach(place -> found.put(keys.get(place), null));
          pages(
                  shard,
                  KeyRange.ALL,
                  List.copyOf(found.keySet()),
                  table.schema().valueIds(),
                  (_, fold) -> fold.all())
              .forEach(page -> putRows(page, found));
          IntStream.of(places).forEach(place -> rows[place] = found.get(keys.get(place)));
        });
    return Arrays.asList(rows);
  }

  private static void putRows(Batch changes, Map<byte[], @Nullable StoredRow> into) {
    for (int row = 0; row < changes.rows(); row++) {
      boolean deleted = changes.longs(ColumnIds.OP).get(row) == ColumnIds.DELETE;
      into.put(
          changes.keys().get(row),
          deleted ? StoredRow.ABSENT : StoredRow.of(UNCOMMITTED, changes, row));
    }
  }

  @Override
  public BatchCursor changes(int shard, KeyRange range, int[] valueIds) {
    return pages(shard, range, null, valueIds, (_, fold) -> fold.all());
  }

  /**
   * Gives the final rows of a shard's keys that were changed again with only some columns.
   *
   * @param wasReadAlone whether the table is among the {@code readTables} of its write's basis
   * @param duplicate makes the error for a generated key that another change has met
   */
  void refold(
      int shard,
      boolean wasReadAlone,
      Function<byte[], IsochronException> duplicate,
      Consumer<Batch> sink) {
    finalRows(shard, (order, fold) -> repeatedKeys(order, fold, wasReadAlone, duplicate), sink);
  }

  /**
   * Gives the final rows of a shard's keys that were made whole without a part's change to them.
   */
  void mergeWithParts(int shard, Map<Long, Filled> filled, Consumer<Batch> sink) {
    Map<Long, Patch> patches = new TreeMap<>(streams.patches);
    filled.forEach(
        (stream, how) -> {
          if (how.table() == table.id()) {
            patches.put(stream, how.asPatchOf(table.schema()));
          }
        });
    if (!patches.equals(streams.patches)) {
      Streams asPatches =
          new Streams(
              streams.staged, patches, streams.before, streams.running, streams.formerDefaults);
      new StagedChanges(writes, write, asPatches, table, rules, maxWait)
          .finalRows(shard, (order, fold) -> keysOfBoth(order, fold, filled.keySet()), sink);
    }
  }

  /** The keys in which one of some streams follows a part, unless a statement has deleted them. */
  private static Set<byte[]> keysOfBoth(List<Long> order, ChangeFold fold, Set<Long> filled) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    List<byte[]> deleted = new ArrayList<>();
    for (ChangeFold.Repeat repeat : fold.repeats()) {
      boolean followsPart = PartStreams.isPart(order.get(repeat.earlier()));
      if (followsPart && filled.contains(order.get(repeat.later()))) {
        keys.add(repeat.key());
      } else if (!followsPart && repeat.followsDelete()) {
        deleted.add(repeat.key());
      }
    }
    deleted.forEach(keys::remove);
    return keys;
  }

  /** The choice gives keys in ascending order. */
  private void finalRows(
      int shard, BiFunction<List<Long>, ChangeFold, Set<byte[]>> choice, Consumer<Batch> sink) {
    pages(shard, KeyRange.ALL, null, new int[0], choice.andThen(StagedChanges::asBatch))
        .forEach(
            repeated -> {
              List<byte[]> keys =
                  IntStream.range(0, repeated.rows()).mapToObj(repeated.keys()::get).toList();
              pages(
                      shard,
                      KeyRange.ALL,
                      keys,
                      table.schema().valueIds(),
                      (_, fold) -> fold.patched())
                  .forEach(sink);
            });
  }

  private Set<byte[]> repeatedKeys(
      List<Long> order,
      ChangeFold fold,
      boolean wasReadAlone,
      Function<byte[], IsochronException> duplicate) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (ChangeFold.Repeat repeat : fold.repeats()) {
      long earlier = order.get(repeat.earlier());
      long later = order.get(repeat.later());
      if (wasReadAlone && PartStreams.isPart(earlier) && !PartStreams.isPart(later) && later < 0) {
        throw SqlState.NOT_SUPPORTED.error(
            "a part has changed a row of \"%s\" on which a statement before write_id() relied, and nothing was saved; call write_id() first"
                .formatted(table.name()));
      }
      if (generatesKeys(later) && !repeat.followsDelete()
          || generatesKeys(earlier) && !mayKnowOf(later, earlier)) {
        throw duplicate.apply(repeat.key());
      }
      if (streams.patches.containsKey(later)) {
        keys.add(repeat.key());
      }
    }
    return keys;
  }

  private static Batch asBatch(Set<byte[]> keys) {
    BytesVector ascending = new BytesVector(keys.size());
    keys.forEach(ascending::append);
    return new Batch(keys.size(), new int[] {ColumnIds.KEY}, new Vector[] {ascending});
  }

  private boolean generatesKeys(long stream) {
    Patch patch = streams.patches.get(stream);
    return patch != null && patch.generatesKeys();
  }

  /** Whether a stream can mean the rows of another. Parts run side by side, and so do not. */
  private boolean mayKnowOf(long stream, long other) {
    return !PartStreams.isPart(stream) && stream > PartStreams.openedAt(write, other);
  }

  /** The reader is given each page's fold, and the stream of each of its chunks. */
  private BatchCursor pages(
      int shard,
      KeyRange range,
      @Nullable List<byte[]> keys,
      int[] valueIds,
      BiFunction<List<Long>, ChangeFold, Batch> reader) {
    Manifest whole = shards.get(shard);
    int[] columns = ColumnIds.union(valueIds, ColumnIds.KEY, ColumnIds.OP);
    return new BatchCursor() {
      private byte @Nullable [] from = range.from();

      @Override
      public @Nullable Batch next() {
        for (byte[] first = from; whole != null && first != null; first = from) {
          KeyRange rest = new KeyRange(first, range.to());
          Page page =
              read(
                  new StageCalls.Peek(
                      write,
                      new CopyId(table.id(), shard),
                      whole,
                      streams.before,
                      columns,
                      rest,
                      keys == null ? null : within(keys, rest)));
          from = page.end;
          Batch changes = page.fold(present.defaults().project(valueIds), reader);
          if (changes.rows() > 0) {
            return changes;
          }
        }
        return null;
      }
    };
  }

  private static List<byte[]> within(List<byte[]> keys, KeyRange rest) {
    return keys.stream().dropWhile(key -> Arrays.compareUnsigned(key, rest.from()) < 0).toList();
  }

  /** The answers to one request, from as many nodes as it takes. */
  private final class Page {
    private final NavigableMap<StagedChunk.Place, StageCalls.Finding> findings = new TreeMap<>();
    private Manifest sum = Manifest.EMPTY;
    private byte @Nullable [] end;

    void add(StageCalls.Findings reply) {
      for (StageCalls.Finding chunk : reply.chunks()) {
        if (!streams.running.contains(chunk.place().stream())
            && findings.putIfAbsent(chunk.place(), chunk) == null) {
          sum = sum.plus(chunk.manifest());
        }
      }
      if (end == null || reply.end() != null && Arrays.compareUnsigned(reply.end(), end) < 0) {
        end = reply.end();
      }
    }

    /** Rows that an earlier owner's commit has merged would hide the values of a later part. */
    private void requireNoLatePart() {
      long firstMerge = Long.MAX_VALUE;
      long lastPart = 0;
      for (StageCalls.Finding chunk : findings.values()) {
        long stream = chunk.place().stream();
        if (PartStreams.isPart(stream)) {
          lastPart = Math.max(lastPart, PartStreams.openedAt(write, stream));
        } else if (stream > 0
            && chunk.manifest().rows() == 0
            && !streams.patches.containsKey(stream)) {
          firstMerge = Math.min(firstMerge, stream);
        }
      }
      if (lastPart > firstMerge) {
        throw SqlState.ROLLED_BACK.error(
            "write %d got a new part after a COMMIT had begun, and nothing was saved; run the transaction again"
                .formatted(write));
      }
    }

    Batch fold(Batch wanted, BiFunction<List<Long>, ChangeFold, Batch> reader) {
      requireNoLatePart();
      int[] columns = ColumnIds.union(wanted.ids(), ColumnIds.KEY, ColumnIds.OP);
      List<Long> order = new ArrayList<>();
      List<Batch> changes = new ArrayList<>();
      List<@Nullable Patch> patches = new ArrayList<>();
      for (StageCalls.Finding chunk : findings.values()) {
        if (chunk.rows().length > 0) {
          Batch rows = PackedBatch.wrap(new ByteSource(chunk.rows())).unpack();
          rows = end == null ? rows : rows.slice(0, rows.keys().lowerBound(end));
          changes.add(table.schemas().getLast().conform(rows).project(columns));
          order.add(chunk.place().stream());
          patches.add(streams.patches.get(chunk.place().stream()));
        }
      }
      return reader.apply(
          order, new ChangeFold(changes, patches, wanted, chunk -> rulesOf(order.get(chunk))));
    }
  }

  private WholeRows rulesOf(long stream) {
    return byStream.computeIfAbsent(
        stream, _ -> streams.formerDefaults.of(table.id(), stream).map(rules).orElse(present));
  }

  private Page read(StageCalls.Peek request) {
    Page page = new Page();
    Map<String, String> refusals = new TreeMap<>();
    Peers peers = writes.peers();
    Deadline deadline = peers.scheduler().deadline(maxWait);
    do {
      Write.requireOpen(peers.catalog().state(), write);
      CatalogState state = writes.stateOf(write);
      List<Node> nodes = new ArrayList<>(Peers.holders(state, request.shard()));
      nodes.addAll(Peers.standIns(state, request.shard()));
      if (writes
          .hedging()
          .ask(
              peers.upFirst(nodes),
              PATIENCE,
              node -> peers.call(node, StageCalls.PEEK, request, TIMEOUT),
              reply -> {
                page.add(reply);
                return page.sum.hasSumOf(request.staged());
              },
              (node, e) -> refusals.put(node.name(), String.valueOf(e.getMessage())))) {
        return page;
      }
      peers.scheduler().sleep(PAUSE);
    } while (!deadline.hasPassed());
    throw SqlState.UNAVAILABLE.error(
        "the write's stage could not be read within max_wait, and nothing was saved " + refusals);
  }
}
