package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the rows of some places against a receipt that was kept elsewhere. */
public final class Verifier {
  private static final Pattern HEX = Pattern.compile("\\p{XDigit}{64}");

  /**
   * What was found to be true of one table.
   *
   * @param since every delta from this one up to the tag's has the rows that were sealed
   * @param versions how many were read in each place
   * @param isWhole whether nothing that was sealed of it has gone
   */
  public record Verified(String table, long since, long delta, long versions, boolean isWhole) {}

  private record Difference(long delta, String words) {}

  /** A span, and the last delta at which its rows must still be its last ones. */
  private record Task(String table, SealedSpan sealed, long until, Evidence evidence) {}

  /** How much of a span was checked. */
  private record Checked(long since, long versions, long oldest) {}

  private final CatalogState state;
  private final Tag tag;
  private final Effort effort;
  private final Map<String, List<SealedSpan>> spans = new TreeMap<>();

  /** Fails with {@code DAMAGED} unless the catalog's record of a tag leads to the receipt. */
  public Verifier(CatalogState state, String tagName, String receipt, Effort effort) {
    this.state = state;
    this.effort = effort;
    String wanted = normalized(receipt);
    tag = state.tag(tagName);
    TagSeal seal = sealOf(tag);
    SealedSpan.Finder finder = new SealedSpan.Finder(state);
    Map<String, Octets> digests = new HashMap<>();
    for (TagSeal.Part part : seal.parts()) {
      List<SealedSpan> all = finder.upTo(tag, part);
      String name = all.getLast().generation().nameAt(tag.delta());
      digests.put(name, all.getLast().digest());
      spans.put(name, all);
    }
    if (!Digests.receipt(tag.delta(), digests).hex().equals(wanted)) {
      throw failure(
          seal.receipt().hex().equals(wanted)
              ? "its delta, its tables or their columns are not those that were sealed"
              : "its receipt here is %s, so either the digest is that of another tag, or this one has been replaced"
                  .formatted(seal.receipt().hex()));
    }
    Set<Integer> sealed = new TreeSet<>();
    spans.values().forEach(all -> sealed.add(all.getLast().generation().id()));
    if (!sealed.equals(new TreeSet<>(tag.tables())) || spans.size() != seal.parts().size()) {
      throw failure("its tables are not those that were sealed");
    }
    requireNoStandIn();
  }

  /** The generations that are checked must be those that a query of the sealed names reads. */
  private void requireNoStandIn() {
    Map<String, Long> namesakes =
        state.tables().values().stream()
            .filter(it -> it.existsAt(tag.delta()))
            .collect(Collectors.groupingBy(it -> it.nameAt(tag.delta()), Collectors.counting()));
    spans.forEach(
        (name, all) -> {
          LogicalTable table = LogicalTable.of(state, all.getLast().generation());
          if (namesakes.getOrDefault(name, 0L) > 1
              || !all.stream().allMatch(it -> isHeldBy(table, it.span()))) {
            throw failure("another table stands in for \"%s\"".formatted(name));
          }
        });
  }

  private static boolean isHeldBy(LogicalTable table, TagSeal.Span span) {
    return table.at(span.through()).filter(it -> it.id() == span.table()).isPresent();
  }

  /** A receipt as it is shown, or an error. */
  public static String normalized(String receipt) {
    if (!HEX.matcher(receipt).matches()) {
      throw SqlState.INVALID_PARAMETER.error(
          "a receipt has 64 hexadecimal digits, as sys.tags.digest showed when the tag was sealed");
    }
    return receipt.toLowerCase(Locale.ROOT);
  }

  public static TagSeal sealOf(Tag tag) {
    TagSeal seal = tag.seal();
    if (seal == null) {
      throw SqlState.UNAVAILABLE.error(
          "tag \"%s\" is not sealed, so it has no receipt; see CREATE TAG ... SEALED"
              .formatted(tag.name()));
    }
    return seal;
  }

  /** The generations that it reads. */
  public Stream<Table> generations() {
    return spans.values().stream().flatMap(List::stream).map(SealedSpan::generation);
  }

