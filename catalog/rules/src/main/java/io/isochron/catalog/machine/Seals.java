package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The seals of tags. A gateway works one out, and nothing ever changes it. */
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

  private static boolean areOneSeal(Tag one, Tag other) {
    return one.seal() != null
        && other.seal() != null
        && one.seal().receipt().equals(other.seal().receipt())
        && one.salts().size() == other.salts().size();
  }

  static boolean haveSalts(Edits edits) {
    return edits.tags().values().stream().anyMatch(tag -> tag.seal() != null);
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
    return edits.withTags(tags);
  }
}
