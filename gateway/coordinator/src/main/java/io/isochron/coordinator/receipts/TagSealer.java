package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a tag's seal, from the versions that its tables have had since they were last sealed.
 */
public final class TagSealer {
  /** A walk holds about a kilobyte for each delta, so a span ends after so many. */
  private static final int MOST_DELTAS_A_SPAN = 50_000;

  /** A seal must fit one entry of the catalog's log. */
  private static final int MOST_MARKS = 32_768;

  /** Every node holds all marks, at about 100 bytes each. A seal gets a share of what is left. */
  private static final int ROOM_FOR_MARKS = 1 << 19;

  private static final int SHARE_OF_ROOM = 16;
  private static final int LEAST_MARKS = 256;

  private static final SecureRandom SECRETS = new SecureRandom();

  private final CatalogState state;
  private final long delta;
  private final Evidence evidence;
  private final Effort effort;

  /** What a table's new spans follow, and the deltas at which they must end. */
  private record Start(
      Table generation, LogicalTable table, @Nullable SealedSpan previous, List<Long> cuts) {
    long after() {
      return previous == null ? 0 : previous.span().through();
    }
  }

  private record Done(TagSeal.Part part, Octets digest) {}

  public TagSealer(CatalogState state, long delta, Evidence evidence, Effort effort) {
    this.state = state;
    this.delta = delta;
    this.evidence = evidence;
    this.effort = effort;
  }

  /** Of these generations, which hold the delta. */
  public TagSeal seal(List<Table> generations) {
    SealedSpan.Finder finder = new SealedSpan.Finder(state);
    List<Tag> sealed =
        state.tags().values().stream()
            .filter(tag -> tag.seal() != null && tag.delta() <= delta)
            .sorted(Comparator.comparingLong(Tag::delta).reversed())
            .toList();
    List<Start> starts = generations.stream().map(it -> start(it, sealed, finder)).toList();
    cutBusyTables(starts.stream().filter(it -> !isUnchanged(it)).toList());
    Map<Integer, Done> done = new ConcurrentSkipListMap<>();
    effort.forEach(starts, start -> done.put(start.generation.id(), seal(start)));
    Map<String, Octets> digests = new HashMap<>();
    generations.forEach(
        it -> digests.put(it.nameAt(delta), requireNonNull(done.get(it.id())).digest));
    return new TagSeal(
        Digests.receipt(delta, digests),
        state.lastDelta(),
        thinned(done.values().stream().map(Done::part).toList()));
  }

  private Start start(Table generation, List<Tag> sealed, SealedSpan.Finder finder) {
    LogicalTable table = LogicalTable.of(state, generation);
    for (Tag tag : sealed) {
      TagSeal.Part part = finder.partsOf(tag.name()).get(table.id());
      if (part != null) {
        return new Start(generation, table, finder.upTo(tag, part).getLast(), new ArrayList<>());
      }
    }
    return new Start(generation, table, null, new ArrayList<>());
  }

  /** A tag that is sealed again at the same delta has the same spans, whatever has come since. */
  private boolean isUnchanged(Start start) {
    return start.previous != null
        && start.previous.span().table() == start.generation.id()
        && (start.generation.lastDelta() <= start.after()
            || state.tags().values().stream()
                .filter(tag -> tag.delta() == delta)
                .flatMap(tag -> Stream.ofNullable(tag.seal()))
                .flatMap(seal -> seal.parts().stream())
                .anyMatch(part -> part.table() == start.generation.id()));
  }

  private void cutBusyTables(List<Start> starts) {
    long after =
        starts.stream()
            .mapToLong(it -> Math.max(it.after(), it.table.generations().getFirst().floor()))
            .reduce(delta, Math::min);
    if (state.gaps().countUpTo(delta) - state.gaps().countUpTo(after) <= MOST_DELTAS_A_SPAN) {
      return;
    }
    Map<String, List<Start>> named = new HashMap<>();
    for (Start start : starts) {
      start
          .table
          .names()
          .forEach(it -> named.computeIfAbsent(it, _ -> new ArrayList<>()).add(start));
    }
    Map<Integer, Integer> counts = new HashMap<>();
    DeltaRecords records = new DeltaRecords(evidence, delta);
    for (DeltaRecord next = records.from(after + 1);
        next != null;
        next = records.from(next.delta() + 1)) {
      effort.check().run();
      for (String name : next.tables()) {
        for (Start start : named.getOrDefault(name, List.of())) {
          if (next.delta() > start.after()
              && counts.merge(start.generation.id(), 1, Integer::sum) % MOST_DELTAS_A_SPAN == 0) {
            start.cuts.add(next.delta());
          }
        }
      }
    }
  }

