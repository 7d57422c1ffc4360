package io.isochron.catalog.machine;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's answer to a request.
 *
 * @param index that of the state which the request made, or which refused it
 * @param delta the last delta of that state
 * @param committed whether a submitted command made a delta
 * @param answer as in {@link Accepted}; of a refusal, the index of a later entry that decided it,
 *     or 0
 */
public record Outcome(
    long index,
    long delta,
    @Nullable Failure refusal,
    @Since(3) boolean committed,
    @Since(3) long answer) {
  public Outcome(long index, long delta, @Nullable Failure refusal) {
    this(index, delta, refusal, false, 0);
  }

  public Outcome decidedAt(long entry) {
    return new Outcome(index, delta, refusal, committed, entry);
  }

  /** The entry that a recovery must have to come to this outcome of a commit, or 0. */
  public long restsOn() {
    return committed ? index : refusal == null ? 0 : answer;
  }

  Outcome asCommit() {
    return new Outcome(index, delta, refusal, true, answer);
  }

  /** That of a change which no member in a second zone has stored, by a verdict or else 0. */
  static Outcome missingItsZone(CatalogState state, long verdict) {
    return refused(
            state,
            SqlState.UNAVAILABLE.error(
                "a commit needs disks in two zones, but no catalog member in a second zone has stored it, and nothing was saved; see sys.nodes"))
        .decidedAt(verdict);
  }

  /** That of an entry which was not meant for its place in the log. Its sender asks again. */
  public static Outcome ofVoidEntry(CatalogState state) {
    return refused(
        state, SqlState.NODE_UNREACHABLE.error("the log has gone another way; ask again"));
  }

  public static Outcome refused(CatalogState state, IsochronException refusal) {
    return new Outcome(state.index(), state.lastDelta(), Failure.of(refusal));
  }

  /** Throws the refusal, if there is one. */
  public Accepted accepted() {
    if (refusal != null) {
      throw refusal.toException();
    }
    return new Accepted(index, delta, answer);
  }
}
