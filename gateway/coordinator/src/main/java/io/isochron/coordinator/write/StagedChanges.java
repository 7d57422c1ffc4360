package io.isochron.coordinator.write;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.ChangeFold;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
   * @param derivedEnd the first place that is left out of the one derived stream that counts, if
   *     any
   */
  record Streams(
      List<Staged> staged,
      Map<Long, Patch> patches,
      long before,
      Set<Long> running,
      FormerDefaults formerDefaults,
      StagedChunk.@Nullable Place derivedEnd) {
    Streams(
        List<Staged> staged,
        Map<Long, Patch> patches,
        long before,
        Set<Long> running,
        FormerDefaults formerDefaults) {
      this(staged, patches, before, running, formerDefaults, null);
    }

    Streams withStaged(List<Staged> sum) {
      return new Streams(sum, patches, before, running, formerDefaults, derivedEnd);
    }

    /** These, followed by the derived chunks before a place. */
    Streams under(List<Staged> derived, StagedChunk.Place end) {
      return new Streams(Write.sum(staged, derived), patches, before, running, formerDefaults, end);
    }

    private boolean includes(long write, StagedChunk.Place place) {
      return derivedEnd != null && place.stream() == derivedEnd.stream()
          ? place.sequence() < derivedEnd.sequence()
          : PartStreams.openedAt(write, place.stream()) < before
              && !running.contains(place.stream());
    }

    /** No stream from this one on is among them. */
    private long end() {
      return derivedEnd == null ? before : derivedEnd.stream() + 1;
    }
  }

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
                  ChangeFold::all)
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
    return pages(shard, range, null, valueIds, ChangeFold::all);
  }

  /** The same changes, with more of their streams taken for patches. */
  StagedChanges withPatches(Map<Long, Patch> more) {
    Map<Long, Patch> patches = new TreeMap<>(streams.patches);
    patches.putAll(more);
    return new StagedChanges(
        writes,
        write,
        new Streams(
            streams.staged,
            patches,
            streams.before,
            streams.running,
            streams.formerDefaults,
            streams.derivedEnd),
        table,
        rules,
        maxWait);
  }

  /** The final rows of those of some ascending keys whose last change is a patch's upsert. */
  BatchCursor patched(int shard, List<byte[]> keys) {
    return keys.isEmpty()
        ? () -> null
        : pages(shard, KeyRange.ALL, keys, table.schema().valueIds(), ChangeFold::patched);
  }

  /** Gives the reader the stream of each of a page's chunks, and their fold. */
  void forEachPage(int shard, int[] valueIds, BiConsumer<List<Long>, ChangeFold> reader) {
    var _ =
        anyPage(
            shard,
            valueIds,
            (order, fold) -> {
              reader.accept(order, fold);
              return false;
            });
  }

  /** The same, up to the first page that passes a test. Returns whether one did. */
  boolean anyPage(int shard, int[] valueIds, BiPredicate<List<Long>, ChangeFold> test) {
    for (byte[] from = KeyRange.ALL.from(); from != null; ) {
      Page page = read(shard, new KeyRange(from, null), null, valueIds);
      if (test.test(page.order(), page.fold(valueIds))) {
        return true;
      }
      from = page.end;
    }
    return false;
  }

  /**
   * Gives the reader two folds of each page that has {@link Superseded} upserts: one without them,
   * and one with them in their places. Both have the same keys.
   */
  void forEachPageWithSuperseded(
      int shard, int[] valueIds, BiConsumer<ChangeFold, ChangeFold> reader) {
    if (read(shard, KeyRange.ALL, List.of(), valueIds).findings.keySet().stream()
        .noneMatch(StagedChunk.Place::isSuperseded)) {
      return;
    }
    for (byte[] from = KeyRange.ALL.from(); from != null; ) {
      Page page = read(shard, new KeyRange(from, null), null, valueIds);
      List<Changes> superseded = page.superseded(valueIds);
      byte[] first =
          superseded.stream()
              .map(it -> it.rows.keys().get(0))
              .min(Arrays::compareUnsigned)
              .orElse(null);
      if (first != null) {
        List<Changes> changes = new ArrayList<>(page.changes(valueIds));
        if (Arrays.compareUnsigned(first, from) < 0) {
          // That key's own changes were on an earlier page.
          changes.addAll(read(shard, KeyRange.ALL, List.of(first), valueIds).changes(valueIds));
        }
        reader.accept(
            fold(inOrder(changes.stream()), valueIds),
            fold(inOrder(Stream.concat(superseded.stream(), changes.stream())), valueIds));
      }
      from = page.end;
    }
  }

  /** Some rows of a chunk, and where they come among the write's changes. */
  private record Changes(StagedChunk.Place place, Batch rows) {}

  /** Those of one place stay as they were. */
  private static List<Changes> inOrder(Stream<Changes> changes) {
    return changes.sorted(Comparator.comparing(Changes::place)).toList();
  }

  private ChangeFold fold(List<Changes> changes, int[] valueIds) {
    List<@Nullable Patch> patches = new ArrayList<>();
    changes.forEach(it -> patches.add(streams.patches.get(it.place.stream())));
    return new ChangeFold(
        changes.stream().map(Changes::rows).toList(),
        patches,
        present.defaults().project(valueIds),
        chunk -> rulesOf(changes.get(chunk).place.stream()));
  }

  private BatchCursor pages(
      int shard,
      KeyRange range,
      @Nullable List<byte[]> keys,
      int[] valueIds,
      Function<ChangeFold, Batch> reader) {
    return new BatchCursor() {
      private byte @Nullable [] from = range.from();

      @Override
      public @Nullable Batch next() {
        for (byte[] first = from; shards.containsKey(shard) && first != null; first = from) {
          Page page = read(shard, new KeyRange(first, range.to()), keys, valueIds);
          from = page.end;
          Batch changes = reader.apply(page.fold(valueIds));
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
        if (streams.includes(write, chunk.place())
            && findings.putIfAbsent(chunk.place(), chunk) == null) {
          sum = sum.plus(chunk.manifest());
        }
      }
      if (end == null || reply.end() != null && Arrays.compareUnsigned(reply.end(), end) < 0) {
        end = reply.end();
      }
    }

    /**
     * A gateway of format 4 stages the rows that its COMMIT merges as one more statement, where
     * they would hide the values of a later part.
     */
    private void requireNoLatePart() {
      long firstMerge = Long.MAX_VALUE;
      long lastPart = 0;
      for (StageCalls.Finding chunk : findings.values()) {
        long stream = chunk.place().stream();
        if (PartStreams.isPart(stream)) {
          lastPart = Math.max(lastPart, PartStreams.openedAt(write, stream));
        } else if (stream > 0
            && !DerivedStreams.isDerived(stream)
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

    private List<StageCalls.Finding> withRows() {
      return DerivedStreams.inEffect(List.copyOf(findings.values()), StageCalls.Finding::place)
          .stream()
          .filter(chunk -> chunk.rows().length > 0)
          .toList();
    }

    List<Long> order() {
      return withRows().stream().map(chunk -> chunk.place().stream()).toList();
    }

    ChangeFold fold(int[] valueIds) {
      return StagedChanges.this.fold(changes(valueIds), valueIds);
    }

    List<Changes> changes(int[] valueIds) {
      requireNoLatePart();
      return withRows().stream().map(it -> new Changes(it.place(), rowsOf(it, valueIds))).toList();
    }

    List<Changes> superseded(int[] valueIds) {
      List<Changes> all = new ArrayList<>();
      for (StageCalls.Finding chunk : findings.values()) {
        Batch rows =
            chunk.place().isSuperseded() && chunk.rows().length > 0
                ? rowsOf(chunk, valueIds)
                : null;
        Superseded found = rows == null || rows.rows() == 0 ? null : Superseded.read(rows);
        if (found != null && found.changes().rows() > 0) {
          all.add(
              new Changes(
                  new StagedChunk.Place(chunk.place().stream(), found.round()), found.changes()));
        }
      }
      return all;
    }

    private Batch rowsOf(StageCalls.Finding chunk, int[] valueIds) {
      Batch rows = PackedBatch.wrap(new ByteSource(chunk.rows())).unpack();
      rows = end == null ? rows : rows.slice(0, rows.keys().lowerBound(end));
      return table
          .schemas()
          .getLast()
          .conform(rows)
          .project(ColumnIds.union(valueIds, ColumnIds.KEY, ColumnIds.OP));
    }
  }

  private WholeRows rulesOf(long stream) {
    return byStream.computeIfAbsent(
        stream, _ -> streams.formerDefaults.of(table.id(), stream).map(rules).orElse(present));
  }

  private Page read(int shard, KeyRange range, @Nullable List<byte[]> keys, int[] valueIds) {
    StageCalls.Peek request =
        new StageCalls.Peek(
            write,
            new CopyId(table.id(), shard),
            shards.getOrDefault(shard, Manifest.EMPTY),
            streams.end(),
            ColumnIds.union(valueIds, ColumnIds.KEY, ColumnIds.OP),
            range,
            keys == null ? null : within(keys, range));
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
