package io.isochron.catalog.machine;

import static io.isochron.core.error.IsochronException.Field.CONSTRAINT;
import static io.isochron.core.error.IsochronException.Field.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.IngestLabels;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Open writes, and the tables, labels and streams that they hold. */
final class Writes {
  static final int MOST_LABEL_BYTES = 1024;
  static final Command.Claim NOTHING = new Command.Claim(List.of(), null, null, false);
  private static final int MOST_OPEN_WRITES = 100_000;
  private static final int MOST_OPEN_STREAMS = 10_000;

  private static final Comparator<Staged> BY_SHARD =
      Comparator.comparingInt(Staged::table).thenComparingInt(Staged::shard);

  private Writes() {}

  static void open(Draft draft, Boot sender, Command.Open open) {
    if (open.defines()) {
      requireMayDefine(draft, open.user(), open.claim());
    } else if (open.newTables() > 0) {
      draft.before.rights(open.user()).require(Right.CREATE, Securable.SCHEMA);
    } else if (open.claim().tables().isEmpty()
        && !draft.before.rights(open.user()).writesAnything()) {
      throw SqlState.NOT_PERMITTED.error(
          "permission denied; user \"%s\" needs the right WRITE on some table to open a write"
              .formatted(open.user()));
    }
    begin(draft, sender, open);
  }

  /** A user who has purged their last table may still learn that it was under this label. */
  private static void requireMayDefine(Draft draft, String user, Command.Claim claim) {
    Rights rights = draft.before.rights(user);
    String label = claim.label();
    if ((label != null || claim.shared())
        && !rights.writesAnything()
        && rights.creatableSchemas().isEmpty()
        && (label == null || draft.labelled(label).filter(rights::sees).isEmpty())) {
      rights.require(Right.CREATE, Securable.SCHEMA);
    }
  }

  static void holdLabel(Draft draft, Boot sender, Command.HoldLabel hold) {
    Command.Claim claim = new Command.Claim(List.of(), null, hold.label(), false);
    requireMayDefine(draft, hold.user(), claim);
    begin(draft, sender, new Command.Open(hold.user(), claim));
  }

  /** Its gateway has checked the right to read them. */
  static void holdTables(Draft draft, Boot sender, Command.HoldTables hold) {
    begin(draft, sender, new Command.Open(hold.user(), NOTHING, true));
    List<Integer> held = hold.tables();
    for (int id : held) {
      Table table = draft.livingTable(id);
      requireUnlocked(draft, table);
      draft.put(table.withLock(draft.index));
    }
    draft.put(draft.write(draft.index).withClaim(held, null, false));
  }

