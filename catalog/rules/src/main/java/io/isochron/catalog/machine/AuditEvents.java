package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.EngineList;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts into words what a command has done, for {@code sys.events}. No password is among them. */
final class AuditEvents {
  private AuditEvents() {}

  /** Of a user's command that has just run in a draft. The first is what the user asked for. */
  static List<AuditEvent> of(Command.As as, Draft draft) {
    CatalogState before = draft.before;
    Stream<AuditEvent> asked =
        switch (as.command()) {
          case Command.CreateTable it -> one("create_table", it.name(), definition(it));
          case Command.DropTable it ->
              one(
                  it.purge() ? "purge_table" : "drop_table",
                  table(before, it.table()),
                  it.purge() ? "every delta of it is destroyed" : "its old deltas stay readable");
          case Command.ChangeColumns it ->
              one("alter_table", table(before, it.table()), words(it.change()));
          case Command.ChangeConstraints it ->
              one("alter_table", table(before, it.table()), Constraints.words(it.change()));
          case Command.RenameTable it ->
              Stream.of(AuditEvent.ofRenamedTable(table(before, it.table()), it.name()));
          case Command.ChangeType it -> Stream.of(EnumTypes.action(it));
          case Command.RebuildTable it ->
              one(
                  "alter_table",
                  table(before, it.table()),
                  Rebuilds.words(
                      requireNonNull(before.tables().get(it.table())).schema(), it.schema()));
          case Command.CreateSequence it ->
              one("create_sequence", it.name(), "from " + it.options().start());
          case Command.AlterSequence it ->
              one(
                  "alter_sequence",
                  it.name(),
                  it.restart() == null ? "" : "restart with " + it.restart());
          case Command.DropSequences it ->
              it.names().stream().map(name -> AuditEvent.of("drop_sequence", name, ""));
          case Command.SetEngines it ->
              one("set_engines", table(before, it.table()), EngineList.print(it.engines()));
          case Command.SetPolicies it when it.expectEvery() != null ->
              one(
                  "set_policy",
                  table(before, it.table()),
                  "expect_every: "
                      + (it.expectEvery().isZero() ? "off" : it.expectEvery().toMillis() + "ms"));
          case Command.SetPolicies it when it.readLease() != null ->
              one(
                  "set_policy",
                  table(before, it.table()),
                  "read_lease: "
                      + (it.readLease().isZero() ? "off" : it.readLease().toMillis() + "ms"));
          case Command.SetPolicies it -> {
            TableHistory now = draft.table(it.table()).history();
            yield one(
                "set_policy",
                table(before, it.table()),
                policies(now.hotFor(), now.retainFor(), now.passesTags()));
          }
          case Command.RaiseFloor it -> Stream.of(truncation(draft.table(it.table())));
          case Command.CreateTag it ->
              one(
                  "create_tag",
                  it.name(),
                  words(requireNonNull(draft.tags.get(it.name())), before));
          case Command.DropTag it ->
              one("drop_tag", it.name(), words(before.tag(it.name()), before));
          case Command.CreateView(View view, _, _) ->
              one(
                  before.views().containsKey(view.name()) ? "replace_view" : "create_view",
                  view.name(),
                  view.query());
          case Command.CreateIndex it ->
              one(
                  "create_index",
                  it.name(),
                  "on %s (%s)"
                      .formatted(table(before, it.table()), String.join(", ", it.columns())));
          case Command.DropIndexes it ->
              it.names().stream()
                  .distinct()
                  .map(
                      name ->
                          AuditEvent.of("drop_index", name, "on " + before.indexed(name).name()));
          case Command.DropViews _ -> Stream.empty();
          case Command.CreateSchema it -> one("create_schema", it.name(), "for " + it.owner());
          case Command.DropSchema it -> one("drop_schema", it.name(), "with the rights on it");
          case Command.CreateUser it ->
              one("create_user", it.name(), account(it.superuser(), true, it.verifier()));
          case Command.AlterUser it ->
              one(
                  "alter_user",
                  it.name(),
                  account(it.superuser(), it.setsPassword(), it.verifier()));
          case Command.ChangeProfile it ->
              one("alter_user", it.user(), Profiles.words(it.change()));
          case Command.SetLimit it -> one("alter_user", it.user(), Profiles.words(it));
          case Command.SetComment(_, String name, Comment it) ->
              one("comment", name, (it.name().isEmpty() ? "" : it.name() + ": ") + it.text());
          case Command.DropUsers it ->
              it.names().stream()
                  .distinct()
                  .filter(before.access().users()::containsKey)
                  .map(name -> AuditEvent.of("drop_user", name, "with every right that they held"));
          case Command.Grant it -> grants(it, before);
          case Command.SetOwner it ->
              one(
                  "set_owner",
                  before.nameOf(it.thing()),
                  "from " + before.access().on(it.thing()).owner() + " to " + it.owner());
        };
    // Views also go with a table or a column, whose owner sees these events.
    Rights rights = before.rights(as.user());
    Stream<AuditEvent> droppedViews =
        before.views().values().stream()
            .filter(view -> !draft.views.containsKey(view.name()))
            .map(
                view ->
                    AuditEvent.of(
                        "drop_view",
                        view.name(),
                        rights.sees(Securable.view(view.id())) ? view.query() : ""));
    return Stream.of(
            asked, droppedViews, droppedWithColumn(as, draft), cascaded(as.command(), draft))
        .flatMap(it -> it)
        .toList();
  }

