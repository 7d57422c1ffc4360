package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.catalog.state.Withheld;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/** The seals of tags. A gateway works one out, and only an erasure ever changes it. */
public final class Seals {
  private Seals() {}

  /** The tables of a tag that is about to be sealed, unless the catalog would refuse it. */
  public static List<Table> tablesFor(CatalogState state, Rights rights, Command.CreateTag tag) {
    if (state.formatVersion() < Rules.VERSION) {
      throw SqlState.NOT_SUPPORTED.error(
          "sealing a tag needs version 5 of the cluster; finish the upgrade first");
    }
    Permits.requireForTag(rights, tag);
    return Tags.tablesOf(state, tag, true);
  }

  /** Refuses a seal that was worked out for other tables than the tag's. */
  static void requireFitting(TagSeal seal, List<Table> tables) {
    Set<Integer> sealed =
        seal.parts().stream().map(TagSeal.Part::table).collect(Collectors.toSet());
    if (!sealed.equals(tables.stream().map(Table::id).collect(Collectors.toSet()))) {
      throw SqlState.ROLLED_BACK.error("a table was purged while it was being sealed; try again");
    }
  }

  /** Keeps a table's receipts true as some versions are erased, and forgets their salts. */
  static void withhold(Draft draft, LogicalTable table, Withheld withheld) {
    Map<Integer, Table> generations = new HashMap<>();
    table.generations().forEach(it -> generations.put(it.id(), it));
    Map<List<Object>, List<Salts.Stub>> stubs = new HashMap<>();
    withheld
        .spans()
        .forEach(it -> stubs.put(List.of(it.tag(), it.table(), it.through()), it.stubs()));
    for (Tag tag : draft.tags.values()) {
      TagSeal seal = tag.seal();
      if (seal != null) {
        TagSeal changed =
            seal.withSalts(
                span ->
                    without(
                        stubs.get(List.of(tag.name(), span.table(), span.through())),
                        span,
                        generations.get(span.table())));
        draft.tags = draft.tags.plus(tag.name(), changed.equals(seal) ? tag : tag.with(changed));
      }
    }
  }

  private static Salts without(
      @Nullable List<Salts.Stub> erased, TagSeal.Span span, @Nullable Table generation) {
    if (generation == null) {
      return span.salts();
    }
    if (erased == null) {
      throw SqlState.ROLLED_BACK.error(
          "a tag of \"%s\" has been sealed meanwhile; try again".formatted(generation.name()));
    }
    Long reach = span.reach(generation);
    return new SaltTree(span.after(), span.through(), span.salts())
        .forget(erased, reach == null ? Long.MAX_VALUE : reach);
  }

  /** Takes out of some changed tags those of which only the salts have changed, and gives these. */
  static Map<String, List<Salts>> takeResalted(Map<String, Tag> changed, Map<String, Tag> before) {
    Map<String, List<Salts>> salts = new TreeMap<>();
    for (Tag tag : changed.values()) {
      Tag old = before.get(tag.name());
      if (old != null && areOneSeal(old, tag) && old.withSalts(tag.salts()).equals(tag)) {
        salts.put(tag.name(), tag.salts());
      }
    }
    changed.keySet().removeAll(salts.keySet());
    return salts;
  }

  private static boolean areOneSeal(Tag one, Tag other) {
    return one.seal() != null
        && other.seal() != null
        && one.seal().receipt().equals(other.seal().receipt())
        && one.salts().size() == other.salts().size();
  }

  static PSortedMap<String, Tag> resalted(
      PSortedMap<String, Tag> tags, Map<String, List<Salts>> salts) {
    PSortedMap<String, Tag> all = tags;
    for (var entry : salts.entrySet()) {
      Tag tag = all.get(entry.getKey());
      if (tag != null && tag.salts().size() == entry.getValue().size()) {
        all = all.plus(tag.name(), tag.withSalts(entry.getValue()));
      }
    }
    return all;
  }

  static boolean haveSalts(Edits edits) {
    return !edits.salts().isEmpty()
        || edits.tags().values().stream().anyMatch(tag -> tag.seal() != null);
  }

  /** Edits with the salts that some tags have now. They have none for a seal that is not there. */
  static Edits withSalts(Edits edits, Map<String, Tag> current) {
    Map<String, Tag> tags = new TreeMap<>(edits.tags());
    tags.replaceAll(
        (name, tag) -> {
          Tag now = current.get(name);
          return tag.withSalts(
              now != null && areOneSeal(tag, now)
                  ? now.salts()
                  : Collections.nCopies(tag.salts().size(), Salts.NONE));
        });
    Map<String, List<Salts>> salts = new TreeMap<>(edits.salts());
    salts.replaceAll(
        (name, _) ->
            current.containsKey(name) ? requireNonNull(current.get(name)).salts() : List.of());
    return edits.withTags(tags, salts);
  }

  /** An earlier state, as of a backup, with the salts that its sealed tags have now. */
  public static CatalogState inLineWith(CatalogState old, Map<String, Tag> current) {
    PSortedMap<String, Tag> tags = Draft.persistent(old.tags());
    for (Tag tag : old.tags().values()) {
      Tag now = current.get(tag.name());
      if (now != null && areOneSeal(tag, now)) {
        tags = tags.plus(tag.name(), tag.withSalts(now.salts()));
      }
    }
    return old.withDefinitions(old.lastDelta(), old.tables(), tags, old.views(), old);
  }
}
