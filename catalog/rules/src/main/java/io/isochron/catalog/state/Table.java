package io.isochron.catalog.state;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a {@link LogicalTable}: its rows and columns from its creation or a rebuild
 * until the next.
 *
 * @param id never used again
 * @param schemas its columns from each delta on, oldest first; the first delta created the table
 * @param copies an engine's name for each copy that every shard should have in it
 * @param droppedAt the delta that dropped or rebuilt it, or 0
 * @param lastDelta the last delta that changed its rows or its columns
 * @param lockedBy the open write that holds it, or 0
 */
public record Table(
    int id,
    String name,
    List<Columns> schemas,
    List<String> copies,
    long droppedAt,
    long lastDelta,
    long lockedBy,
    TableHistory history,
    List<Shard> shards,
    @Since(2) List<Index> indexes,
    @Since(3) Origin origin,
    @Since(5) TableOptions options) {
  /** A table with no index. */
  public Table(
      int id,
      String name,
      List<Columns> schemas,
      List<String> copies,
      long droppedAt,
      long lastDelta,
      long lockedBy,
      TableHistory history,
      List<Shard> shards) {
    this(
        id,
        name,
        schemas,
        copies,
        droppedAt,
        lastDelta,
        lockedBy,
        history,
        shards,
        List.of(),
        Origin.NONE,
        TableOptions.NONE);
  }

  /**
   * The columns that a table has from one delta on.
   *
   * @param backfills for those that were added with a default, oldest first
   * @param idsUsed how many ids have been given out, counting columns that one delta both added and
   *     dropped; 0 if the table's schemas show them all
   */
  public record Columns(
      long since, Schema schema, List<Backfill> backfills, @Since(3) int idsUsed) {
    public Columns(long since, Schema schema, List<Backfill> backfills) {
      this(since, schema, backfills, 0);
    }

    /** The same columns under other constraints or defaults, from a delta on. */
    public Columns withSchema(long delta, Schema changed) {
      return new Columns(delta, changed, backfills, idsUsed);
    }

    /** The same columns, made by another delta. */
    public Columns renumbered(long delta) {
      List<Backfill> moved =
          backfills.stream()
              .map(it -> it.since() == since ? new Backfill(it.column(), delta, it.value()) : it)
              .toList();
      return new Columns(delta, schema, moved, idsUsed);
    }

    /** The ids of a batch of changes under these columns, ascending. */
    public int[] changeIds() {
      return ColumnIds.union(schema.valueIds(), ColumnIds.KEY, ColumnIds.OP);
    }

    /**
     * Changes with exactly these columns, though their write may have staged them before it altered
     * the table. A column that they lack gets the default that it was added with.
     */
    public Batch conform(Batch changes) {
      int[] ids = changeIds();
      if (Arrays.equals(ids, changes.ids())) {
        return changes;
      }
      Vector[] columns = Arrays.stream(ids).mapToObj(changes::column).toArray(Vector[]::new);
      Batch conformed = new Batch(changes.rows(), ids, columns);
      for (Backfill backfill : backfills) {
        if (!changes.has(backfill.column())) {
          Vector values = backfill.vector().select(new int[changes.rows()], changes.rows());
          conformed = conformed.with(backfill.column(), values);
        }
      }
      return conformed;
    }
  }

  public List<String> engines() {
    return copies.stream().distinct().toList();
  }

  public long createdAt() {
    return schemas.getFirst().since();
  }

  public boolean existsAt(long delta) {
    return createdAt() <= delta && (droppedAt == 0 || delta < droppedAt);
  }

  public Schema schema() {
    return schemas.getLast().schema();
  }

  public int shardCount() {
    return shards.size();
  }

  /** It never changes. */
  public Sharding sharding() {
    return schema().sharding();
  }

  /** Today's column of this name, or an error. */
  public Column column(String columnName) {
    return schema()
        .column(columnName)
        .orElseThrow(
            () ->
                SqlState.UNDEFINED_COLUMN.error(
                    "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name)));
  }

  public String nameAt(long delta) {
    for (Origin.FormerName former : origin.formerNames()) {
      if (delta < former.until()) {
        return former.name();
      }
    }
    return name;
  }

  /** Each name that it has had. */
  public Stream<String> names() {
    return Stream.concat(
            Stream.of(name), origin.formerNames().stream().map(Origin.FormerName::name))
        .distinct();
  }

  public Schema schemaAt(long delta) {
    return columnsAt(delta).schema();
  }

  /** What a read at a delta must put into the stored rows. */
  public List<Backfill> backfillsAt(long delta) {
    return columnsAt(delta).backfills();
  }

  public Columns columnsAt(long delta) {
    for (int i = schemas.size() - 1; i > 0; i--) {
      if (schemas.get(i).since() <= delta) {
        return schemas.get(i);
      }
    }
    return schemas.getFirst();
  }

  /**
   * The columns that a delta made, or null if it left them alone. Only such a delta can have staged
   * rows with other columns, which then need {@link Columns#conform}.
   */
  public @Nullable Columns columnsMadeBy(long delta) {
    Columns columns = columnsAt(delta);
    return columns.since() == delta ? columns : null;
  }

  /** Stored and staged rows keep the values of dropped columns, so no id is given out twice. */
  public int idsUsed() {
    return Math.max(schemas.getLast().idsUsed(), schema().keyIds().size() + everyValueId().length);
  }

  /** The id of every value column that the table ever had, ascending. */
  public int[] everyValueId() {
    BitSet ids = new BitSet();
    for (Columns version : schemas) {
      for (Column column : version.schema().columns()) {
        ids.set(column.id());
      }
    }
    schema().keyIds().forEach(ids::clear); // The key never changes.
    return ids.stream().toArray();
  }

  /**
   * Each column that it ever had, under its last name. A dropped one whose name is taken gets its
   * id added.
   */
  public Schema everyColumn() {
    Map<Integer, Column> columns = new LinkedHashMap<>();
    Set<String> names = new HashSet<>();
    for (Columns version : schemas.reversed()) {
      for (Column column : version.schema().columns()) {
        if (!columns.containsKey(column.id())) {
          String unique = column.name();
          while (!names.add(unique)) {
            unique += "_" + column.id();
          }
          columns.put(column.id(), new Column(column.id(), unique, column.type(), false, null));
        }
      }
    }
    return schema().withColumns(List.copyOf(columns.values()));
  }

  /** Versions with {@code sys_to} up to here are in the cold store, or truncated. */
  public long horizon() {
    return history.horizon();
  }

  /** The oldest delta that may be read, or 0. */
  public long floor() {
    return history.floor();
  }

  /** Refuses a transaction whose reads have missed a change. */
  public void requireUnchangedSince(long readDelta) {
    if (lastDelta > readDelta) {
      throw SqlState.ROLLED_BACK
          .error(
              "table \"%s\" was changed by delta %d, after this transaction's delta %d; retry the transaction"
                  .formatted(name, lastDelta, readDelta))
          .with(IsochronException.Field.TABLE, name);
    }
  }

  /** Refuses a delta below the floor, unless a tag keeps it. */
  public void requireRetained(long delta) {
    if (!history.isReadable(delta)) {
      requireEveryDeltaFrom(delta);
    }
  }

  public void requireEveryDeltaFrom(long delta) {
    if (delta < floor() && !history.tagged().isEmpty()) {
      throw SqlState.HISTORY_GONE.error(
          "delta %d of \"%s\" is older than its retained history; before delta %d, only tagged deltas are kept"
              .formatted(delta, name, floor()));
    }
    if (delta < floor()) {
      throw SqlState.HISTORY_GONE.error(
          "delta %d of \"%s\" is older than its retained history; the oldest readable delta is %d"
              .formatted(delta, name, floor()));
    }
  }

  /**
   * How much history a shard's copies may drop. It stops at the last released change, which every
   * healthy copy has applied and from which a rebuild starts.
   */
  public long droppable(int shard) {
    return Math.min(history.keptHot(), shards.get(shard).released());
  }

  /** What its indexes find rows by: those of most columns first, and then the newest. */
  public List<IndexKey> indexKeys() {
    return indexes.isEmpty()
        ? List.of()
        : indexes.reversed().stream()
            .flatMap(Index::keys)
            .distinct()
            .sorted(Comparator.comparingInt(key -> -key.columns().size()))
            .toList();
  }

  public Table withIndexes(List<Index> changed) {
    return new Table(
        id, name, schemas, copies, droppedAt, lastDelta, lockedBy, history, shards, changed, origin,
        options);
  }

  public Table withHistory(TableHistory changed) {
    return new Table(
        id, name, schemas, copies, droppedAt, lastDelta, lockedBy, changed, shards, indexes, origin,
        options);
  }

  /**
   * This table with other columns from a delta on, in place of any that it had from that delta. An
   * index goes with any of its columns.
   */
  public Table withColumns(Columns columns) {
    long delta = columns.since();
    List<Columns> all =
        Stream.concat(schemas.stream().filter(it -> it.since() != delta), Stream.of(columns))
            .toList();
    List<Integer> ids = columns.schema().columns().stream().map(Column::id).toList();
    List<Index> kept = indexes.stream().filter(it -> it.needsOnly(ids)).toList();
    return new Table(
        id, name, all, copies, droppedAt, delta, lockedBy, history, shards, kept, origin, options);
  }

  /** As it would be had it been created with these columns, by their delta. */
  public Table withOnlyColumns(Columns columns) {
    long delta = columns.since();
    return new Table(
        id,
        name,
        List.of(columns),
        copies,
        droppedAt,
        delta,
        lockedBy,
        history,
        shards,
        indexes,
        origin,
        options);
  }

  /** As it would be had its columns not changed after a delta. It has no index. */
  public Table withColumnsUpTo(long delta) {
    List<Columns> known = schemas.subList(0, schemas.indexOf(columnsAt(delta)) + 1);
    return new Table(
        id, name, known, copies, droppedAt, lastDelta, lockedBy, history, shards, List.of(), origin,
        options);
  }

  /** Under another name from a delta on. */
  public Table renamedBy(long delta, String changed) {
    Origin before = createdAt() == delta ? origin : origin.leaving(name, delta);
    return new Table(
        id, changed, schemas, copies, droppedAt, lastDelta, lockedBy, history, shards, indexes,
        before, options);
  }

  /** As the next generation after another. One that the same delta made leaves nothing behind. */
  public Table succeeding(Table old) {
    int predecessor = old.createdAt() == createdAt() ? old.origin.predecessor() : old.id;
    return new Table(
        id,
        name,
        schemas,
        copies,
        droppedAt,
        lastDelta,
        lockedBy,
        history,
        shards,
        indexes,
        new Origin(predecessor, origin.formerNames()),
        old.options);
  }

  public Table withOptions(TableOptions changed) {
    return new Table(
        id, name, schemas, copies, droppedAt, lastDelta, lockedBy, history, shards, indexes, origin,
        changed);
  }

  public Table withCopies(List<String> changed) {
    return new Table(
        id, name, schemas, changed, droppedAt, lastDelta, lockedBy, history, shards, indexes,
        origin, options);
  }

  public Table withLock(long write) {
    return new Table(
        id, name, schemas, copies, droppedAt, lastDelta, write, history, shards, indexes, origin,
        options);
  }

  public Table withShards(List<Shard> changed) {
    return new Table(
        id, name, schemas, copies, droppedAt, lastDelta, lockedBy, history, changed, indexes,
        origin, options);
  }

  public Table changedBy(long delta) {
    return new Table(
        id, name, schemas, copies, droppedAt, delta, lockedBy, history, shards, indexes, origin,
        options);
  }

  public Table droppedBy(long delta) {
    return new Table(
        id, name, schemas, copies, delta, delta, lockedBy, history, shards, List.of(), origin,
        options);
  }
}