  private Done seal(Start start) {
    String previousTag = start.previous == null ? null : start.previous.tag();
    Octets digest = start.previous == null ? Digests.BEGINNING : start.previous.digest();
    List<TagSeal.Span> spans = new ArrayList<>();
    Digests digests = new Digests();
    long reached = start.after();
    for (long through : isUnchanged(start) ? List.<Long>of() : ends(start)) {
      Table generation = start.table.at(through).orElse(null);
      long floor =
          generation == null || generation.floor() <= generation.createdAt()
              ? 0
              : generation.floor();
      if (generation != null && (floor <= through || through == delta)) {
        long created = state.gaps().before(generation.createdAt(), 1);
        long after = Math.min(through, Math.max(reached, Math.max(floor, created)));
        TagSeal.Mark head = digests.head(digest, after, through, generation.schemaAt(through));
        spans.add(span(generation, head, through, digests));
        digest = digests.span(head, spans.getLast());
      }
      reached = through;
    }
    return new Done(
        new TagSeal.Part(start.generation.id(), previousTag, List.copyOf(spans)), digest);
  }

  /** The last delta of each new span, ascending. */
  private List<Long> ends(Start start) {
    NavigableSet<Long> ends = new TreeSet<>(start.cuts);
    ends.add(delta);
    for (Table generation : start.table.generations()) {
      Table.Columns before = null;
      for (Table.Columns columns : generation.schemas()) {
        if (before == null || !readAlike(before, columns)) {
          ends.add(state.gaps().before(columns.since(), 1));
        }
        before = columns;
      }
    }
    return List.copyOf(ends.subSet(start.after(), false, delta, true));
  }

  /** Whether any stored version shows the same under both. */
  static boolean readAlike(Table.Columns one, Table.Columns other) {
    return ids(one).equals(ids(other))
        && Digests.columns(one.schema()).equals(Digests.columns(other.schema()))
        && defaults(one).equals(defaults(other));
  }

  private static List<Integer> ids(Table.Columns columns) {
    return columns.schema().columns().stream().map(Column::id).toList();
  }

  private static List<?> defaults(Table.Columns columns) {
    return columns.backfills().stream()
        .map(it -> List.of(it.column(), it.since(), new Octets(it.value())))
        .toList();
  }

  private TagSeal.Span span(Table generation, TagSeal.Mark head, long through, Digests digests) {
    byte[] root = new byte[SaltTree.BYTES];
    SECRETS.nextBytes(root);
    Salts salts = Salts.of(new Octets(root));
    long after = head.delta();
    SpanWalk walk =
        new SpanWalk(
            generation.schemaAt(through), after, through, new SaltTree(after, through, salts));
    effort.drain(evidence.versions(generation, walk.scan(generation)), walk::linesOf, walk::add);
    SpanWalk.Sums sums = walk.finish();
    DeltaRecords records = new DeltaRecords(evidence, through);
    List<TagSeal.Mark> marks = new ArrayList<>();
    for (SpanWalk.Change change : sums.changes()) {
      DeltaRecord record = records.of(change.delta());
      if (record == null) {
        throw SqlState.DAMAGED.error(
            "\"%s\" has a version of delta %d, which sys.deltas lacks; run CHECK TABLE"
                .formatted(generation.name(), change.delta()));
      }
      marks.add(digests.link(marks.isEmpty() ? head : marks.getLast(), change, record));
      effort.scheduler().giveWay();
    }
    return thinned(
        new TagSeal.Span(generation.id(), after, through, marks, false, sums.rows(), salts),
        MOST_MARKS);
  }

  /** Gives the spans equal shares of the room, and what one leaves to the others. */
  private List<TagSeal.Part> thinned(List<TagSeal.Part> parts) {
    long held =
        state.tags().values().stream()
            .flatMap(tag -> Stream.ofNullable(tag.seal()))
            .flatMap(seal -> seal.spans().stream())
            .mapToLong(span -> span.marks().size())
            .sum();
    int room = Math.clamp((ROOM_FOR_MARKS - held) / SHARE_OF_ROOM, LEAST_MARKS, MOST_MARKS);
    int[] sizes =
        parts.stream()
            .flatMap(it -> it.spans().stream())
            .mapToInt(it -> it.marks().size())
            .sorted()
            .toArray();
    int share = room;
    for (int i = 0; i < sizes.length; room -= sizes[i++]) {
      share = room / (sizes.length - i);
      if (sizes[i] > share) {
        break;
      }
    }
    int most = Math.max(1, share);
    return parts.stream()
        .map(
            it ->
                new TagSeal.Part(
                    it.table(),
                    it.previous(),
                    it.spans().stream().map(span -> thinned(span, most)).toList()))
        .toList();
  }

  private static TagSeal.Span thinned(TagSeal.Span span, int most) {
    List<TagSeal.Mark> all = span.marks();
    if (all.size() <= most) {
      return span;
    }
    List<TagSeal.Mark> kept =
        IntStream.rangeClosed(1, most)
            .mapToObj(nth -> all.get((int) ((long) nth * all.size() / most) - 1))
            .toList();
    return new TagSeal.Span(
        span.table(), span.after(), span.through(), kept, true, span.rows(), span.salts());
  }
}
