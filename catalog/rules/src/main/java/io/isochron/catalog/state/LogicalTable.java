package io.isochron.catalog.state;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.StandsFor;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as its users know it, from CREATE to PURGE. Each rebuild ends one {@link Table}, a
 * <i>generation</i> of its storage, and begins the next. Only this class follows the links between
 * them.
 *
 * @param generations oldest first. The latest has the name, rights, engines and policies of all.
 */
public record LogicalTable(List<Table> generations) {
  /**
   * The same through every rebuild and rename. A plain {@code int} is always a generation's id.
   *
   * @param first the id of the table's first generation
   */
  @StandsFor(Integer.class)
  public record Id(int first) {}

  /** The table that has an id, unless it is purged. */
  public static Optional<LogicalTable> withId(CatalogState state, Id id) {
    return ofGeneration(state, id.first);
  }

  /** A consumer's tables, less any that have been purged. */
  public static Stream<LogicalTable> followedBy(CatalogState state, NamedConsumer consumer) {
    return consumer.tables().stream().flatMap(id -> withId(state, id).stream());
  }

  /** The table that has a generation with this id, unless it is purged. */
  public static Optional<LogicalTable> ofGeneration(CatalogState state, int id) {
    return Optional.ofNullable(state.tables().get(id)).map(it -> of(state, it));
  }

  /** The table of which a generation is a part. */
  public static LogicalTable of(CatalogState state, Table generation) {
    Map<Integer, Table> all = state.tables();
    Deque<Table> chain = upTo(generation, all);
    for (Table next = successor(generation, all); next != null; next = successor(next, all)) {
      chain.addLast(next);
    }
    return new LogicalTable(List.copyOf(chain));
  }

  /** Every table, living or dropped. */
  public static Stream<LogicalTable> among(Map<Integer, Table> all) {
    Set<Integer> superseded =
        all.values().stream().map(it -> it.origin().predecessor()).collect(Collectors.toSet());
    return all.values().stream()
        .filter(it -> !superseded.contains(it.id()) && holdsAnyDelta(it))
        .map(it -> new LogicalTable(List.copyOf(upTo(it, all))));
  }

  /** As {@link #id}, without a search for later generations. */
  static Id idOf(Table generation, Map<Integer, Table> all) {
    return new Id(upTo(generation, all).getFirst().id());
  }

  private static Deque<Table> upTo(Table generation, Map<Integer, Table> all) {
    Deque<Table> chain = new ArrayDeque<>();
    for (Table next = generation; next != null; next = all.get(next.origin().predecessor())) {
      chain.addFirst(next);
    }
    return chain;
  }

  private static @Nullable Table successor(Table generation, Map<Integer, Table> all) {
    return generation.droppedAt() == 0
        ? null
        : all.values().stream()
            .filter(it -> it.origin().predecessor() == generation.id() && holdsAnyDelta(it))
            .findAny()
            .orElse(null);
  }

  /** The generation of an earlier state that one is, or else that it was rebuilt from. */
  public static Optional<Table> formerly(Table generation, Map<Integer, Table> earlier) {
    return Optional.ofNullable(
        earlier.getOrDefault(generation.id(), earlier.get(generation.origin().predecessor())));
  }

  /** Whether a generation has been ended by a rebuild, and not by a drop. */
  public static boolean isSuperseded(Table generation, Map<Integer, Table> all) {
    return successor(generation, all) != null;
  }

  /** A generation that one write both begins and ends leaves nothing when that commits. */
  public static boolean holdsAnyDelta(Table generation) {
    return generation.droppedAt() == 0 || generation.droppedAt() != generation.createdAt();
  }

  public Id id() {
    return new Id(generations.getFirst().id());
  }

  public Table latest() {
    return generations.getLast();
  }

  /** The generations that rebuilds have ended, oldest first. */
  public List<Table> superseded() {
    return generations.subList(0, generations.size() - 1);
  }

  /** Today's, or the one under which it was dropped. */
  public String name() {
    return latest().name();
  }

  /** Its name at a delta; its last one if it did not exist then. */
  public String nameAt(long delta) {
    return at(delta).map(it -> it.nameAt(delta)).orElse(name());
  }

  /** Every name that it has had. */
  public Set<String> names() {
    return generations.stream().flatMap(Table::names).collect(Collectors.toSet());
  }

  public long createdAt() {
    return generations.getFirst().createdAt();
  }

  /** What {@code table_origin()} gives. */
  public String origin() {
    return createdAt() + "." + id().first();
  }

  public boolean isLiving() {
    return latest().droppedAt() == 0;
  }

  /** The generation that holds a delta, if the table existed then. */
  public Optional<Table> at(long delta) {
    return generations.stream().filter(it -> it.existsAt(delta)).findAny();
  }

  public boolean wasRebuiltBy(long delta) {
    return generations.stream()
        .anyMatch(it -> it.createdAt() == delta && it.origin().predecessor() != 0);
  }

  /** Every delta from this one on can be read. */
  public long oldestDelta() {
    return oldestAbove(Table::floor);
  }

  /** Every delta from this one on can be read without the cold store. */
  public long oldestHotDelta() {
    return oldestAbove(it -> Math.max(it.floor(), it.horizon()));
  }

  /** A mark takes from a generation only deltas that it holds. */
  private long oldestAbove(ToLongFunction<Table> mark) {
    for (Table generation : generations.reversed()) {
      long delta = mark.applyAsLong(generation);
      if (delta > generation.createdAt()) {
        return generation.droppedAt() == 0 ? delta : Math.min(delta, generation.droppedAt());
      }
    }
    return createdAt();
  }

  /**
   * Those of today's columns whose values may have come from a column of one generation. A cast
   * leaves a column its {@link ColumnIds#nth place}, and any other conversion gives it a new one.
   */
  public List<Column> heirsOf(Table generation, int column) {
    List<Integer> places = List.of(ColumnIds.nth(column));
    for (int i = 1; i < generations.size(); i++) {
      Table next = generations.get(i);
      if (next.createdAt() > generation.createdAt()) {
        Schema before = generations.get(i - 1).schema();
        Table.Columns after = next.schemas().getFirst();
        places = places.stream().flatMap(it -> heirs(it, before, after)).distinct().toList();
      }
    }
    return places.stream().flatMap(it -> latest().schema().columnInPlace(it).stream()).toList();
  }

  /**
   * A rebuild changes no name, but the rest of its delta may. Then any column that it could have
   * made counts.
   */
  private static Stream<Integer> heirs(int place, Schema before, Table.Columns after) {
    Column old = before.columnInPlace(place).orElse(null);
    if (old == null
        || old.name().equals(Schema.HIDDEN_KEY)
        || after.schema().columnInPlace(place).isPresent()) {
      return Stream.of(place);
    }
    List<Column> made =
        after.schema().visibleColumns().stream()
            .filter(it -> before.columnInPlace(ColumnIds.nth(it.id())).isEmpty())
            .filter(it -> after.backfills().stream().noneMatch(added -> added.column() == it.id()))
            .toList();
    List<Column> namesakes = made.stream().filter(it -> it.name().equals(old.name())).toList();
    return (namesakes.isEmpty() ? made : namesakes).stream().map(it -> ColumnIds.nth(it.id()));
  }
}
