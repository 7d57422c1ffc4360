package io.isochron.catalog.state;

import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * How far a reader of changes has come. Retention keeps what it has yet to read, up to a bound.
 *
 * @param tables those that it follows; none for the whole cluster
 * @param delta it has every change up to this one
 * @param snapshotAt the delta whose rows it gets whole before any change, or 0
 * @param maxLag it keeps no delta that is older than this
 */
public record NamedConsumer(
    String name,
    List<LogicalTable.Id> tables,
    long delta,
    long snapshotAt,
    Age maxLag,
    String user,
    Instant createdAt,
    Instant advancedAt) {
  /** Also the most that a user may ask for on a table that is not their own. */
  public static final Age USUAL_MAX_LAG = new Age(7, ChronoUnit.DAYS);

  public static final String STANDBY_PREFIX = "standby_";

  public boolean isOfCluster() {
    return tables.isEmpty();
  }

  public boolean isOfStandby() {
    return isOfCluster() && name.startsWith(STANDBY_PREFIX);
  }

  /** Whether a table's history stays stored for it even below the floor. */
  public boolean keepsStored(Table table) {
    return isOfStandby() && table.lastDelta() > oldestNeeded();
  }

  /** The oldest delta that it will still read. */
  public long oldestNeeded() {
    return Math.max(delta, snapshotAt);
  }

  public boolean follows(CatalogState state, Table table) {
    return isOfCluster() || tables.contains(LogicalTable.idOf(table, state.tables()));
  }

  /** Whether it would miss changes if a table's deltas before {@code floor} went. */
  public boolean needsBefore(CatalogState state, Table table, long floor) {
    boolean willRead =
        table.lastDelta() > oldestNeeded() || !isOfCluster() && table.droppedAt() == 0;
    return floor > Math.max(oldestNeeded(), table.createdAt()) && willRead && follows(state, table);
  }

  /** A table whose floor has passed it, if there is one. */
  public Optional<Table> passedBy(CatalogState state) {
    boolean readsBelowFloor = isOfStandby() && state.formatVersion() >= 4;
    return state.tables().values().stream()
        .filter(
            table ->
                needsBefore(state, table, readsBelowFloor ? table.history().kept() : table.floor()))
        .findFirst();
  }

  /** Refuses if changes that it has yet to read are gone. */
  public void requireRetained(CatalogState state) {
    Table table = passedBy(state).orElse(null);
    if (table != null) {
      throw SqlState.HISTORY_GONE.error(
          "consumer \"%s\" needs the changes after delta %d, but the oldest that \"%s\" retains is %d, and a consumer holds history back for at most its max_lag (%s); drop the consumer and start again"
              .formatted(name, oldestNeeded(), table.name(), table.floor(), maxLag));
    }
  }

  public NamedConsumer advancedTo(long later, Instant at) {
    return new NamedConsumer(name, tables, later, snapshotAt, maxLag, user, createdAt, at);
  }

  public NamedConsumer withMaxLag(Age bound) {
    return new NamedConsumer(name, tables, delta, snapshotAt, bound, user, createdAt, advancedAt);
  }
}
