package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right that each of a user's commands needs. It is checked in the entry that acts, so no
 * revoke can come between the two.
 */
final class Permits {
  private Permits() {}

  static void require(Draft draft, Command.As as) {
    requireSameUser(draft, as.user(), as.knownAt());
    if (dropsOnlyTemporary(draft, as.command())) {
      return;
    }
    Rights rights = draft.before.rights(as.user());
    switch (as.command()) {
      case Command.CreateSchema it -> {
        rights.require(Right.CREATE, Securable.SCHEMA);
        Namespaces.requireOpensNoHistory(draft, rights, it.name());
        if (!it.owner().equals(as.user())) {
          rights.requireSuperuser("create a schema for another user");
        }
      }
      case Command.DropSchema it -> rights.require(Right.OWNER, draft.access.schema(it.name()));
      case Command.CreateTable it -> rights.requireCreatable(it.name());
      case Command.DropTable drop -> rights.require(Right.OWNER, draft.table(drop.table()));
      case Command.ChangeColumns it -> rights.require(Right.OWNER, draft.table(it.table()));
      case Command.ChangeConstraints it -> {
        rights.require(Right.OWNER, draft.table(it.table()));
        if (it.change() instanceof ConstraintChange.Add(Constraint.ForeignKey key)) {
          rights.require(Right.OWNER, draft.table(key.parent()));
        } else if (it.change() instanceof ConstraintChange.Enforce on && on.enforced()) {
          int parent = Constraints.switchable(draft.table(it.table()), on.name()).parent();
          rights.require(Right.OWNER, draft.table(parent));
        }
      }
      case Command.RenameTable it -> {
        rights.require(Right.OWNER, draft.table(it.table()));
        rights.requireCreatable(it.name());
      }
      case Command.ChangeType it -> EnumTypes.requirePermitted(draft, rights, it);
      case Command.RebuildTable it -> rights.require(Right.OWNER, draft.table(it.table()));
      case Command.CreateSequence it -> rights.requireCreatable(it.name());
      case Command.AlterSequence it -> requireOwner(rights, it.known());
      case Command.DropSequences it ->
          it.names().forEach(name -> requireOwner(rights, SequenceRules.named(draft, name)));
      case Command.SetEngines set -> rights.require(Right.OWNER, draft.table(set.table()));
      case Command.SetPolicies set -> rights.require(Right.OWNER, draft.table(set.table()));
      case Command.RaiseFloor raise -> rights.require(Right.OWNER, draft.table(raise.table()));
      case Command.CreateTag create -> {
        create.tables().forEach(draft::table);
        requireForTag(rights, create);
      }
      case Command.DropTag drop -> {
        Tag tag = draft.before.tag(drop.name());
        if (!owns(draft, rights, tag.user(), tag.createdAt())) {
          rights.requireSuperuser("drop another user's tag");
        }
      }
      case Command.CreateIndex it -> rights.require(Right.OWNER, draft.table(it.table()));
      case Command.DropIndexes drop ->
          drop.names().forEach(name -> rights.require(Right.OWNER, draft.before.indexed(name)));
      case Command.CreateView create -> {
        rights.requireCreatable(create.view().name());
        views(draft, List.of(create.view().name()))
            .forEach(old -> rights.require(Right.OWNER, Securable.view(old.id())));
      }
      case Command.DropViews drop ->
          views(draft, drop.names()).forEach(view -> requireDroppable(draft, rights, view));
      case Command.ChangeProfile change -> Profiles.requirePermit(rights, change);
      case Command.SetLimit _ -> rights.requireSuperuser("set or remove a role's limits");
      case Command.SetComment set -> rights.require(Right.OWNER, set.thing());
      case Command.CreateUser _ -> rights.requireSuperuser("create users");
      case Command.DropUsers drop -> {
        rights.requireSuperuser("drop users");
        if (drop.names().contains(as.user())) {
          throw SqlState.OBJECT_IN_USE.error("current user cannot be dropped");
        }
      }
      case Command.AlterUser alter -> {
        if (!alter.name().equals(as.user()) || alter.superuser() != null) {
          rights.requireSuperuser("alter a user, other than by setting their own password");
        }
      }
      case Command.Grant grant ->
          grant.things().forEach(thing -> rights.require(Right.OWNER, thing));
      case Command.SetOwner set -> {
        rights.require(Right.OWNER, set.thing());
        // A view reads as its owner, so handing one over would borrow the other's rights.
        if (set.thing().kind() == Securable.Kind.VIEW && !set.owner().equals(as.user())) {
          rights.requireSuperuser("give a view to another user");
        }
      }
    }
  }

  /** Only their own session can name temporary things, and it may discard them under any role. */
  private static boolean dropsOnlyTemporary(Draft draft, Command.Definition command) {
    return switch (command) {
      case Command.DropTable it -> Namespace.isTemporary(draft.table(it.table()).name());
      case Command.DropViews it -> it.names().stream().allMatch(Namespace::isTemporary);
      case Command.DropSequences it -> it.names().stream().allMatch(Namespace::isTemporary);
      default -> false;
    };
  }

  /** A column's sequence is a part of its table. */
  private static void requireOwner(Rights rights, Sequence sequence) {
    Sequence.Owner column = sequence.ownedBy();
    if (column == null || !rights.has(Right.OWNER, Securable.table(column.table()))) {
      rights.require(Right.OWNER, sequence.securable());
    }
  }

  /** Whether a user is, or is a member of, the very role that has owned a thing since a time. */
  static boolean owns(Draft draft, Rights rights, String owner, Instant since) {
    User role = draft.access.users().get(owner);
    return rights.controls(owner, since)
        || role != null && since.isAfter(role.createdAt()) && rights.actsFor(owner);
  }

  /** Refuses if the name has passed to another user since a state of this stamp. */
  static void requireSameUser(Draft draft, String name, @Nullable Instant knownAt) {
    User user = draft.access.users().get(name);
    if (user != null && knownAt != null && user.createdAt().isAfter(knownAt)) {
      throw SqlState.NOT_PERMITTED.error("user \"%s\" has been dropped".formatted(name));
    }
  }

  private static List<View> views(Draft draft, List<String> names) {
    return names.stream().filter(draft.views::containsKey).map(draft.views::get).toList();
  }

  /** A view keeps its tables and tags from being dropped, so their owners may drop it too. */
  private static void requireDroppable(Draft draft, Rights rights, View view) {
    if (view.allTables().noneMatch(id -> rights.has(Right.OWNER, Securable.table(id)))
        && view.tags().keySet().stream()
            .map(draft.before::tag)
            .noneMatch(tag -> owns(draft, rights, tag.user(), tag.createdAt()))) {
      rights.require(Right.OWNER, Securable.view(view.id()));
    }
  }

  static void requireForTag(Rights rights, Command.CreateTag create) {
    if (create.tables().isEmpty()) {
      rights.requireSuperuser("tag all tables; name your own with FOR TABLE");
    }
    create.tables().forEach(id -> rights.require(Right.OWNER, Securable.table(id)));
  }
}