  private static Stream<AuditEvent> droppedWithColumn(Command.As as, Draft draft) {
    if (!(as.command() instanceof Command.ChangeColumns change)) {
      return Stream.empty();
    }
    Table table = draft.table(change.table());
    return requireNonNull(draft.before.tables().get(table.id())).indexes().stream()
        .filter(index -> !table.indexes().contains(index))
        .map(index -> AuditEvent.of("drop_index", index.name(), "on " + table.name()));
  }

  /** The foreign keys and defaults that have gone with what a command dropped. */
  private static Stream<AuditEvent> cascaded(Command.Definition command, Draft draft) {
    if (!Dependents.cascades(command)) {
      return Stream.empty();
    }
    List<AuditEvent> events = new ArrayList<>();
    for (Table table : draft.tables.values()) {
      Table old = LogicalTable.formerly(table, draft.before.tables()).orElse(table);
      lostBetween(old.schema(), table.schema())
          .filter(it -> !command.equals(new Command.ChangeConstraints(table.id(), it)))
          .map(it -> AuditEvent.of("alter_table", table.name(), Constraints.words(it)))
          .forEach(it -> events.add(it.about(List.of(old.id()))));
    }
    return events.stream();
  }

  private static Stream<ConstraintChange> lostBetween(Schema old, Schema now) {
    return Stream.concat(
        old.constraints(Constraint.ForeignKey.class).stream()
            .filter(key -> now.constraint(key.name()).isEmpty())
            .map(key -> new ConstraintChange.Drop(key.name(), true)),
        now.columns().stream()
            .filter(
                it -> old.defaults().containsKey(it.id()) && !now.defaults().containsKey(it.id()))
            .map(it -> new ConstraintChange.SetDefault(it.name(), null, null)));
  }

  static AuditEvent truncation(Table table) {
    return AuditEvent.of(
        "truncate_history",
        table.name(),
        "the oldest readable delta is "
            + table.floor()
            + (table.history().tagged().isEmpty() ? "" : ", but for tagged ones"));
  }

  static AuditEvent about(Node node, String kind) {
    return AuditEvent.of(
        kind, node.name(), node.role() + " at " + node.address() + ", on " + node.machine());
  }

  /** Says from where on the numbers of a restored cluster are its own. */
  static AuditEvent restore(UUID original, long delta, UUID restored) {
    return AuditEvent.of(
        "restore",
        "cluster " + original,
        "deltas after %d are this cluster's own; it was restored from a backup, as cluster %s"
            .formatted(delta, restored));
  }

  private static Stream<AuditEvent> one(String kind, String object, String detail) {
    return Stream.of(AuditEvent.of(kind, object, detail));
  }

  private static String table(CatalogState state, int id) {
    return state.nameOf(Securable.table(id));
  }

  private static String definition(Command.CreateTable create) {
    return create.schema().columns().stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "(", "), "))
        + policies(create.hotFor(), create.retainFor(), create.passesTags());
  }

  private static String policies(
      @Nullable Age hotFor, @Nullable Age retainFor, boolean passesTags) {
    return "hot_history: "
        + Objects.toString(hotFor, "for ever")
        + ", retain_history: "
        + Objects.toString(retainFor, "for ever")
        + (passesTags ? ", keep_between_tags: false" : "");
  }

  private static String words(ColumnChange change) {
    return switch (change) {
      case ColumnChange.Add add -> "add column " + add.name() + " " + add.type();
      case ColumnChange.Redefine it ->
          "alter column " + it.name() + " to " + it.type() + (it.notNull() ? " not null" : "");
      case ColumnChange.Drop drop -> "drop column " + drop.name();
      case ColumnChange.Rename rename -> "rename column " + rename.from() + " to " + rename.to();
    };
  }

  private static String words(Tag tag, CatalogState state) {
    String sealed = tag.seal() == null ? "" : ", sealed as " + tag.seal().receipt().hex() + ",";
    return tag.tables().stream()
        .map(id -> table(state, id))
        .collect(Collectors.joining(", ", "delta " + tag.delta() + sealed + " of ", ""));
  }

  private static String account(
      @Nullable Boolean superuser, boolean setsPassword, User.@Nullable Verifier verifier) {
    StringJoiner words = new StringJoiner(", ");
    if (superuser != null) {
      words.add(superuser ? "a superuser" : "not a superuser");
    }
    if (setsPassword) {
      words.add(verifier == null ? "no password" : "a new password");
    }
    return words.toString();
  }

  private static Stream<AuditEvent> grants(Command.Grant grant, CatalogState state) {
    String detail =
        grant.rights().stream().map(Right::name).collect(Collectors.joining(", "))
            + (grant.revoke() ? " from " : " to ")
            + String.join(", ", grant.users());
    return grant.things().stream()
        .map(
            thing ->
                AuditEvent.of(grant.revoke() ? "revoke" : "grant", state.nameOf(thing), detail));
  }
}
