package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.NameLock;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * The definitions of open writes. Each runs once, under the usual rules, on the state as its write
 * sees it. The write's {@link Branch} keeps the difference, and its locks keep that valid until the
 * commit merges it.
 */
public final class Branches {
  /** A {@link Command.RewindBranch} carries the edits, and the log takes no entry of over 3 MB. */
  private static final int MOST_EDIT_BYTES = 2 << 20;

  /** A node that starts gets the whole state in one message. */
  private static final int MOST_BYTES_OF_ALL = 16 << 20;

  /** Roughly what the placement of 64 new shards takes, and a lock or an event beyond its text. */
  private static final int PLACEMENT_BYTES = 3000;

  private static final int ITEM_BYTES = 30;

  /** The first event of one of these kinds gives its kind to the write's delta. */
  private static final Set<String> KINDS_OF_DELTAS =
      Set.of("create_table", "drop_table", "purge_table", "alter_table", "alter_type");

  private static final Codec<Edits> EDITS = Codec.of(Edits.class);

  private Branches() {}

  /**
   * A state as an open write sees it. If the write's definitions make a delta, that is the last.
   * The state itself if the write has no definitions, or has ended.
   */
  public static CatalogState seenBy(CatalogState state, long write) {
    if (state.formatVersion() < Rules.VERSION) {
      return io.isochron.catalog.format4.Branches.seenBy(state, write);
    }
    OpenWrite open = state.writes().get(write);
    if (open == null || !open.definitions().hasDefinitions()) {
      return state;
    }
    boolean makesDelta = open.definitions().edits().makeDelta();
    return over(state, open.definitions(), makesDelta ? state.nextDelta() : state.lastDelta());
  }

  /**
   * A state with every table that a write may have rows for, under the columns that it gives them.
   * Those that it has dropped are still there.
   */
  public static CatalogState forStaging(CatalogState state, long write) {
    if (state.formatVersion() < Rules.VERSION) {
      return io.isochron.catalog.format4.Branches.forStaging(state, write);
    }
    OpenWrite open = state.writes().get(write);
    if (open == null || open.branch() == null) {
      return state;
    }
    Branch branch = open.definitions();
    PSortedMap<Integer, Table> tables = Draft.persistent(state.tables()).plusAll(branch.created());
    for (var edit : branch.edits().tables().entrySet()) {
      Table.Columns columns = edit.getValue().columns();
      if (columns != null) {
        tables =
            tables.plus(
                edit.getKey(), requireNonNull(tables.get(edit.getKey())).withColumns(columns));
      }
    }
    return state.withDefinitions(state.lastDelta(), tables, state.tags(), state.views(), state);
  }

  /** A table that rows may be staged for: a committed one, or one that an open write has made. */
  public static @Nullable Table findPlaced(CatalogState state, int id) {
    Table table = state.tables().get(id);
    return table != null
        ? table
        : state.writes().values().stream()
            .flatMap(write -> Stream.ofNullable(write.definitions().created().get(id)))
            .findAny()
            .orElse(null);
  }

  private static CatalogState over(CatalogState state, Branch branch, long lastDelta) {
    Draft draft = new Draft(state, state.index(), state.stampedAt(), Labels.NONE);
    draft.consumers =
        TreePMap.empty(); // So that a standby hides no truncation from the next edits.
    Diffs.apply(draft, branch);
    return state.withDefinitions(lastDelta, draft.tables, draft.tags, draft.views, draft.state());
  }

  static void define(Draft draft, Boot sender, Command.Define define) {
    OpenWrite write = own(draft, sender, define.write(), define.step());
    Branch branch = write.definitions();
    requireRoom(draft, branch);
    long ownDelta = draft.nextDelta();
    boolean makesDelta = branch.edits().makeDelta();
    CatalogState seen = over(draft.before, branch, ownDelta);
    Set<NameLock> locks = new LinkedHashSet<>(locksOfAbsent(seen, write, define.absent()));
    define
        .used()
        .forEach(it -> locks.add(new NameLock(NameLock.Kind.RELATION, it, NameLock.Mode.USE)));
    List<AuditEvent> events = new ArrayList<>();
    PSortedMap<Integer, Table> created = Draft.persistent(branch.created());
    for (Command.As part : define.parts()) {
      Command.Definition command = withOwnDelta(draft, part.command());
      requireNoStream(write, command);
      Draft scratch = draft.inBranchOf(write.id(), seen);
      Rules.run(scratch, sender, new Command.As(write.user(), command, part.knownAt()));
      Step step = scratch.finish();
      locks.addAll(NameLocks.between(seen, step.state()));
      locks.addAll(NameLocks.ofSettings(command, seen));
      step.events().forEach(event -> events.add(event.action()));
      for (int id : Diffs.removed(step.state().tables(), seen.tables())) {
        created = created.plus(id, scratch.table(id));
      }
      makesDelta |=
          !step.deltas().isEmpty()
              || command instanceof Command.CreateTag tag && tag.delta() == ownDelta;
      seen = step.state();
    }
    NameLocks.requireFree(draft.before, write.id(), locks);
    branch.locks().forEach(locks::remove);
    // No rollback takes back a counter or an id.
    draft.sequences = seen.sequences().withDefinitions(draft.sequences.byName());
    draft.lastIds = seen.lastIds();
    Edits edits = Diffs.between(draft.before, seen, makesDelta ? ownDelta : 0);
    put(
        draft,
        write,
        define.step(),
        edits,
        TreePVector.from(branch.locks()).plusAll(locks),
        TreePVector.from(branch.events()).plusAll(events),
        created);
    List<Integer> reshaped = reshaped(draft.before, edits);
    if (!write.tables().containsAll(reshaped)) {
      Writes.claim(draft, draft.write(write.id()), new Command.Claim(reshaped, null, null, false));
    }
  }

