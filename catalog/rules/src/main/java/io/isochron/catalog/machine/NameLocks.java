package io.isochron.catalog.machine;

import static io.isochron.catalog.state.NameLock.Kind.RELATION;
import static io.isochron.catalog.state.NameLock.Kind.SCHEMA;
import static io.isochron.catalog.state.NameLock.Kind.TAG;
import static io.isochron.catalog.state.NameLock.Kind.USER;
import static io.isochron.catalog.state.NameLock.Mode.ALTER;
import static io.isochron.catalog.state.NameLock.Mode.EXCLUSIVE;
import static io.isochron.catalog.state.NameLock.Mode.USE;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.ProfileChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.NameLock;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The locks that definitions need. They follow from what a definition has changed, and not from its
 * kind, so what it drops by cascade is covered too.
 */
public final class NameLocks {
  /** A refusal names its holder as a constraint: this, and then the write's id. */
  private static final String HELD_BY = "write_";

  private final CatalogState before;
  private final CatalogState after;
  private final Set<NameLock> locks = new LinkedHashSet<>();

  private NameLocks(CatalogState before, CatalogState after) {
    this.before = before;
    this.after = after;
  }

  /** The locks of the definitions that lead from one state to another. */
  static Set<NameLock> between(CatalogState before, CatalogState after) {
    NameLocks needed = new NameLocks(before, after);
    needed.addTables();
    needed.addViews();
    needed.addSequences();
    needed.addTypes();
    needed.addTags();
    needed.addUsers();
    needed.addGrants();
    needed.addSchemas();
    return needed.locks;
  }

  /**
   * The locks on what a definition sets, though that has the wanted value already. Another write
   * could otherwise commit a different value first, which would then outlast this one's commit.
   */
  static Set<NameLock> ofSettings(Command.Definition command, CatalogState state) {
    NameLocks needed = new NameLocks(state, state);
    switch (command) {
      case Command.SetEngines it -> needed.alter(Securable.table(it.table()));
      case Command.SetPolicies it -> needed.alter(Securable.table(it.table()));
      case Command.SetOwner it -> needed.alter(it.thing());
      case Command.Grant it -> {
        it.things().forEach(needed::alter);
        it.users().forEach(user -> needed.add(USER, user, USE));
      }
      case Command.SetComment it -> needed.alter(it.thing());
      case Command.ChangeProfile it -> {
        needed.add(USER, it.user(), ALTER);
        Profiles.otherUser(it.change()).ifPresent(other -> needed.add(USER, other, ALTER));
        if (it.change() instanceof ProfileChange.GrantByDefault(_, var grant)
            && grant.schema() != null) {
          needed.add(SCHEMA, grant.schema(), USE);
        }
      }
      case Command.SetLimit it -> needed.add(USER, it.user(), ALTER);
      case Command.AlterUser it -> needed.add(USER, it.name(), ALTER);
      case Command.AlterSequence _,
          Command.ChangeColumns _,
          Command.ChangeConstraints _,
          Command.ChangeType _,
          Command.CreateIndex _,
          Command.CreateSchema _,
          Command.CreateSequence _,
          Command.CreateTable _,
          Command.CreateTag _,
          Command.CreateUser _,
          Command.CreateView _,
          Command.DropIndexes _,
          Command.DropSchema _,
          Command.DropSequences _,
          Command.DropTable _,
          Command.DropTag _,
          Command.DropUsers _,
          Command.DropViews _,
          Command.RaiseFloor _,
          Command.RebuildTable _,
          Command.RenameTable _ -> {}
    }
    return needed.locks;
  }

  /** Refuses with {@code TABLE_BUSY} if any write but {@code own} has a conflicting lock. */
  static void requireFree(CatalogState state, long own, Collection<NameLock> wanted) {
    Map<String, List<NameLock>> byName =
        wanted.stream().collect(Collectors.groupingBy(NameLock::name));
    for (OpenWrite other : state.writes().values()) {
      for (NameLock held : other.id() == own ? List.<NameLock>of() : other.definitions().locks()) {
        if (byName.getOrDefault(held.name(), List.of()).stream()
            .anyMatch(it -> it.kind() == held.kind() && held.conflictsWith(it.mode()))) {
          throw Writes.busy("the name \"%s\"".formatted(held.name()), other)
              .with(IsochronException.Field.CONSTRAINT, HELD_BY + other.id());
        }
      }
    }
  }

  /** The same if such a write is creating, reshaping or dropping a relation. */
  public static void requireSettled(CatalogState state, long own, String relation) {
    requireFree(state, own, List.of(new NameLock(RELATION, relation, USE)));
  }

  /** The write whose lock on a name an error reports, if it is such a refusal. */
  public static OptionalLong holder(IsochronException error) {
    String constraint = error.fields().getOrDefault(IsochronException.Field.CONSTRAINT, "");
    return error.state() == SqlState.TABLE_BUSY && constraint.startsWith(HELD_BY)
        ? OptionalLong.of(Long.parseLong(constraint.substring(HELD_BY.length())))
        : OptionalLong.empty();
  }

  private void add(NameLock.Kind kind, String name, NameLock.Mode mode) {
    locks.add(new NameLock(kind, name, mode));
  }

  private void alter(Securable thing) {
    add(thing.kind() == Securable.Kind.SCHEMA ? SCHEMA : RELATION, after.nameOf(thing), ALTER);
  }