  /**
   * Reads each generation in each of its places, and fails with {@code DAMAGED}, naming the first
   * delta that differs in any.
   *
   * @param accepted sealed history may be gone before this delta, and else it fails with {@code
   *     HISTORY_GONE}. Nothing in a cluster can prove that a truncation was honest.
   */
  public List<Verified> verify(long accepted, Function<Table, List<? extends Evidence>> places) {
    List<Task> tasks = new ArrayList<>();
    spans.forEach(
        (table, all) -> {
          for (int nth = 0; nth < all.size(); nth++) {
            SealedSpan span = all.get(nth);
            long until = nth == all.size() - 1 ? tag.delta() : span.span().through();
            requireOneShape(table, span, until, nth == all.size() - 1);
            places
                .apply(span.generation())
                .forEach(it -> tasks.add(new Task(table, span, until, it)));
          }
        });
    Map<Octets, Checked> checked = new ConcurrentHashMap<>();
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    effort.forEach(
        tasks,
        task -> {
          Long reach = task.sealed.span().reach(task.sealed.generation());
          if (reach != null
              && differences.stream().noneMatch(it -> it.delta <= task.sealed.span().after())) {
            checked.put(task.sealed.digest(), check(task, reach, differences::add));
          }
        });
    Difference first =
        differences.stream()
            .min(Comparator.comparingLong(Difference::delta).thenComparing(Difference::words))
            .orElse(null);
    if (first != null) {
      throw failure(first.words);
    }
    List<Verified> tables =
        spans.entrySet().stream().map(it -> summary(it.getKey(), it.getValue(), checked)).toList();
    requireAccepted(tables, accepted);
    return tables;
  }

  private void requireAccepted(List<Verified> tables, long accepted) {
    Verified shortest =
        tables.stream()
            .filter(it -> !it.isWhole && it.since > accepted)
            .max(Comparator.comparingLong(Verified::since))
            .orElse(null);
    if (shortest != null) {
      throw SqlState.HISTORY_GONE.error(
          "tag \"%s\" verifies only in part: sealed history of \"%s\" before delta %d is gone, and proves nothing. If it was meant to go, add FROM DELTA %3$d, or --from-delta %3$d for a backup"
              .formatted(tag.name(), shortest.table, shortest.since));
    }
  }

  /** The catalog's word on a table's columns is checked only at a span's last delta. */
  private void requireOneShape(String table, SealedSpan sealed, long until, boolean isLast) {
    Table generation = sealed.generation();
    TagSeal.Span span = sealed.span();
    Table.Columns columns = generation.columnsAt(span.through());
    long first = firstOf(span);
    if (!generation.existsAt(first)
        || !generation.existsAt(until)
        || !TagSealer.readAlike(columns, generation.columnsAt(first))
        || generation.schemas().stream()
            .filter(it -> first < it.since() && it.since() <= until)
            .anyMatch(it -> !TagSealer.readAlike(columns, it))) {
      throw failure(
          "the columns of \"%s\" after delta %d are not those that were sealed"
              .formatted(table, span.after()));
    }
    if (isLast && (span.reach(generation) == null || !generation.history().isReadable(until))) {
      throw failure(
          "the rows of \"%s\" at delta %d, or their salts, are gone".formatted(table, until));
    }
  }

  private long firstOf(TagSeal.Span span) {
    return Math.min(
        span.through(), state.gaps().numberOf(state.gaps().countUpTo(span.after()) + 1));
  }

  private Checked check(Task task, long reach, Consumer<Difference> report) {
    TagSeal.Span span = task.sealed.span();
    Table generation = task.sealed.generation();
    // Only tagged deltas are left below a floor, and no version began or ended between these two.
    long first =
        generation.floor() > span.through() ? Math.min(generation.floor(), task.until) : reach;
    SpanWalk walk =
        new SpanWalk(
            generation.schemaAt(span.through()),
            first,
            task.until,
            new SaltTree(span.after(), span.through(), span.salts()));
    List<Long> snapshots =
        task.evidence.snapshots(generation).stream()
            .filter(it -> first <= it && isOfSpan(task.sealed, it) && it < task.until)
            .toList();
    List<Long> watched = new ArrayList<>(snapshots);
    if (first < task.until && task.until == tag.delta()) {
      watched.add(task.until);
    }
    watched.forEach(walk::watch);
    effort.drain(
        task.evidence.versions(generation, walk.scan(generation)), walk::linesOf, walk::add);
    SpanWalk.Sums sums = walk.finish();
    TagSeal.Mark start = start(task.sealed, first);
    long since = Math.max(first, start.delta());
    List<SpanWalk.Change> changes =
        sums.changes().stream().filter(it -> it.delta() > since).toList();
    Difference difference = compare(task, start, changes);
    if (difference == null && !sums.rows().equals(span.rows())) {
      difference =
          new Difference(
              task.until,
              "the rows of \"%s\" at delta %d differ in %s, in a version that was written by delta %d or earlier"
                  .formatted(task.table, task.until, task.evidence.name(), since));
    }
    for (long delta : watched) {
      if (difference == null && !walk.rowsAt(delta).equals(rowsAt(task, delta))) {
        difference =
            new Difference(
                delta,
                "%s of \"%s\" at delta %d differs from its versions, as %s gives them"
                    .formatted(
                        snapshots.contains(delta) ? "the cold snapshot" : "a read",
                        task.table,
                        delta,
                        task.evidence.name()));
      }
    }
    if (difference != null) {
      report.accept(difference);
    }
    return new Checked(since, sums.versions(), sums.oldest());
  }

