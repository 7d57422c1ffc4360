package io.isochron.gateway.session;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes the tables that one statement has found by name. A name may pass to another table during
 * the wait for a lock, so the statement then finds them again. One thread at a time; it blocks.
 */
public final class NamedTables {
  /** Unwinds an attempt, whose names may no longer mean what they did. */
  static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SessionState session;

  /** Those that the statement has taken, in any attempt. */
  private final Set<Integer> taken = new LinkedHashSet<>();

  /** Those that the latest attempt has asked for. */
  private final Set<Integer> wanted = new LinkedHashSet<>();

  NamedTables(SessionState session) {
    this.session = session;
  }

  /**
   * Takes the tables that some names mean, and returns a state, as the transaction sees it, which
   * shows the locks and in which the names mean those tables.
   *
   * @param first the state in which they are looked for first
   */
  public static CatalogState take(
      SessionState session,
      CatalogState first,
      Function<CatalogState, List<Integer>> find,
      Consumer<List<Integer>> lock) {
    NamedTables tables = new NamedTables(session);
    return tables.settle(
        again -> {
          CatalogState state = again ? session.definitions().known().state() : first;
          tables.take(find.apply(state), state, lock);
          CatalogState locked = session.definitions().known().state();
          if (differInDefinitions(state, locked)
              && !tables.wanted.equals(Set.copyOf(find.apply(locked)))) {
            throw new Outdated();
          }
          return locked;
        });
  }

  /**
   * Repeats an attempt, which is told whether it is a repeat, until none of its waits has outdated
   * it. A repeat keeps its turn at the tables, and those that it has no use for are freed.
   */
  <T> T settle(Function<Boolean, T> attempt) {
    for (boolean again = false; ; again = true) {
      wanted.clear();
      try {
        T result = attempt.apply(again);
        session.transaction().letGo(taken.stream().filter(it -> !wanted.contains(it)).toList());
        return result;
      } catch (Outdated _) {
        session.cancellation().check();
      }
    }
  }

  /**
   * Takes tables that an attempt has found in a state, and ends the attempt if that is outdated.
   */
  void take(List<Integer> tables, CatalogState foundIn, Consumer<List<Integer>> lock) {
    List<Integer> lacking =
        session.transaction().lacking(tables).stream().filter(it -> !taken.contains(it)).toList();
    keep(tables);
    try {
      lock.accept(tables);
    } catch (IsochronException e) {
      boolean mayBeOutdated =
          e.state() == SqlState.UNDEFINED_TABLE || e.state() == SqlState.NOT_PERMITTED;
      throw mayBeOutdated && isOutdated(foundIn) ? new Outdated() : e;
    }
    taken.addAll(lacking);
    if (!lacking.isEmpty() && isOutdated(foundIn)) {
      throw new Outdated();
    }
  }

  /** The attempt needs these tables too. */
  void keep(List<Integer> tables) {
    wanted.addAll(tables);
  }

  /** Whether anything has been defined since a state. */
  boolean isOutdated(CatalogState state) {
    return differInDefinitions(state, session.cluster().catalog().state());
  }

  private static boolean differInDefinitions(CatalogState earlier, CatalogState later) {
    return earlier.audit().lastEvent() < later.audit().lastEvent();
  }
}