  static void begin(Draft draft, Boot sender, Command.Open open) {
    if (draft.writes.size() >= MOST_OPEN_WRITES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          MOST_OPEN_WRITES + " writes are open; end some, and retry");
    }
    showAlive(draft, sender);
    int first = open.newTables() > 0 ? draft.before.nextTableId(0) : 0;
    claim(
        draft,
        new OpenWrite(
            draft.index,
            sender,
            open.user(),
            null,
            draft.stamp,
            List.of(),
            false,
            Map.of(),
            List.of(),
            Map.of(),
            open.brief(),
            IntStream.range(first, first + open.newTables()).boxed().toList(),
            null,
            open.defines() ? Branch.EMPTY : null,
            Map.of(),
            List.of()),
        open.claim());
    admit(draft, draft.index, open.login());
    Actors.open(draft, draft.index, open.actor());
  }

  /** Lets a user work on a write of their role, which ends if they lose that. */
  static void admit(Draft draft, long id, @Nullable Login login) {
    if (login == null) {
      return;
    }
    OpenWrite write = draft.write(id);
    login.requireRole(write.user(), draft.before);
    draft.put(write.withLogin(login));
  }

  static void openLate(Draft draft, Boot sender, Command.OpenLate late) {
    Permits.requireSameUser(draft, late.open().user(), late.knownAt());
    open(draft, sender, late.open());
    for (int id : late.open().claim().tables()) {
      Table table = draft.table(id);
      // The gateway checked which changes are allowed on a state that may have been out of date.
      draft.before.rights(late.open().user()).require(Right.WRITE, table);
      requireStillMeant(draft.before, table, late);
      if (new Overtaking(table, late.since()).ofShards(~late.unread())) {
        throw SqlState.TABLE_BUSY
            .error(
                "table \"%s\" was taken meanwhile by the write of delta %d; retry"
                    .formatted(table.name(), table.lastDelta()))
            .with(TABLE, table.name());
      }
    }
  }

  /** Refuses a late write whose name for its table would no longer lead there. */
  private static void requireStillMeant(CatalogState state, Table table, Command.OpenLate late) {
    Rights rights = state.rights(late.open().user());
    String bare = state.access().bareName(table.name());
    if (!Namespace.isTemporary(table.name())
            && !rights.mayUse(state.access().schemaOf(table.name()))
        || late.passedOver().stream()
            .anyMatch(
                it -> rights.mayUse(it) && state.hasRelation(Namespace.storedName(it, bare)))) {
      throw SqlState.TABLE_BUSY.error(
          "the name \"%s\" no longer means the table that it did; retry".formatted(bare));
    }
  }

  /** A brief write stays so when it takes a table or a label. */
  static void extend(Draft draft, Command.Extend extend) {
    OpenWrite write = draft.write(extend.write());
    Command.Claim claim = extend.claim();
    if (write.branch() != null && claim.tables().isEmpty()) {
      requireMayDefine(draft, write.user(), claim);
    }
    claim(draft, claim.shared() || claim.equals(NOTHING) ? write.prolonged() : write, claim);
  }

  static void claim(Draft draft, OpenWrite write, Command.Claim claim) {
    Rights rights = draft.before.rights(write.user());
    // Nobody else can reach a table that is yet to be created.
    List<Integer> tables =
        claim.tables().stream()
            .filter(id -> draft.tables.containsKey(id) || !write.newTables().contains(id))
            .toList();
    tables.stream()
        .filter(id -> !needsNoRight(draft, rights, draft.table(id), write))
        .forEach(rights::requireAnyChange);
    String label = write.label();
    if (claim.label() != null && !claim.label().equals(label)) {
      label = claim.label();
      requireFreeLabel(draft, label, write.user());
    }
    Set<Integer> held = new LinkedHashSet<>(write.tables());
    Long readDelta = claim.readDelta();
    for (int id : tables) {
      Table table = draft.livingTable(id);
      if (held.add(id)) {
        requireUnlocked(draft, table);
        draft.put(table.withLock(write.id()));
      }
      if (readDelta != null) {
        table.requireUnchangedSince(readDelta);
      }
    }
    draft.put(write.withClaim(List.copyOf(held), label, write.shared() || claim.shared()));
  }

  /**
   * A session empties and discards its temporary tables, and a type's owner changes its columns.
   */
  private static boolean needsNoRight(Draft draft, Rights rights, Table table, OpenWrite write) {
    return refersToAny(table, write.tables())
        || (Namespace.isTemporary(table.name()) || EnumTypes.ownsAnyIn(draft, rights, table));
  }

  /** A write needs no right to take a table whose foreign key its changes to another may affect. */
  private static boolean refersToAny(Table table, List<Integer> held) {
    return !held.isEmpty()
        && table.schema().constraints(Constraint.ForeignKey.class).stream()
            .anyMatch(key -> key.parent() != table.id() && held.contains(key.parent()));
  }

  static void requireUnlocked(Draft draft, Table table) {
    if (table.lockedBy() != 0 && !draft.holds(table)) {
      throw busy("table \"%s\"".formatted(table.name()), draft.write(table.lockedBy()))
          .with(TABLE, table.name());
    }
  }

  /** A user is told nothing of a write that they may not see, nor that it was their own. */
  static void requireFreeLabel(Draft draft, @Nullable String label, String user) {
    if (label == null) {
      return;
    }
    if (label.getBytes(UTF_8).length > MOST_LABEL_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a label may take at most %d bytes".formatted(MOST_LABEL_BYTES));
    }
    Optional<DeltaRecord> committed = draft.labelled(label);
    Rights rights = draft.before.rights(user);
    IngestLabels.tableOf(draft.before, label).ifPresent(it -> rights.requireAnyChange(it.id()));
    Predicate<DeltaRecord> isShown = rights::seesLabel;
    if (committed.isPresent() && !isShown.test(committed.get())) {
      throw foreign(label);
    }
    if (committed.isPresent()) {
      throw SqlState.UNIQUE_VIOLATION
          .error(
              "label \"%s\" has already committed as delta %d"
                  .formatted(label, committed.get().delta()))
          .with(CONSTRAINT, "label");
    }
    for (OpenWrite other : draft.writes.values()) {
      if (label.equals(other.label())) {
        throw rights.sees(other) ? busy("label \"%s\"".formatted(label), other) : foreign(label);
      }
    }
  }

  private static IsochronException foreign(String label) {
    return SqlState.NOT_PERMITTED.error(
        "label \"%s\" is taken by another user's write; choose another".formatted(label));
  }

  static IsochronException busy(String what, OpenWrite holder) {
    return SqlState.TABLE_BUSY.error(
        "%s is held by write %d (user \"%s\", gateway %s, opened at %s); retry when it ends, or end it with cancel_write('%d')"
            .formatted(
                what,
                holder.id(),
                holder.user(),
                holder.gateway().node(),
                holder.openedAt(),
                holder.id()));
  }

  static void openStream(Draft draft, Boot sender, Command.OpenStream open) {
    openStream(draft, sender, open, draft.index);
  }

  /** A write that a user's other connections may work on. */
  static OpenWrite joinable(Draft draft, long id, String user) {
    OpenWrite write = draft.write(id);
    if (!write.user().equals(user)) {
      throw SqlState.NOT_PERMITTED.error(
          "write %d belongs to another user; join it as that user".formatted(write.id()));
    }
    if (!write.shared()) {
      throw SqlState.INVALID_PARAMETER.error(
          "write %d cannot be joined yet; read write_id() in it first".formatted(write.id()));
    }
    return write;
  }

  static void openStream(Draft draft, Boot sender, Command.OpenStream open, long stream) {
    OpenWrite write = joinable(draft, open.write(), open.user());
    if (write.streams().size() >= MOST_OPEN_STREAMS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a write may have at most %d streams at once".formatted(MOST_OPEN_STREAMS));
    }
    showAlive(draft, sender);
    claim(
        draft,
        write.withStreams(Draft.persistent(write.streams()).plus(stream, sender), write.staged()),
        new Command.Claim(open.tables(), open.readDelta(), null, true));
    admit(draft, write.id(), open.login());
    if (!open.ofOwner()) {
      Actors.join(draft, write.id(), open.actor(), open.login());
    }
  }

  static void closeStream(Draft draft, Boot sender, Command.CloseStream close) {
    OpenWrite write = draft.write(close.write());
    if (PartStreams.isPart(close.stream()) && !sender.equals(write.streams().get(close.stream()))) {
      throw WriteParts.overtaken(write, close.stream());
    }
    if (!sender.equals(write.streams().get(close.stream()))) {
      throw SqlState.INVALID_PARAMETER.error(
          "write %d has no open stream %d from %s"
              .formatted(write.id(), close.stream(), sender.node()));
    }
    if (write.patches().size() + close.patches().size() > Patch.MOST_IN_A_WRITE) {
      throw Patch.tooMany();
    }
    draft.put(
        write
            .withStreams(
                Draft.persistent(write.streams()).minus(close.stream()),
                sum(write.staged(), close.staged()))
            .withPatches(Draft.persistent(write.patches()).plusAll(close.patches())));
    if (PartStreams.isPart(close.stream())) {
      WriteParts.finish(draft, draft.write(write.id()), close.stream());
    }
  }

  /** One manifest for each shard that got anything, by table and shard. */
  static List<Staged> sum(List<Staged> some, List<Staged> others) {
    if (some.isEmpty() && isSummed(others)) {
      return others;
    }
    Map<Staged, Manifest> sums = new TreeMap<>(BY_SHARD);
    Stream.concat(some.stream(), others.stream())
        .filter(staged -> !staged.manifest().equals(Manifest.EMPTY))
        .forEach(staged -> sums.merge(staged, staged.manifest(), Manifest::plus));
    return sums.entrySet().stream()
        .map(sum -> new Staged(sum.getKey().table(), sum.getKey().shard(), sum.getValue()))
        .toList();
  }

  /** Most lists are, and every node runs every commit. */
  private static boolean isSummed(List<Staged> parts) {
    Staged last = null;
    for (Staged part : parts) {
      if (part.manifest().equals(Manifest.EMPTY)
          || last != null && BY_SHARD.compare(last, part) >= 0) {
        return false;
      }
      last = part;
    }
    return true;
  }

  /** Frees what a write holds. Unless the same entry commits it, that rolls it back. */
  static void end(Draft draft, OpenWrite write) {
    write.tables().forEach(id -> draft.put(draft.table(id).withLock(0)));
    draft.writes = draft.writes.minus(write.id());
  }

  /** Rolls back the writes that a run opened or streams to. */
  static void endThoseOf(Draft draft, Boot boot) {
    AdvisoryLocks.releaseThoseOf(draft, boot);
    for (OpenWrite write : draft.writes.values()) {
      if (write.gateway().equals(boot)) {
        end(draft, write);
      } else if (write.streams().containsValue(boot)) {
        WriteParts.loseStreamsOf(draft, write, boot);
      }
    }
  }

  /**
   * Rolls back the writes whose user is gone, or has lost their role or a right to change one of
   * their tables.
   */
  static void endUnpermitted(Draft draft) {
    CatalogState state = draft.state();
    for (OpenWrite write : state.writes().values()) {
      Rights rights = state.rights(write.user());
      Rights before = draft.before.rights(write.user());
      if (!rights.controls(write.user(), write.openedAt())
          || !write.logins().stream().allMatch(it -> it.mayTake(write.user(), state))
          || write.definitions().hasDefinitions() && hasLostPower(before, rights)
          || !write.tables().stream()
              .allMatch(
                  id ->
                      (!rights.changes(id).isEmpty()
                              || needsNoRight(draft, rights, draft.table(id), write))
                          && rights.changes(id).containsAll(before.changes(id)))) {
        end(draft, write);
      }
    }
  }

  /** Locks keep a definition's other rights, since those are on the things that it changes. */
  private static boolean hasLostPower(Rights before, Rights now) {
    return before.isSuperuser() && !now.isSuperuser()
        || !now.isSuperuser() && !now.creatableSchemas().containsAll(before.creatableSchemas());
  }

  /** A run that holds anything counts as up, so that its death is noticed and frees it again. */
  static void showAlive(Draft draft, Boot sender) {
    Nodes.mark(draft, sender, true);
  }
}
