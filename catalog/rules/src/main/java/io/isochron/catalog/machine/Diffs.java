package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Edits.Fate;
import io.isochron.catalog.state.Edits.TableEdit;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.SetAside;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePVector;

/**
 * Takes the difference between the definitions of two states, and lays it over a third. Whatever a
 * definition's rule changes in a state must be carried here, or the commit will lack it.
 */
@SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
final class Diffs {
  private Diffs() {}

  /**
   * What turns the committed state into one that descends from it by definitions alone. A table
   * that is both created and dropped leaves nothing.
   *
   * @param delta as in {@link Edits}
   */
  static Edits between(CatalogState committed, CatalogState wanted, long delta) {
    return between(committed, wanted, delta, false);
  }

  /**
   * The same, where a floor that has risen may count as a truncation. One that has committed can
   * leave history stored for a standby.
   */
  static Edits between(
      CatalogState committed, CatalogState wanted, long delta, boolean floorsTruncate) {
    Map<Integer, TableEdit> tables = new TreeMap<>();
    Map<Securable, Grants> grants = changed(committed.access().grants(), wanted.access().grants());
    for (Table table : wanted.tables().values()) {
      Table old = committed.tables().get(table.id());
      boolean isTruncated = floorsTruncate && old != null && table.floor() > old.floor();
      if (old == null && table.droppedAt() != 0) {
        grants.remove(Securable.table(table.id()));
      } else if (old == null
          || isReshaped(old, table)
          || hasOtherOptions(old, table)
          || isTruncated) {
        long cut = isTruncated ? table.floor() : table.history().kept();
        tables.put(table.id(), edit(old, table, delta, cut));
      }
    }
    for (int id : removed(committed.tables(), wanted.tables())) {
      tables.put(
          id, new TableEdit(Fate.PURGED, "", null, List.of(), List.of(), null, null, false, 0));
    }
    // What a standby has set aside is dropped for its own followers, until it shows it again.
    SetAside aside = committed.site().setAside();
    return new Edits(
        delta,
        tables,
        changed(committed.views(), wanted.views()),
        removed(committed.views(), aside.views(), wanted.views()),
        changed(committed.sequences().byName(), wanted.sequences().byName()),
        removed(committed.sequences().byName(), aside.sequences(), wanted.sequences().byName()),
        changed(committed.types(), wanted.types()),
        removed(committed.types(), wanted.types()),
        changed(committed.tags(), wanted.tags()),
        removed(committed.tags(), wanted.tags()),
        changed(committed.access().users(), wanted.access().users()),
        removed(committed.access().users(), wanted.access().users()),
        changed(committed.comments(), wanted.comments()),
        removed(committed.comments(), aside.comments(), wanted.comments()),
        grants,
        removed(committed.access().grants(), aside.grants(), wanted.access().grants()),
        changed(committed.access().schemas(), wanted.access().schemas()));
  }

  /** Whether a table has been dropped, or has lost or gained columns or lost history. */
  static boolean isReshaped(Table old, Table now) {
    return old.schemas() != now.schemas()
        || old.droppedAt() != now.droppedAt()
        || old.history().kept() != now.history().kept();
  }

  static boolean hasOtherOptions(Table old, Table now) {
    return !old.copies().equals(now.copies())
        || !old.indexes().equals(now.indexes())
        || !old.options().equals(now.options())
        || !Objects.equals(old.history().hotFor(), now.history().hotFor())
        || !Objects.equals(old.history().retainFor(), now.history().retainFor())
        || old.history().passesTags() != now.history().passesTags();
  }

  private static TableEdit edit(@Nullable Table old, Table table, long delta, long cut) {
    Table.Columns columns = table.schemas().getLast();
    TableHistory history = table.history();
    return new TableEdit(
        delta != 0 && table.droppedAt() == delta ? Fate.DROPPED : Fate.KEPT,
        table.name(),
        columns.since() == delta ? columns : null,
        table.copies(),
        table.indexes(),
        history.hotFor(),
        history.retainFor(),
        history.passesTags(),
        cut > (old == null ? 0 : old.history().kept()) ? cut : 0,
        table.options());
  }