  /** Comes last. A name's schema may be one that another write is creating. */
  private void addSchemas() {
    for (NameLock lock : List.copyOf(locks)) {
      int dot = lock.name().indexOf('.');
      if (lock.kind() == RELATION && dot > 0) {
        add(SCHEMA, lock.name().substring(0, dot), USE);
      }
    }
    Diffs.changed(before.access().schemas(), after.access().schemas())
        .keySet()
        .forEach(name -> add(SCHEMA, name, EXCLUSIVE));
  }

  private void addTables() {
    for (Table table : after.tables().values()) {
      Table old = before.tables().get(table.id());
      if (old == null || Diffs.isReshaped(old, table)) {
        add(RELATION, table.name(), EXCLUSIVE);
        add(RELATION, (old == null ? table : old).name(), EXCLUSIVE);
        addNewKey(table, old);
        EnumTypes.usedBy(table).forEach(type -> add(RELATION, type.name(), USE));
      } else if (Diffs.hasOtherOptions(old, table)) {
        add(RELATION, table.name(), ALTER);
      } else {
        continue;
      }
      table.schema().defaults().values().stream()
          .flatMap(it -> it.expression().sequences().values().stream())
          .flatMap(id -> after.sequences().find(id).stream())
          .forEach(sequence -> add(RELATION, sequence.name(), USE));
      List<Index> oldIndexes = old == null ? List.of() : old.indexes();
      addIndexes(table.indexes(), oldIndexes);
      addIndexes(oldIndexes, table.indexes());
    }
    for (int id : Diffs.removed(before.tables(), after.tables())) {
      Table purged = requireNonNull(before.tables().get(id));
      add(RELATION, purged.name(), EXCLUSIVE);
      addIndexes(purged.indexes(), List.of());
    }
  }

  /** A primary key's index has a name among those of the relations. */
  private void addNewKey(Table table, @Nullable Table old) {
    for (Constraint.PrimaryKey key : table.schema().constraints(Constraint.PrimaryKey.class)) {
      if ((old == null || old.schema().constraint(key.name()).isEmpty())) {
        String schema = after.access().schemaOf(table.name());
        add(RELATION, Namespace.storedName(schema, key.name()), EXCLUSIVE);
      }
    }
  }

  private void addIndexes(List<Index> indexes, List<Index> except) {
    indexes.stream()
        .filter(index -> !except.contains(index))
        .forEach(index -> add(RELATION, index.name(), EXCLUSIVE));
  }

  private void addSequences() {
    Map<String, Sequence> old = before.sequences().byName();
    Map<String, Sequence> now = after.sequences().byName();
    Diffs.removed(old, now).forEach(name -> add(RELATION, name, EXCLUSIVE));
    for (Sequence sequence : Diffs.changed(old, now).values()) {
      add(RELATION, sequence.name(), EXCLUSIVE);
      if (sequence.ownedBy() != null) {
        // It must have its table's owner, so that may not change meanwhile.
        Sequence was = old.get(sequence.name());
        boolean joins = (was == null || !sequence.ownedBy().equals(was.ownedBy()));
        add(
            RELATION,
            after.nameOf(Securable.table(sequence.ownedBy().table())),
            joins ? ALTER : USE);
      }
    }
  }

  private void addTypes() {
    Diffs.removed(before.types(), after.types()).forEach(name -> add(RELATION, name, EXCLUSIVE));
    Diffs.changed(before.types(), after.types())
        .keySet()
        .forEach(name -> add(RELATION, name, EXCLUSIVE));
  }

  private void addViews() {
    Diffs.removed(before.views(), after.views()).forEach(name -> add(RELATION, name, EXCLUSIVE));
    for (View view : Diffs.changed(before.views(), after.views()).values()) {
      add(RELATION, view.name(), EXCLUSIVE);
      view.allTables().forEach(id -> add(RELATION, after.nameOf(Securable.table(id)), USE));
      view.views().keySet().forEach(name -> add(RELATION, name, USE));
      view.types().forEach(name -> add(RELATION, name, USE));
      view.sequences().values().stream()
          .flatMap(id -> after.sequences().find(id).stream())
          .forEach(sequence -> add(RELATION, sequence.name(), USE));
      view.tags().keySet().forEach(name -> add(TAG, name, USE));
    }
  }

  /** A tag needs no lock on its tables, since it keeps them from the moment that it is made. */
  private void addTags() {
    Diffs.removed(before.tags(), after.tags()).forEach(name -> add(TAG, name, EXCLUSIVE));
    Diffs.changed(before.tags(), after.tags())
        .forEach(
            (name, tag) -> {
              add(TAG, name, EXCLUSIVE);
              add(USER, tag.user(), USE);
            });
  }

  private void addUsers() {
    Map<String, User> old = before.access().users();
    Diffs.removed(old, after.access().users()).forEach(name -> add(USER, name, EXCLUSIVE));
    Diffs.changed(old, after.access().users())
        .keySet()
        .forEach(name -> add(USER, name, old.containsKey(name) ? ALTER : EXCLUSIVE));
  }

  /** The rights on a thing go only with the thing, which is locked for that. */
  private void addGrants() {
    Diffs.changed(before.access().grants(), after.access().grants()).forEach(this::addGrants);
  }

  private void addGrants(Securable thing, Grants grants) {
    alter(thing);
    add(USER, grants.owner(), USE);
    Diffs.changed(before.access().on(thing).given(), grants.given())
        .keySet()
        .forEach(grantee -> add(USER, grantee, USE));
  }
}