  /** The delta before a span may have other columns. Then the span before ends with it. */
  private static boolean isOfSpan(SealedSpan sealed, long delta) {
    Table generation = sealed.generation();
    return generation.existsAt(delta)
        && TagSealer.readAlike(
            generation.columnsAt(delta), generation.columnsAt(sealed.span().through()));
  }

  /**
   * A read of one delta goes by snapshots, and skips files and blocks, where a scan of a whole span
   * does not.
   */
  private Octets rowsAt(Task task, long delta) {
    TagSeal.Span span = task.sealed.span();
    Table generation = task.sealed.generation();
    SpanWalk walk =
        new SpanWalk(
            generation.schemaAt(span.through()),
            delta,
            delta,
            new SaltTree(delta, delta, Salts.NONE));
    walk.watch(delta);
    effort.drain(
        task.evidence.versions(generation, walk.scan(generation)), walk::linesOf, walk::glance);
    return walk.rowsAt(delta);
  }

  /** The link from which the chain can be followed without what deltas up to a floor did. */
  private static TagSeal.Mark start(SealedSpan sealed, long floor) {
    TagSeal.Mark start = sealed.head();
    for (TagSeal.Mark mark : sealed.span().marks()) {
      if (mark.delta() <= floor || sealed.span().thinned() && start.delta() < floor) {
        start = mark;
      }
    }
    return start;
  }

  /**
   * A version that has come or gone moves the salts of others, which earlier deltas wrote. So the
   * counts are compared before the digests.
   */
  private @Nullable Difference compare(
      Task task, TagSeal.Mark start, List<SpanWalk.Change> changes) {
    Digests digests = new Digests();
    DeltaRecords records = new DeltaRecords(task.evidence, task.until);
    NavigableMap<Long, TagSeal.Mark> found = new TreeMap<>(Map.of(start.delta(), start));
    for (SpanWalk.Change change : changes) {
      DeltaRecord record = records.of(change.delta());
      if (record == null) {
        return differs(task, change.delta() - 1, change.delta());
      }
      found.put(change.delta(), digests.link(found.lastEntry().getValue(), change, record));
      effort.scheduler().giveWay();
    }
    List<TagSeal.Mark> marks =
        task.sealed.span().marks().stream().filter(it -> it.delta() > start.delta()).toList();
    Difference counts =
        firstUnlike(task, marks, found, (one, other) -> one.changes() == other.changes());
    return counts != null ? counts : firstUnlike(task, marks, found, TagSeal.Mark::equals);
  }

  private static @Nullable Difference firstUnlike(
      Task task,
      List<TagSeal.Mark> marks,
      NavigableMap<Long, TagSeal.Mark> found,
      BiPredicate<TagSeal.Mark, TagSeal.Mark> areAlike) {
    long good = found.firstKey();
    for (TagSeal.Mark mark : marks) {
      TagSeal.Mark own = found.get(mark.delta());
      if (own == null || !areAlike.test(mark, own)) {
        long first =
            Math.min(mark.delta(), requireNonNullElse(found.higherKey(good), mark.delta()));
        return task.sealed.span().thinned()
            ? differs(task, good, mark.delta())
            : differs(task, first - 1, first);
      }
      good = mark.delta();
    }
    Long extra = found.higherKey(good);
    return extra == null ? null : differs(task, extra - 1, extra);
  }

  private static Difference differs(Task task, long after, long through) {
    String which =
        through == after + 1
            ? "delta " + through
            : "one of the deltas %d to %d".formatted(after + 1, through);
    return new Difference(
        through,
        "%s is the first that differs, for \"%s\" in %s"
            .formatted(which, task.table, task.evidence.name()));
  }

  private Verified summary(String table, List<SealedSpan> all, Map<Octets, Checked> checked) {
    long since = tag.delta();
    long versions = 0;
    long reached = all.getLast().span().through();
    for (SealedSpan sealed : all.reversed()) {
      Checked part = checked.get(sealed.digest());
      if (part != null) {
        versions += part.versions;
        if (sealed.span().through() == reached) {
          since = Math.max(part.since, isOfSpan(sealed, part.since) ? 0 : firstOf(sealed.span()));
          reached = part.since == sealed.span().after() ? part.since : -1;
        }
      }
    }
    return new Verified(table, since, tag.delta(), versions, isWhole(all, checked));
  }

  /**
   * The rows with which a span begins count under its columns, or as the last of the one before.
   */
  private static boolean isWhole(List<SealedSpan> all, Map<Octets, Checked> checked) {
    long reached = -1;
    for (SealedSpan sealed : all) {
      Checked part = checked.get(sealed.digest());
      long after = sealed.span().after();
      if (part == null
          || part.since > after
          || part.oldest <= after && reached != after && !isOfSpan(sealed, after)) {
        return false;
      }
      reached = sealed.span().through();
    }
    return true;
  }

  private IsochronException failure(String why) {
    return SqlState.DAMAGED.error("tag \"%s\" does not verify: %s".formatted(tag.name(), why));
  }
}
