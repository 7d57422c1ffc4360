package io.isochron.catalog.state;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the tags of a state mean for a table's history. */
public final class TaggedDeltas {
  private TaggedDeltas() {}

  /** The deltas that a table's tags name. Those of open writes count too. */
  public static Stream<Long> of(CatalogState state, Table table) {
    return deltas(Stream.concat(state.tags().values().stream(), uncommitted(state)), table);
  }

  /** Those that a table keeps below its floor, less any that have lost their last tag. */
  public static List<Long> belowFloor(CatalogState state, Table table) {
    List<Long> kept = table.history().tagged();
    return kept.isEmpty()
        ? kept
        : kept.stream().filter(of(state, table).collect(Collectors.toSet())::contains).toList();
  }

  /** How far {@code retain_history} may raise the floor of any generation of a table. */
  public static long highestFloor(CatalogState state, Table table) {
    return LogicalTable.of(state, table).generations().stream()
        .mapToLong(it -> highestFloorByOwnTags(state, it))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * The same, by the tags of one generation. It never passes a backup's tag, which has no user, or
   * one that has yet to commit.
   */
  public static long highestFloorByOwnTags(CatalogState state, Table table) {
    Stream<Tag> stopping =
        state.tags().values().stream()
            .filter(tag -> !table.history().passesTags() || tag.user().isEmpty());
    return deltas(Stream.concat(stopping, uncommitted(state)), table)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private static Stream<Tag> uncommitted(CatalogState state) {
    return state.writes().values().stream()
        .flatMap(it -> it.definitions().edits().tags().values().stream());
  }

  private static Stream<Long> deltas(Stream<Tag> tags, Table table) {
    return tags.filter(tag -> tag.tables().contains(table.id())).map(Tag::delta);
  }
}
