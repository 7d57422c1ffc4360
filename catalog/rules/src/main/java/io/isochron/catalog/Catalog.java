package io.isochron.catalog;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Signal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's link to the catalog, from the moment that its start is in the log. Thread-safe.
 *
 * <p>That start ends the node's earlier runs: their writes roll back and their commands are
 * refused.
 */
public interface Catalog {
  /** This run of this node. */
  Boot boot();

  /** The index of the last entry that this run has seen mark it as down, or 0. */
  long lastMarkedDown();

  /** The rights on a thing as it went, after an entry; nothing if this node does not know them. */
  Optional<Grants> lastGrants(Securable thing, long goneAfter);

  /** The newest state that this node has heard of. It never goes back. */
  CatalogState state();

  /** As {@link #state}, for a caller whom another node has asked to read at this delta. */
  default CatalogState stateKnowing(long delta) {
    return state();
  }

  /**
   * Whether {@link #state} was brought up to date within about this long, by this node's clock. It
   * proves nothing. Sends no message.
   */
  default boolean hasHeardWithin(Duration span) {
    return false;
  }

  /** Raised each time that {@link #state} moves on. */
  Signal changed();

  /** Asks for news now, which a busy engine node otherwise hears a moment late. Does not block. */
  void hurry();

  /**
   * A state at least as new as any that anyone had seen when the call began, resting on no clock.
   * Does not block, and is cheap enough to call for every read. Fails with {@code UNAVAILABLE}
   * after about {@code limit}. Callbacks may run on a network thread.
   */
  CompletableFuture<CatalogState> fresh(Duration limit);

  /**
   * As {@link #fresh}, but only as new as a read of a table can tell: see {@link
   * CatalogState#readsAs}. So it does not wait to hear of writes that open or end a stream.
   */
  CompletableFuture<CatalogState> freshForReads(Duration limit);

  /** The latest delta, and a state in which one table reads as it does at that delta. */
  record Latest(CatalogState state, long delta) {
    public static Latest of(CatalogState state) {
      return new Latest(state, state.lastDelta());
    }
  }

  /** As {@link #freshForReads}, but it does not wait to hear of commits to other tables. */
  default CompletableFuture<Latest> freshForTable(int table, Duration limit) {
    return freshForReads(limit).thenApply(Latest::of);
  }

  /** What {@link #freshForReads} would give, if that takes no message and no wait; else null. */
  default @Nullable CatalogState freshNow() {
    return null;
  }

  /** The same for {@link #fresh}. It does not show that the catalog could still commit. */
  default @Nullable CatalogState whollyFreshNow() {
    return null;
  }

  /**
   * A state in which a table reads as in the latest, if this node holds a lease on it and clocks
   * behave; else null. It may lack commits to other tables. Does not block.
   */
  default @Nullable CatalogState leased(int table) {
    return null;
  }

  /** What a state is proven to be good for. Each includes those before it. */
  enum Scope {
    /** It has every change that a client has been told of, but perhaps for small commits. */
    PAST_DELTAS,
    /** It is what {@link Catalog#freshForReads} gives. */
    TABLES,
    /** It is {@link Catalog#fresh}. */
    EVERYTHING;

    public boolean includes(Scope other) {
      return compareTo(other) >= 0;
    }
  }

  record Proven(CatalogState state, Scope scope) {}

  /**
   * As {@link #fresh}, but rather than wait for a leader it gives a state that is proven only for
   * {@link Scope#TABLES}.
   */
  default CompletableFuture<Proven> provenForTables(Duration limit) {
    return fresh(limit).thenApply(state -> new Proven(state, Scope.EVERYTHING));
  }

  /**
   * For a gateway's read of a delta that it names. It is {@link #fresh} if the catalog answers
   * soon, and otherwise needs every other gateway. Does not block.
   */
  default CompletableFuture<Proven> provenForPast(Duration limit) {
    return provenForTables(limit);
  }

  /** As {@link #freshForReads}, but fails as soon as {@link #provenForPast} may do better. */
  default CompletableFuture<CatalogState> freshIfQuick(Duration limit) {
    return freshForReads(limit);
  }

  /**
   * Runs a command at most once, retrying across members, and waits until {@link #state} shows it.
   * Only a {@link Command#isLoneCommit lone commit}, or a group of them, is not waited for: it
   * leaves its sender nothing to look up, and whoever reads next asks for a {@link #fresh} state.
   *
   * @throws IsochronException the catalog's refusal, or {@code OUTCOME_UNKNOWN} at the deadline;
   *     the command may then still take effect later
   */
  Accepted submit(Command command, Deadline deadline);

  /** What {@link #submit} throws at its deadline. */
  static IsochronException unanswered() {
    return SqlState.OUTCOME_UNKNOWN.error(
        "the catalog did not answer in time, so the outcome is not known yet; look in sys.writes, then in sys.deltas");
  }

  /** Up to {@code limit} deltas after one, in order; at least all those that {@link #state} has. */
  List<DeltaRecord> deltas(long after, int limit, Deadline deadline);

  /** The next few events after one, in order; at least one if {@link #state} has a later one. */
  List<EventRecord> events(long after, Deadline deadline);

  /** The delta that committed under a label, if {@link #state} has one. */
  Optional<DeltaRecord> labelled(String label, Deadline deadline);

  /**
   * The last delta committed by a time, or 0. The time must be before {@code state().stampedAt()}.
   */
  long deltaAt(Instant time, Deadline deadline);

  /** How much of the log every voter has. It rests on no clock, and stays true. */
  Replicated replicated(Deadline deadline);

  /** The member that last answered as leader. A hint. */
  Optional<String> leader();
}