  /** The entries that a map has gained, or has other values for. */
  static <K extends Comparable<K>, V> Map<K, V> changed(Map<K, V> old, Map<K, V> now) {
    Map<K, V> changed = new TreeMap<>();
    if (old != now) {
      now.forEach(
          (key, value) -> {
            if (!Objects.equals(value, old.get(key))) {
              changed.put(key, value);
            }
          });
    }
    return changed;
  }

  static <K> List<K> removed(Map<K, ?> old, Map<K, ?> now) {
    return old == now
        ? List.of()
        : old.keySet().stream().filter(key -> !now.containsKey(key)).toList();
  }

  private static <K> List<K> removed(Map<K, ?> old, Map<K, ?> aside, Map<K, ?> now) {
    return Stream.concat(removed(old, now).stream(), removed(aside, now).stream()).toList();
  }

  /** Gives a draft the definitions of a branch, as those of the draft's next delta. */
  static void apply(Draft draft, Branch branch) {
    Edits edits = branch.edits();
    edits.tables().forEach((id, edit) -> apply(draft, branch, id, edit));
    draft.views = draft.views.minusAll(edits.droppedViews()).plusAll(edits.views());
    draft.sequences =
        draft.sequences.withDefinitions(
            Draft.persistent(draft.sequences.byName())
                .minusAll(edits.droppedSequences())
                .plusAll(edits.sequences()));
    draft.comments = draft.comments.minusAll(edits.droppedComments()).plusAll(edits.comments());
    draft.types = draft.types.minusAll(edits.droppedTypes()).plusAll(edits.types());
    draft.tags = draft.tags.minusAll(edits.droppedTags());
    for (Tag tag : edits.tags().values()) {
      boolean ofOwnDelta = edits.makeDelta() && tag.delta() == edits.delta();
      draft.tags = draft.tags.plus(tag.name(), ofOwnDelta ? ofNextDelta(draft, tag) : tag);
    }
    if (!edits.droppedTags().isEmpty() || !edits.tags().isEmpty()) {
      Retention.dropUntagged(draft);
    }
    Access access = draft.access;
    draft.access =
        new Access(
            access.shared() || !edits.users().isEmpty(),
            Draft.persistent(access.users()).minusAll(edits.droppedUsers()).plusAll(edits.users()),
            Draft.persistent(access.grants())
                .minusAll(edits.droppedGrants())
                .plusAll(edits.grants()),
            Draft.persistent(access.schemas()).plusAll(edits.schemas()));
  }

  private static void apply(Draft draft, Branch branch, int id, TableEdit edit) {
    if (edit.fate() == Fate.PURGED) {
      draft.tables = draft.tables.minus(id);
      return;
    }
    long delta = draft.nextDelta();
    Table.Columns columns = edit.columns();
    Table table = draft.tables.get(id);
    if (table == null && draft.site.upstream() != null && !branch.created().containsKey(id)) {
      return; // It was purged upstream before its rows could be read.
    } else if (table == null) {
      table = requireNonNull(branch.created().get(id));
      table = table.withOnlyColumns(requireNonNull(columns).renumbered(delta));
      List<Integer> namesakes = draft.tableIds.getOrDefault(table.name(), List.of());
      draft.tableIds = draft.tableIds.plus(table.name(), TreePVector.from(namesakes).plus(id));
    } else if (columns != null) {
      table = table.withColumns(columns.renumbered(delta));
    }
    table =
        Renames.named(draft, table, edit.name())
            .withCopies(edit.copies())
            .withIndexes(edit.indexes())
            .withOptions(edit.options())
            .withHistory(
                table.history().withPolicies(edit.hotFor(), edit.retainFor(), edit.passesTags()));
    draft.put(edit.fate() == Fate.DROPPED ? table.droppedBy(delta) : table);
    if (edit.truncatedTo() != 0) {
      long deletable = Consumers.deletable(draft, draft.table(id), edit.truncatedTo());
      Retention.raise(draft, draft.table(id), edit.truncatedTo(), deletable);
    }
  }

  /** The tag leaves out the tables that the write has dropped since it made it. */
  private static Tag ofNextDelta(Draft draft, Tag tag) {
    List<Integer> tables =
        tag.tables().stream()
            .filter(id -> draft.tables.containsKey(id) && draft.table(id).droppedAt() == 0)
            .toList();
    return new Tag(tag.name(), draft.nextDelta(), tables, tag.user(), tag.createdAt());
  }
}