  /** A running stream would go on making rows for the columns that it began with. */
  private static void requireNoStream(OpenWrite write, Command.Definition command) {
    if (!write.streams().isEmpty()
        && (command instanceof Command.ChangeColumns
            || command instanceof Command.ChangeConstraints
            || command instanceof Command.RebuildTable)) {
      throw SqlState.OBJECT_IN_USE.error(
          "columns cannot change while a stream of write %d is running; let the joined connections finish first"
              .formatted(write.id()));
    }
  }

  /** The living tables that no other write may change before these edits commit. */
  static List<Integer> reshaped(CatalogState committed, Edits edits) {
    return edits.tables().entrySet().stream()
        .filter(it -> it.getValue().fate() != Edits.Fate.KEPT || it.getValue().columns() != null)
        .map(it -> committed.tables().get(it.getKey()))
        .filter(table -> table != null && table.droppedAt() == 0)
        .map(Table::id)
        .toList();
  }

  /** A user who could not create the name has nothing to keep it for. */
  private static List<NameLock> locksOfAbsent(
      CatalogState seen, OpenWrite write, List<String> names) {
    for (String name : names) {
      if (seen.hasRelation(name)) {
        throw SqlState.ROLLED_BACK.error(
            "\"%s\" has been created meanwhile; try again".formatted(name));
      }
    }
    List<String> creatable = seen.rights(write.user()).creatableSchemas();
    return names.stream()
        .filter(name -> creatable.contains(seen.access().schemaOf(name)))
        .map(name -> new NameLock(NameLock.Kind.RELATION, name, NameLock.Mode.EXCLUSIVE))
        .toList();
  }

  /** No number can name the write's own delta, since another write may yet get that number. */
  private static Command.Definition withOwnDelta(Draft draft, Command.Definition command) {
    if (command instanceof Command.CreateTag tag && tag.delta() == Command.CreateTag.OWN_DELTA) {
      return new Command.CreateTag(tag.name(), draft.nextDelta(), tag.tables(), tag.user());
    } else if (command instanceof Command.CreateTag tag) {
      draft.before.requireCommitted(tag.delta());
    } else if (command instanceof Command.RaiseFloor raise) {
      draft.before.requireCommitted(raise.floor());
    }
    return command;
  }

  static void rewind(Draft draft, Boot sender, Command.RewindBranch rewind) {
    OpenWrite write = own(draft, sender, rewind.write(), rewind.step());
    Branch branch = write.definitions();
    Branch.Mark to = rewind.to();
    if (to.locks() > branch.locks().size() || to.events() > branch.events().size()) {
      throw SqlState.INVALID_PARAMETER.error("a branch can only go back to where it has been");
    }
    put(
        draft,
        write,
        rewind.step(),
        to.edits(),
        TreePVector.from(branch.locks().subList(0, to.locks())),
        TreePVector.from(branch.events().subList(0, to.events())),
        branch.created());
    // What the branch had given up since the savepoint has kept nothing from other writes.
    Integrity.requireNoWorse(draft, seenBy(draft.state(), write.id()));
  }

  private static OpenWrite own(Draft draft, Boot sender, long id, long step) {
    OpenWrite write = draft.write(id);
    if (!write.gateway().equals(sender)) {
      throw SqlState.NOT_PERMITTED.error(
          "only %s, which opened write %d, may define anything in it"
              .formatted(write.gateway().node(), id));
    }
    if (step <= write.definitions().step()) {
      throw SqlState.ROLLED_BACK.error("write %d has gone on without this command".formatted(id));
    }
    return write;
  }

  private static void put(
      Draft draft,
      OpenWrite write,
      long step,
      Edits edits,
      List<NameLock> locks,
      List<AuditEvent> events,
      Map<Integer, Table> created) {
    long bytes =
        EDITS.inFormat(draft.formatVersion).encode(edits).length
            + PLACEMENT_BYTES
                * created.values().stream().mapToLong(Table::shardCount).sum()
                / Shards.DEFAULT
            + (long) ITEM_BYTES * locks.size()
            + events.stream().mapToLong(it -> ITEM_BYTES + it.detail().length()).sum();
    draft.put(write.withBranch(new Branch(step, edits, locks, events, created, bytes)));
  }

