package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog knows after one log entry, but for its history of deltas and labels.
 *
 * @param index that entry's place in the log; entries that change nothing make no new state
 * @param stampedAt the latest time on any entry so far; later commits are stamped later
 * @param tableIds for each name, the tables whose last name it is or was
 * @param stages for each committed write whose stage is still needed, how many shards need it
 * @param recoveries for each recovery of the catalog, oldest first, the last delta that it kept
 * @param decidedAt the index of the last entry in which a supervisor released stages or moved
 *     copies
 * @param coldClaims null until the cluster first uses a cold store
 * @param lastFence the index of the last {@code NoteFence}, or 0
 */
public record CatalogState(
    long index,
    UUID clusterId,
    int formatVersion,
    long lastDelta,
    Instant stampedAt,
    Map<String, Node> nodes,
    Map<Integer, Table> tables,
    Map<String, List<Integer>> tableIds,
    Map<Long, OpenWrite> writes,
    Map<Long, Integer> stages,
    List<Long> recoveries,
    Map<String, Tag> tags,
    Map<String, View> views,
    Access access,
    @Since(2) long decidedAt,
    @Since(2) @Nullable ColdClaims coldClaims,
    @Since(2) Backlog backlog,
    @Since(2) Audit audit,
    @Since(2) Lineage lineage,
    @Since(3) Map<Securable, List<Comment>> comments,
    @Since(3) Site site,
    @Since(3) ClientSessions sessions,
    @Since(3) ClockDoubts clocks,
    @Since(3) Sequences sequences,
    @Since(3) Map<String, UserType> types,
    @Since(3) long lastFence,
    @Since(3) Map<String, NamedConsumer> consumers,
    @Since(4) LastIds lastIds,
    @Since(4) List<FormerView> formerViews) {

  public CatalogState {
    if (backlog.bytes().isEmpty() && !stages.isEmpty()) {
      backlog = Backlog.of(tables.values());
    }
    if (lineage.stretches().isEmpty() && !recoveries.isEmpty()) {
      lineage = Lineage.ofFormat1(recoveries);
    }
  }

  /** Before the entry that forms the cluster. */
  public static final CatalogState UNFORMED =
      new CatalogState(
          0,
          new UUID(0, 0),
          0,
          0,
          Instant.EPOCH,
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          Map.of(),
          Access.INITIAL,
          0,
          null,
          Backlog.NONE,
          Audit.NONE,
          Lineage.NONE,
          Map.of(),
          Site.PRIMARY,
          ClientSessions.NONE,
          ClockDoubts.NONE,
          Sequences.NONE,
          Map.of(),
          0,
          Map.of(),
          LastIds.NONE,
          List.of());

  /** The table that had this name at a delta. */
  public Optional<Table> table(String name, long delta) {
    for (int id : tableIds.getOrDefault(name, List.of())) {
      Table table = tables.get(id);
      if (table != null && table.existsAt(delta) && table.nameAt(delta).equals(name)) {
        return Optional.of(table);
      }
    }
    return delta >= lastDelta
        ? Optional.empty()
        : tables.values().stream()
            .filter(it -> it.existsAt(delta) && it.nameAt(delta).equals(name))
            .findAny();
  }

  /** The table that had a name at a delta, or else that lost it by that delta. */
  public Optional<Table> tableAround(String name, long delta) {
    return table(name, delta).or(() -> table(name, delta - 1));
  }

  /**
   * The id of the next table that is created with the commit of an open write, or 0 if that has
   * none left. For write 0, that of any other.
   */
  public int nextTableId(long write) {
    List<Integer> used = tableIds.values().stream().flatMap(List::stream).toList();
    if (write != 0) {
      OpenWrite open = writes.get(write);
      return open == null
          ? 0
          : open.newTables().stream().filter(id -> !used.contains(id)).findFirst().orElse(0);
    }
    // The ids of purged tables stay listed under their names, so none is given out twice.
    Stream<Integer> setAside = writes.values().stream().flatMap(open -> open.newTables().stream());
    return 1 + Stream.concat(used.stream(), setAside).max(Integer::compare).orElse(0);
  }

  /**
   * This state with other definitions, and the names of tables, the rights and the comments of
   * another.
   */
  public CatalogState withDefinitions(
      long newLastDelta,
      Map<Integer, Table> newTables,
      Map<String, Tag> newTags,
      Map<String, View> newViews,
      CatalogState other) {
    return new CatalogState(
        index,
        clusterId,
        formatVersion,
        newLastDelta,
        stampedAt,
        nodes,
        newTables,
        other.tableIds,
        writes,
        stages,
        recoveries,
        newTags,
        newViews,
        other.access,
        decidedAt,
        coldClaims,
        backlog,
        audit,
        lineage,
        other.comments,
        site,
        sessions,
        clocks,
        other.sequences,
        other.types,
        lastFence,
        consumers,
        lastIds,
        other.formerViews);
  }

  public CatalogState withClocks(ClockDoubts doubts) {
    return new CatalogState(
        index,
        clusterId,
        formatVersion,
        lastDelta,
        stampedAt,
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
        audit,
        lineage,
        comments,
        site,
        sessions,
        doubts,
        sequences,
        types,
        lastFence,
        consumers,
        lastIds,
        formerViews);
  }

  /** For a state from which a cluster is about to start. */
  public CatalogState withCounters(Map<Integer, Sequences.Counter> moved) {
    Map<Integer, Sequences.Counter> counters = new TreeMap<>(sequences.counters());
    counters.putAll(moved);
    return new CatalogState(
        index,
        clusterId,
        formatVersion,
        lastDelta,
        stampedAt,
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
        audit,
        lineage,
        comments,
        site,
        sessions,
        clocks,
        sequences.withCounters(counters),
        types,
        lastFence,
        consumers,
        lastIds,
        formerViews);
  }

  /** The table that has an index of this name. */
  public Optional<Table> findIndexed(String index) {
    return tables.values().stream()
        .filter(table -> table.indexes().stream().anyMatch(it -> it.name().equals(index)))
        .findFirst();
  }

  /** The same, or an error. */
  public Table indexed(String index) {
    return findIndexed(index)
        .orElseThrow(
            () -> SqlState.UNDEFINED_OBJECT.error("index \"%s\" does not exist".formatted(index)));
  }

  /** The name under which a table has the index of one of its constraints. */
  public String indexName(Table table, Constraint constraint) {
    return Namespace.storedName(access.schemaOf(table.name()), constraint.name());
  }

  /** Whether a gateway must see a table's rows to check a constraint, its own or another's. */
  public boolean checksRowsOf(Table table) {
    return table.schema().enforced().stream().anyMatch(it -> !(it instanceof Constraint.PrimaryKey))
        || !Reference.to(table.id(), tables.values()).isEmpty();
  }

  /** Whether a living table, a view, a sequence or an index has this name. */
  public boolean hasRelation(String name) {
    return table(name, lastDelta).isPresent()
        || views.containsKey(name)
        || sequences.byName().containsKey(name)
        || findIndexed(name).isPresent();
  }

  /** The stored names of the things that keep their schemas from being dropped. */
  public Stream<String> namesInSchemas() {
    return Stream.of(
            tables.values().stream().filter(it -> it.droppedAt() == 0).map(Table::name),
            views.keySet().stream(),
            sequences.byName().keySet().stream(),
            types.keySet().stream())
        .flatMap(names -> names);
  }

  /** Whether every read of a table by a user gives the same here as in another state. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  public boolean readsAs(CatalogState other) {
    return lastDelta == other.lastDelta
        && access == other.access
        && site.takesWrites() == other.site.takesWrites()
        && recoveries == other.recoveries
        && lastFence == other.lastFence
        && MapChanges.areNone(tableIds, other.tableIds)
        && formerViews == other.formerViews
        && MapChanges.areNone(tags, other.tags)
        && MapChanges.areNone(views, other.views)
        && MapChanges.areNone(types, other.types)
        && sequences.byName().equals(other.sequences.byName())
        && (tables == other.tables || differOnlyInLocksAndShards(tables, other.tables));
  }

  /** Within one delta a shard changes only in where its rows are, which each copy checks itself. */
  private static boolean differOnlyInLocksAndShards(
      Map<Integer, Table> these, Map<Integer, Table> those) {
    boolean[] differ = {false};
    MapChanges.visit(
        these,
        those,
        (_, table, other) ->
            differ[0] |=
                table == null
                    || other == null
                    || !table.equals(other.withLock(table.lockedBy()).withShards(table.shards())));
    return !differ[0];
  }

  /** What the user of this name may do and see. */
  public Rights rights(String user) {
    return new Rights(this, user);
  }

  /** The name of something that has rights, or an error if it is gone. */
  public String nameOf(Securable thing) {
    return findName(thing)
        .orElseThrow(
            () -> SqlState.UNDEFINED_TABLE.error("the relation has been dropped meanwhile"));
  }

  /** The same, or nothing if it is gone. */
  public Optional<String> findName(Securable thing) {
    return switch (thing.kind()) {
      case SCHEMA ->
          Stream.concat(Stream.of(Namespace.PUBLIC), access.schemas().keySet().stream())
              .filter(name -> access.findSchemaWithRights(name).equals(Optional.of(thing)))
              .findAny();
      case TABLE -> Optional.ofNullable(tables.get(thing.id())).map(Table::name);
      case SEQUENCE -> sequences.find(thing.id()).map(Sequence::name);
      case VIEW ->
          views.values().stream().filter(it -> it.id() == thing.id()).map(View::name).findAny();
    };
  }

  /**
   * The last delta that the latest recovery kept, or 0. Stages up to it may be gone though they
   * count as pending, since the entries that released them may be lost.
   */
  public long lastRecovery() {
    return recoveries.isEmpty() ? 0 : recoveries.getLast();
  }

  /** The last of its deltas that a state of another lineage may have too. */
  public long lastDeltaSharedWith(Lineage other) {
    return Math.min(lastDelta, lineage.lastSharedDelta(other));
  }

  /** The numbers up to {@link #lastDelta} that name no delta. */
  public DeltaGaps gaps() {
    return lineage.gaps();
  }

  /** The number that the next delta will get. */
  public long nextDelta() {
    return gaps().after(lastDelta);
  }

  /** Refuses a number that does not name one committed state. Every delta from a user must pass. */
  public void requireCommitted(long delta) {
    requireReached(delta);
    gaps().requireReadable(delta);
  }

  /** Refuses a number that is yet to come. A mark in a table's history may lie in a gap. */
  public void requireReached(long delta) {
    if (delta < 0 || delta > lastDelta) {
      throw SqlState.INVALID_PARAMETER.error(
          "delta %d does not exist; the latest is %d".formatted(delta, lastDelta));
    }
  }

  /** The enum type of this name, or an error. */
  public UserType type(String name) {
    UserType type = types.get(name);
    if (type == null) {
      throw SqlState.UNDEFINED_OBJECT.error("type \"%s\" does not exist".formatted(name));
    }
    return type;
  }

  /** The consumer of this name, or an error. */
  public NamedConsumer consumer(String name) {
    NamedConsumer consumer = consumers.get(name);
    if (consumer == null) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "consumer \"%s\" does not exist; see sys.consumers".formatted(name));
    }
    return consumer;
  }

  /** The tag of this name, or an error. */
  public Tag tag(String name) {
    Tag tag = tags.get(name);
    if (tag == null) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "tag \"%s\" does not exist; see sys.tags".formatted(name));
    }
    return tag;
  }

  /** The tag above which a table's floor may not rise. Those of open writes count too. */
  public Optional<Tag> oldestTag(int table) {
    Stream<Tag> uncommitted =
        writes.values().stream().flatMap(it -> it.definitions().edits().tags().values().stream());
    return Stream.concat(tags.values().stream(), uncommitted)
        .filter(tag -> tag.tables().contains(table))
        .min(Comparator.comparingLong(Tag::delta).thenComparing(Tag::name));
  }

  /**
   * Whether what was staged for a write can be thrown away: it has rolled back or been released.
   */
  public boolean isSpent(long write) {
    return write <= index && !writes.containsKey(write) && !stages.containsKey(write);
  }

  /** How many copies a node is to keep. */
  public long copiesOn(String node) {
    return tables.values().stream()
        .flatMap(table -> table.shards().stream())
        .filter(shard -> shard.holders().contains(node))
        .count();
  }

  /** Whether a table has been purged, as against not created yet. */
  public boolean isPurged(int table) {
    return !tables.containsKey(table)
        && tableIds.values().stream().anyMatch(ids -> ids.contains(table));
  }

  /** Whether a run is the latest of a node that is still a member. */
  public boolean isCurrent(Boot boot) {
    Node node = nodes.get(boot.node());
    return node != null && node.boot() == boot.index();
  }
}
