package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.pcollections.PSortedMap;

/** Who owns each table and view, and what they have granted. Neither takes a delta. */
final class Ownership {
  /** Pairs of a grantee and a thing. */
  private static final int MOST_GRANTS = 200_000;

  private Ownership() {}

  /** Gives a user what their command has just created. */
  static void adopt(Draft draft, Command.As as) {
    if (as.command() instanceof Command.CreateTable create) {
      int id = requireNonNull(draft.tableIds.get(create.name())).getLast();
      put(
          draft,
          Securable.table(id),
          Profiles.ofNew(draft, as.user(), Securable.table(id), create.name()));
    } else if (as.command() instanceof Command.CreateSequence create) {
      String owner =
          create.ownedBy() == null
              ? as.user()
              : draft.access.on(Securable.table(create.ownedBy().table())).owner();
      Securable sequence = SequenceRules.named(draft, create.name()).securable();
      put(draft, sequence, Profiles.ofNew(draft, owner, sequence, create.name()));
    } else if (as.command() instanceof Command.CreateView create) {
      Securable view = Securable.view(requireNonNull(draft.views.get(create.view().name())).id());
      Rights rights = draft.before.rights(as.user());
      // A view reads as its owner, so only one who acts for them may write its query.
      if (draft.before.views().containsKey(create.view().name())
          && (rights.isSuperuser() || rights.actsFor(draft.access.on(view).owner()))) {
        return;
      }
      put(
          draft,
          view,
          draft.before.views().containsKey(create.view().name())
              ? new Grants(as.user(), draft.access.on(view).given())
              : Profiles.ofNew(draft, as.user(), view, create.view().name()));
    }
  }

  /** Forgets the rights on the tables and views that this entry has removed. */
  static void forgetRemoved(Draft draft) {
    PSortedMap<Securable, Grants> grants = Draft.persistent(draft.access.grants());
    for (int id : draft.before.tables().keySet()) {
      grants = draft.tables.containsKey(id) ? grants : grants.minus(Securable.table(id));
    }
    for (View view : draft.before.views().values()) {
      grants =
          draft.views.containsKey(view.name()) ? grants : grants.minus(Securable.view(view.id()));
    }
    set(draft, grants);
  }

  static void forget(Draft draft, Securable thing) {
    set(draft, Draft.persistent(draft.access.grants()).minus(thing));
  }

  static void setOwner(Draft draft, Command.SetOwner set) {
    requireSame(draft, set.thing(), set.names());
    String owner = draft.access.user(set.owner()).name();
    put(draft, set.thing(), new Grants(owner, draft.access.on(set.thing()).given()));
    for (Sequence sequence : draft.sequences.byName().values()) {
      if (set.thing().kind() == Securable.Kind.TABLE && sequence.belongsTo(set.thing().id())) {
        put(
            draft,
            sequence.securable(),
            new Grants(owner, draft.access.on(sequence.securable()).given()));
      }
    }
    Writes.endUnpermitted(draft);
  }

  static void grant(Draft draft, Command.Grant grant) {
    grant.users().stream().filter(it -> !it.equals(User.PUBLIC)).forEach(draft.access::user);
    long count = draft.access.grants().values().stream().mapToLong(it -> it.given().size()).sum();
    long added = (long) grant.things().size() * grant.users().size();
    if ((grant.revoke() ? 0 : count) + added > MOST_GRANTS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "there can be at most %d grants; revoke some, or grant to PUBLIC".formatted(MOST_GRANTS));
    }
    for (Securable thing : grant.things()) {
      requireSame(draft, thing, grant.names());
      Grants old = draft.access.on(thing);
      PSortedMap<String, List<Right>> given = Draft.persistent(old.given());
      for (String user : grant.users()) {
        List<Right> rights =
            changed(given.getOrDefault(user, List.of()), grant.revoke(), grant.rights(), thing);
        given = rights.isEmpty() ? given.minus(user) : given.plus(user, rights);
      }
      put(draft, thing, new Grants(old.owner(), given));
    }
    if (grant.revoke()) {
      Writes.endUnpermitted(draft);
    }
  }

  static void requireSame(Draft draft, Securable thing, Map<Securable, String> names) {
    String name = draft.before.nameOf(thing);
    String meant = names.getOrDefault(thing, name);
    if (!meant.equals(name)) {
      throw SqlState.ROLLED_BACK.error(
          "\"%s\" has been dropped meanwhile; try again".formatted(meant));
    }
  }

  static List<Right> changed(List<Right> held, boolean revoke, List<Right> named, Securable thing) {
    Set<Right> rights = EnumSet.noneOf(Right.class);
    held.forEach(right -> rights.addAll(right.parts()));
    for (Right right : named) {
      if (revoke) {
        rights.removeAll(right.parts());
      } else {
        rights.addAll(right.parts());
      }
    }
    if (thing.equals(Securable.SCHEMA)) {
      rights.remove(Right.USAGE);
    } else if (thing.kind() == Securable.Kind.VIEW) {
      rights.removeAll(Right.CHANGES);
      rights.remove(Right.AUDIT);
    } else if (rights.containsAll(Right.CHANGES)) {
      rights.removeAll(Right.CHANGES);
      rights.add(Right.WRITE);
    }
    return List.copyOf(rights);
  }

  static void put(Draft draft, Securable thing, Grants grants) {
    set(draft, Draft.persistent(draft.access.grants()).plus(thing, grants));
  }

  private static void set(Draft draft, Map<Securable, Grants> grants) {
    draft.access = draft.access.withGrants(grants);
  }
}
