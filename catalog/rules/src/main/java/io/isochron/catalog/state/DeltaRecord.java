package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code sys.deltas}.
 *
 * @param rowCount the changes that were sent, counting a key that was sent twice as two
 * @param fingerprint what the client said of its input, so that a retry can be told from a reuse
 * @param kind {@code write}, or that of the event which it is; null if format 1 recorded it
 * @param actors the connections that worked on it, its opener first; none if no client did, or if
 *     it began before format 5
 * @param leftOut the upserts that {@code newer_by} left out, which are not in {@code rowCount}
 */
public record DeltaRecord(
    long delta,
    Instant committedAt,
    long write,
    @Nullable String label,
    String user,
    List<String> tables,
    long rowCount,
    @Nullable String fingerprint,
    @Since(2) @Nullable String kind,
    @Since(5) List<Actor> actors,
    @Since(5) long leftOut) {
  /** The kind of a delta that only changed rows as it was told to. */
  public static final String WRITE = "write";

  /** The kind of the delta that ends a gap in the numbers. */
  public static final String RECOVER = "recover";

  /** The same, where a standby has taken over from a primary that it could not fence. */
  public static final String PROMOTE = "promote";

  public DeltaRecord(
      long delta,
      Instant committedAt,
      long write,
      @Nullable String label,
      String user,
      List<String> tables,
      long rowCount,
      @Nullable String fingerprint,
      @Nullable String kind) {
    this(delta, committedAt, write, label, user, tables, rowCount, fingerprint, kind, List.of(), 0);
  }

  /** One that left nothing out. */
  public DeltaRecord(
      long delta,
      Instant committedAt,
      long write,
      @Nullable String label,
      String user,
      List<String> tables,
      long rowCount,
      @Nullable String fingerprint,
      @Nullable String kind,
      List<Actor> actors) {
    this(delta, committedAt, write, label, user, tables, rowCount, fingerprint, kind, actors, 0);
  }

  public DeltaRecord ofKind(String known) {
    return new DeltaRecord(
        delta,
        committedAt,
        write,
        label,
        user,
        tables,
        rowCount,
        fingerprint,
        known,
        actors,
        leftOut);
  }

  /** Some upserts were left out, of which {@code counted} are in its row count so far. */
  public DeltaRecord leavingOut(long upserts, long counted) {
    return new DeltaRecord(
        delta,
        committedAt,
        write,
        label,
        user,
        tables,
        rowCount - counted,
        fingerprint,
        kind,
        actors,
        upserts);
  }
}