  /** Asked before a statement, so that one of any size can run by itself. */
  private static void requireRoom(Draft draft, Branch branch) {
    if (branch.bytes() > MOST_EDIT_BYTES
        && EDITS.inFormat(draft.formatVersion).encode(branch.edits()).length > MOST_EDIT_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "the definitions of one transaction may take at most 2 MB; commit some of them first");
    }
    long all = draft.writes.values().stream().mapToLong(it -> it.definitions().bytes()).sum();
    if (branch.hasDefinitions() && all > MOST_BYTES_OF_ALL) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "the definitions of all open transactions may take at most 16 MB; commit some of them first");
    }
  }

  /** Refuses a definition that has run outside any write, if it needs a name that a write holds. */
  static void requireNoConflict(Draft draft) {
    if (draft.before.writes().values().stream().anyMatch(it -> it.branch() != null)) {
      NameLocks.requireFree(draft.before, 0, NameLocks.between(draft.before, draft.state()));
    }
  }

  /** Commits a write whose definitions make no delta. */
  static void commitAlone(Draft draft, Boot sender, Command.CommitBranch commit) {
    OpenWrite write = Commits.end(draft, sender, commit.write());
    if (write.shared() || write.definitions().edits().makeDelta()) {
      throw SqlState.INVALID_PARAMETER.error(
          "write %d must commit as a delta".formatted(write.id()));
    }
    merge(draft, write);
  }

  /**
   * Makes the definitions of a write that is committing everyone's.
   *
   * @return the names of the tables that they create or drop, or whose columns they change
   */
  static List<String> merge(Draft draft, OpenWrite write) {
    Branch branch = write.definitions();
    if (!branch.hasDefinitions()) {
      return List.of();
    }
    Diffs.apply(draft, branch);
    ViewLives.dateFromCommit(draft, branch.edits());
    Counters.forgetUnused(draft);
    CatalogState merged = draft.state();
    List<String> names = new ArrayList<>();
    branch
        .edits()
        .tables()
        .forEach(
            (id, edit) -> {
              Table old = draft.before.tables().get(id);
              Table table = old != null ? old : requireNonNull(branch.created().get(id));
              if (edit.fate() == Edits.Fate.PURGED) {
                Tags.requireNoneBefore(merged, table, Long.MAX_VALUE);
                PendingChanges.letGo(draft, table, _ -> Long.MAX_VALUE);
              } else {
                Tags.requireNoneBefore(merged, table, edit.truncatedTo());
                Consumers.requireNonePassed(
                    draft, table, new Command.RaiseFloor(id, edit.truncatedTo()));
                place(draft, draft.table(id), table);
              }
              if (edit.fate() != Edits.Fate.KEPT || edit.columns() != null) {
                names.add(edit.fate() == Edits.Fate.KEPT ? edit.name() : table.name());
              }
            });
    Integrity.requireNoWorse(draft, merged);
    branch.edits().users().values().forEach(user -> dateFromCommit(draft, user));
    if (!names.isEmpty()) {
      Columns.requireRoom(draft);
    }
    Writes.endUnpermitted(draft);
    // Only the connection that opened a write can define anything in it.
    draft.recorder.actFor(write.actors().stream().limit(1).toList());
    for (AuditEvent event : branch.events()) {
      draft.recorder.add(write.user(), event, KINDS_OF_DELTAS.contains(event.kind()));
    }
    draft.recorder.actFor(write.actors());
    return names;
  }

  /** Finds holders for the engines that a table has gained. */
  private static void place(Draft draft, Table table, Table asPlaced) {
    if (table.copies().equals(asPlaced.copies())) {
      return;
    }
    try {
      List<String> engines = Tables.engines(draft, table.copies());
      draft.put(Tables.place(draft, table.withCopies(engines)));
    } catch (IsochronException e) {
      throw SqlState.ROLLED_BACK.error(
          "nodes have left since table \"%s\" was given its engines, and nothing was saved: %s"
              .formatted(table.name(), e.getMessage()));
    }
  }

  /** Rolls back the writes that have placed a new table on a node, since that has left. */
  static void endThosePlacedOn(Draft draft, String node) {
    for (OpenWrite write : draft.writes.values()) {
      if (write.definitions().created().values().stream()
          .flatMap(table -> table.shards().stream())
          .anyMatch(shard -> shard.holders().contains(node))) {
        Writes.end(draft, write);
      }
    }
  }

  /** An earlier user of the name could act until the commit, and none of that is the new one's. */
  private static void dateFromCommit(Draft draft, User user) {
    User old = draft.before.access().users().get(user.name());
    if (old == null || !old.createdAt().equals(user.createdAt())) {
      Access access = draft.access;
      User dated =
          new User(user.name(), draft.stamp, user.superuser(), user.verifier(), user.profile());
      draft.access = access.withUsers(Draft.persistent(access.users()).plus(user.name(), dated));
    }
  }
}
