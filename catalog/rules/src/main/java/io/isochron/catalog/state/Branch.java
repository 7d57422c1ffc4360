package io.isochron.catalog.state;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An open write's private version of the catalog. Its commit merges this, and its rollback forgets
 * it.
 *
 * @param step the number of the last command that changed it
 * @param locks in the order in which they were taken
 * @param events what its commit will record, in order
 * @param created every table that it has created, as it was placed. One stays here though it is
 *     dropped or rolled back, so that its staged rows have somewhere to go and its id is not
 *     reused.
 * @param bytes roughly its size in a snapshot
 */
public record Branch(
    long step,
    Edits edits,
    List<NameLock> locks,
    List<AuditEvent> events,
    Map<Integer, Table> created,
    long bytes) {
  public static final Branch EMPTY = new Branch(0, Edits.NONE, List.of(), List.of(), Map.of(), 0);

  /** What a savepoint keeps of a branch. Locks and events are only ever added to. */
  public record Mark(Edits edits, int locks, int events) {}

  public Mark mark() {
    return new Mark(edits, locks.size(), events.size());
  }

  /** Whether any definition has run, and has not been rolled back. */
  public boolean hasDefinitions() {
    return !events.isEmpty();
  }

  /**
   * The names whose last dropped table the write had made itself. Only the events know of such a
   * table.
   */
  public Set<String> namesOfVanishedTables() {
    Set<String> made = new HashSet<>();
    Set<String> vanished = new HashSet<>();
    for (AuditEvent event : events) {
      boolean isOfMade = made.removeIf(event::freesNameOfTable) || event.createsTable();
      if (isOfMade && event.givesNameToTable(event.object())) {
        made.add(event.object());
      } else if (isOfMade && event.dropsTable()) {
        vanished.add(event.object());
      } else if (event.dropsTable()) {
        vanished.remove(event.object());
      }
    }
    return vanished;
  }
}
