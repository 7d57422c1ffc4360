package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.catalog.state.ClockReading;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.state.View;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The next state while one entry works on it. A refusal is thrown, and the draft thrown away. */
final class Draft {
  /** One member's damaged file. It must not pass for a refusal. */
  static final class HistoryUnreadable extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final IsochronException damage;

    HistoryUnreadable(IsochronException damage) {
      super(damage);
      this.damage = damage;
    }

    IsochronException damage() {
      return damage;
    }
  }

  final CatalogState before;
  final long index;

  /** In whole microseconds, and later than every earlier stamp whatever the clocks do. */
  final Instant stamp;

  final Recorder recorder;

  UUID clusterId;
  int formatVersion;
  PSortedMap<String, Node> nodes;
  PSortedMap<Integer, Table> tables;
  PSortedMap<String, List<Integer>> tableIds;
  PSortedMap<Long, OpenWrite> writes;
  PSortedMap<Long, Integer> stages;
  List<Long> recoveries;
  Lineage lineage;
  PSortedMap<String, Tag> tags;
  PSortedMap<String, View> views;
  Access access;
  PSortedMap<Securable, List<Comment>> comments;
  Site site;
  ClientSessions sessions;
  @Nullable ColdClaims coldClaims;
  Backlog backlog;
  Sequences sequences;
  PSortedMap<String, UserType> types;
  long lastFence;
  PSortedMap<String, NamedConsumer> consumers;
  LastIds lastIds;

  /** The number that the entry's command asks for, if any. */
  long answer;

  /** The sizes of schemas that the parts of one entry have measured. */
  IdentityHashMap<Table.Columns, Integer> schemaBytes = new IdentityHashMap<>(0);

  private final Labels labels;

  /** The open write whose branch this draft works on, or 0. */
  private long branchOf;

  private long decidedAt;
  private @Nullable DeltaRecord delta;
  private @Nullable Failure refusal;

  Draft(CatalogState state, long index, Instant time, Labels labels) {
    Instant earliest = state.stampedAt().plus(1, ChronoUnit.MICROS);
    this.before = state;
    this.index = index;
    this.stamp = time.isAfter(earliest) ? time.truncatedTo(ChronoUnit.MICROS) : earliest;
    this.labels = labels;
    recorder = new Recorder(state.audit());
    clusterId = state.clusterId();
    formatVersion = state.formatVersion();
    nodes = persistent(state.nodes());
    tables = persistent(state.tables());
    tableIds = persistent(state.tableIds());
    writes = persistent(state.writes());
    stages = persistent(state.stages());
    recoveries = state.recoveries();
    lineage = state.lineage();
    tags = persistent(state.tags());
    views = persistent(state.views());
    sequences = state.sequences();
    types = persistent(state.types());
    consumers = persistent(state.consumers());
    access = state.access();
    comments = persistent(state.comments());
    site = state.site();
    sessions = state.sessions();
    backlog = state.backlog();
    decidedAt = state.decidedAt();
    coldClaims = state.coldClaims();
    lastFence = state.lastFence();
    lastIds = state.lastIds();
  }

  /** A draft for the next part of the same entry. It knows the label that this one has used. */
  Draft next() {
    DeltaRecord made = delta;
    Labels earlier = labels;
    Draft next =
        new Draft(
            state(),
            index,
            stamp,
            made == null || made.label() == null
                ? earlier
                : label ->
                    label.equals(made.label()) ? Optional.of(made) : earlier.labelled(label));
    next.schemaBytes = schemaBytes;
    return next;
  }

  /**
   * A draft for one definition of an open write. Only its definitions and events are kept.
   *
   * @param seen the state as the write sees it, whose last delta is the write's own
   */
  Draft inBranchOf(long write, CatalogState seen) {
    Draft scratch = new Draft(seen, index, stamp, Labels.NONE);
    scratch.branchOf = write;
    scratch.schemaBytes = schemaBytes;
    return scratch;
  }

  long branchOf() {
    return branchOf;
  }

  boolean isInBranch() {
    return branchOf != 0;
  }

  /** Whether a table's lock is that of the write whose definitions this draft runs. */
  boolean holds(Table table) {
    return table.lockedBy() == branchOf;
  }

  /** Copies only the plain maps of a state that was just decoded. */
  static <K extends Comparable<K>, V> PSortedMap<K, V> persistent(Map<K, V> map) {
    return map instanceof PSortedMap<K, V> sorted ? sorted : TreePMap.from(map);
  }

  Node node(String name) {
    Node node = nodes.get(name);
    if (node == null) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "node \"%s\" is not a member of this cluster; check its name, or add it with `cluster add`"
              .formatted(name));
    }
    return node;
  }

  /** A table that has not been purged. */
  Table table(int id) {
    return table(tables, id);
  }

  static Table table(Map<Integer, Table> tables, int id) {
    Table table = tables.get(id);
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error(
          "table %d does not exist, or has been purged".formatted(id));
    }
    return table;
  }

  Table livingTable(int id) {
    Table table = table(id);
    if (table.droppedAt() != 0) {
      throw SqlState.UNDEFINED_TABLE.error(
          "table \"%s\" was dropped by delta %d".formatted(table.name(), table.droppedAt()));
    }
    return table;
  }

  OpenWrite write(long id) {
    OpenWrite write = writes.get(id);
    if (write == null) {
      throw SqlState.ROLLED_BACK.error("write %d is no longer open; start a new one".formatted(id));
    }
    return write;
  }

  Optional<DeltaRecord> labelled(String label) {
    try {
      return labels.labelled(label);
    } catch (IsochronException e) {
      throw new HistoryUnreadable(e);
    }
  }

  void put(Node node) {
    nodes = nodes.plus(node.name(), node);
  }

  void put(Table table) {
    tables = tables.plus(table.id(), table);
  }

  void put(OpenWrite write) {
    writes = writes.plus(write.id(), write);
  }

  void forgetNode(String name) {
    nodes = nodes.minus(name);
    Branches.endThosePlacedOn(this, name);
    backlog = backlog.without(name);
    recorder.left(name);
  }

  /** Makes this entry the supervisors' latest decision, if it was made knowing the one before. */
  void decide(long known) {
    if (known < decidedAt) {
      throw SqlState.ROLLED_BACK.error("a supervisor has released or moved something meanwhile");
    }
    decidedAt = index;
  }

  /**
   * Makes this entry the first of a stretch. Members that all start from old disks use a term and
   * an index again, and an entry without a time even gets the same stamp. Their clocks' scale is
   * new.
   */
  void beginStretch(Entry entry, boolean recovery) {
    ClockReading clocks = entry.clocks();
    boolean untimed = entry.time().isBefore(stamp);
    Instant mark = untimed && clocks != null ? clocks.scale() : stamp;
    lineage =
        lineage.plus(
            new Lineage.Stretch(
                entry.term(), index, mark, before.index(), before.lastDelta(), recovery));
  }

  /** What this entry must keep data apart by. */
  FailureDomains domains() {
    return FailureDomains.of(state());
  }

  /** The number that this entry's delta gets, if it makes one. */
  long nextDelta() {
    return isInBranch() ? before.lastDelta() : lineage.gaps().after(before.lastDelta());
  }

  void makeDelta(
      long write,
      @Nullable String label,
      String user,
      List<String> changed,
      long rows,
      @Nullable String fingerprint) {
    if (!LogZones.of(before).canCommit()) {
      throw SqlState.UNAVAILABLE.error(
          "a commit needs disks in two zones, but the catalog's members that are up are all in one, and nothing was saved; see sys.nodes");
    }
    recorder.committed(write, user);
    delta =
        new DeltaRecord(
            nextDelta(),
            stamp,
            write,
            label,
            user,
            changed,
            rows,
            fingerprint,
            null,
            recorder.actors(),
            0);
  }

  /** As {@link DeltaRecord#leavingOut}, for the delta that it has made. */
  void countLeftOut(long upserts, long counted) {
    if (upserts > 0) {
      delta = requireNonNull(delta).leavingOut(upserts, counted);
    }
  }

  /** Makes this entry a delta that changes no table, and whose number ends a gap. */
  void skipTo(long number, long confirmed, String kind) {
    lineage = lineage.plus(new DeltaGaps.Gap(confirmed, before.lastDelta(), number, stamp, null));
    delta = new DeltaRecord(number, stamp, 0, null, User.ADMIN, List.of(), 0, null, kind);
  }

  /** Gives the next delta at least this number. Until then the last one stays the latest. */
  void skipAtNextDelta(long number) {
    long last = before.lastDelta();
    if (number > nextDelta()) {
      lineage = lineage.plus(new DeltaGaps.Gap(last, last, number, stamp, stamp));
    }
  }

  /** Answers with a refusal, yet keeps what this entry has changed. */
  void refuseKeepingChanges(IsochronException error) {
    refusal = Failure.of(error);
  }

  Step finish() {
    CatalogState next = state();
    Outcome outcome = new Outcome(index, next.lastDelta(), refusal, false, answer);
    return new Step(
        next,
        outcome,
        delta == null
            ? List.of()
            : List.of(
                delta.ofKind(
                    recorder.kind().orElse(requireNonNullElse(delta.kind(), DeltaRecord.WRITE)))),
        recorder.events(stamp, next.lastDelta()));
  }

  /** The state as it stands so far. */
  CatalogState state() {
    long lastDelta = delta == null ? before.lastDelta() : delta.delta();
    return new CatalogState(
        index,
        clusterId,
        formatVersion,
        lastDelta,
        stamp,
        nodes,
        tables,
        tableIds,
        writes,
        stages,
        recoveries,
        tags,
        views,
        access,
        decidedAt,
        coldClaims,
        backlog,
        recorder.audit(writes, tables),
        lineage,
        comments,
        site,
        sessions,
        before.clocks(),
        sequences,
        types,
        lastFence,
        consumers,
        lastIds,
        ViewLives.formerAfter(this, lastDelta));
  }
}
