package io.isochron.catalog.machine;

import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a state is sound: ids and names are unique, whatever is named exists, and each table
 * has one set of rights, engines and policies.
 */
public final class Integrity {
  /** What must be the same for all generations of a table. */
  private record Settings(
      Grants grants,
      List<String> copies,
      @Nullable Age hotFor,
      @Nullable Age retainFor,
      boolean passesTags) {}

  private final CatalogState state;
  private final Set<Securable> things;
  private final Set<String> flaws = new LinkedHashSet<>();

  private Integrity(CatalogState state) {
    this.state = state;
    things = things(state);
  }

  /** All that rights and comments can be on. */
  static Set<Securable> things(CatalogState state) {
    Set<Securable> things = new HashSet<>(List.of(Securable.SCHEMA));
    state.access().schemas().values().forEach(it -> things.add(it.securable()));
    state.tables().keySet().forEach(id -> things.add(Securable.table(id)));
    state.views().values().forEach(it -> things.add(Securable.view(it.id())));
    state.sequences().byName().values().forEach(it -> things.add(it.securable()));
    return things;
  }

  /** What is wrong with a state, in words. */
  public static Set<String> flaws(CatalogState state) {
    Integrity check = new Integrity(state);
    check.identities();
    state.tables().values().stream().filter(it -> it.droppedAt() == 0).forEach(check::table);
    LogicalTable.among(state.tables()).forEach(check::generations);
    state.views().values().forEach(check::view);
    state.tags().values().forEach(check::tag);
    state.sequences().byName().values().forEach(check::sequence);
    check.rightsAndComments();
    return check.flaws;
  }

  /** Refuses a write's definitions if they add a flaw. One that is there already stops nothing. */
  static void requireNoWorse(Draft draft, CatalogState withDefinitions) {
    Set<String> added = flaws(withDefinitions);
    if (!added.isEmpty()) {
      added.removeAll(flaws(draft.before));
    }
    if (!added.isEmpty()) {
      throw SqlState.ROLLED_BACK.error(
          "another connection has changed what this transaction's definitions need, so that %s; nothing was saved, run the transaction again"
              .formatted(added.iterator().next()));
    }
  }

  private void identities() {
    unique("views have the id", state.views().values().stream().map(View::id));
    unique("types have the id", state.types().values().stream().map(it -> it.definition().id()));
    unique("schemas have the id", state.access().schemas().values().stream().map(Namespace::id));
    unique("sequences have the id", state.sequences().byName().values().stream().map(Sequence::id));
    unique(
        "relations have the name",
        Stream.of(
                state.tables().values().stream().filter(it -> it.droppedAt() == 0).map(Table::name),
                state.views().keySet().stream(),
                state.sequences().byName().keySet().stream())
            .flatMap(names -> names));
  }

  private void unique(String what, Stream<?> values) {
    Set<Object> seen = new HashSet<>();
    values.filter(it -> !seen.add(it)).forEach(it -> flaws.add("two " + what + " " + it));
  }

  private void table(Table table) {
    for (Constraint.ForeignKey key : table.schema().constraints(Constraint.ForeignKey.class)) {
      needs("constraint", key.name(), "table", lives(key.parent()));
    }
    needs(
        "table",
        table.name(),
        "type",
        EnumTypes.usedBy(table).allMatch(it -> state.types().containsKey(it.name())));
    table.schema().defaults().values().stream()
        .flatMap(it -> it.expression().sequences().values().stream())
        .forEach(id -> needs("table", table.name(), "sequence", isSequence(id)));
  }

  private void generations(LogicalTable table) {
    if (table.generations().stream().map(this::settings).distinct().count() > 1) {
      flaws.add(
          "the deltas of table %d differ in their rights, engines or policies"
              .formatted(table.id().first()));
    }
  }

  private Settings settings(Table generation) {
    TableHistory history = generation.history();
    return new Settings(
        state.access().on(Securable.table(generation.id())),
        generation.copies(),
        history.hotFor(),
        history.retainFor(),
        history.passesTags());
  }

  private void view(View view) {
    String name = view.name();
    needs("view", name, "table", view.tables().values().stream().allMatch(this::lives));
    needs("view", name, "table", view.pastTables().stream().noneMatch(state::isPurged));
    needs("view", name, "view", state.views().keySet().containsAll(view.views().keySet()));
    needs("view", name, "sequence", view.sequences().values().stream().allMatch(this::isSequence));
    needs("view", name, "type", state.types().keySet().containsAll(view.types()));
    needs("view", name, "tag", state.tags().keySet().containsAll(view.tags().keySet()));
  }

  private void tag(Tag tag) {
    for (int id : tag.tables()) {
      Table table = state.tables().get(id);
      needs("tag", tag.name(), "table", table != null);
      needs("tag", tag.name(), "delta", table == null || table.history().isReadable(tag.delta()));
    }
  }

  private void sequence(Sequence sequence) {
    Sequence.Owner owner = sequence.ownedBy();
    needs("sequence", sequence.name(), "table", owner == null || lives(owner.table()));
  }

  private void rightsAndComments() {
    Stream.concat(state.access().grants().keySet().stream(), state.comments().keySet().stream())
        .filter(it -> !things.contains(it))
        .forEach(
            it ->
                flaws.add(
                    "a right or a comment is on %s %d, which is gone"
                        .formatted(it.kind(), it.id())));
    state.access().grants().values().stream()
        .flatMap(it -> Stream.concat(Stream.of(it.owner()), it.given().keySet().stream()))
        .filter(user -> !user.equals(User.PUBLIC) && !isUser(user))
        .forEach(user -> flaws.add("user \"%s\" has rights, but is gone".formatted(user)));
    state.consumers().forEach((name, it) -> needs("consumer", name, "user", isUser(it.user())));
  }

  private boolean isSequence(int id) {
    return things.contains(new Securable(Securable.Kind.SEQUENCE, id));
  }

  private boolean isUser(String name) {
    return !state.access().shared() || state.access().users().containsKey(name);
  }

  private boolean lives(int id) {
    Table table = state.tables().get(id);
    return table != null && table.droppedAt() == 0;
  }

  private void needs(String kind, String name, String needed, boolean exists) {
    if (!exists) {
      flaws.add("%s \"%s\" names a %s that is gone".formatted(kind, name, needed));
    }
  }
}
