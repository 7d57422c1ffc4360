package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.error.Failure;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster stands to those at other sites.
 *
 * @param upstream null unless it is a standby, or a restore is applying increments to it
 * @param fence null unless it was a primary, and has made way for another
 * @param promotion null unless it has stopped following, and has not followed since
 * @param roleSince the index of the entry that gave it its role, or 0
 */
public record Site(
    @Nullable Upstream upstream,
    @Nullable Fence fence,
    @Nullable Promotion promotion,
    long roleSince) {
  /** That of a cluster that has always taken writes. */
  public static final Site PRIMARY = new Site(null, null, null, 0);

  /**
   * The cluster whose deltas this one replays.
   *
   * @param position how much of its stream is saved here
   * @param latestDelta the last delta that it is known to have
   * @param completeUntil every delta that it stamped up to this time is saved here
   * @param link how to reach it, encrypted under this cluster's secret; empty in a restore
   * @param trouble why this cluster is not following it now, if it is not
   * @param recovered whether this catalog has been recovered meanwhile, and so may have lost a
   *     promotion and the deltas after it
   */
  public record Upstream(
      StreamPosition position,
      long latestDelta,
      Instant completeUntil,
      byte[] link,
      @Nullable Failure trouble,
      boolean recovered,
      @Since(4) SetAside setAside) {
    public Upstream at(StreamPosition reached) {
      return new Upstream(
          reached,
          Math.max(latestDelta, reached.delta()),
          completeUntil,
          link,
          null,
          recovered,
          setAside);
    }

    /** With news of the other cluster. Older news changes nothing. */
    public Upstream knowing(long delta, Instant complete) {
      return new Upstream(
          position,
          Math.max(latestDelta, delta),
          complete.isAfter(completeUntil) ? complete : completeUntil,
          link,
          null,
          recovered,
          setAside);
    }

    /** Whether the stream cannot go on from its position, so that only a new snapshot will do. */
    public boolean needsSnapshot() {
      return trouble != null && trouble.state() == SqlState.HISTORY_GONE;
    }

    /** The trouble, with the way out if it needs the operator. */
    public @Nullable String advice() {
      return trouble == null
          ? null
          : trouble.message()
              + (needsSnapshot()
                  ? "; a local standby that has only fallen behind starts again by itself, and for any other, run `isochron standby` again, which starts from a new snapshot"
                  : "");
    }

    /** How much of the primary's latest time a promotion without it could lose. */
    public double lagSeconds(Instant now) {
      return Math.max(0, Duration.between(completeUntil, now).toMillis()) / 1000.0;
    }

    public Upstream withLink(byte[] changed) {
      return new Upstream(position, latestDelta, completeUntil, changed, null, recovered, setAside);
    }

    public Upstream withTrouble(Failure reason) {
      return new Upstream(position, latestDelta, completeUntil, link, reason, recovered, setAside);
    }

    public Upstream afterRecovery() {
      return new Upstream(position, latestDelta, completeUntil, link, trouble, true, setAside);
    }

    public Upstream with(SetAside now) {
      return new Upstream(position, latestDelta, completeUntil, link, trouble, recovered, now);
    }
  }

  /**
   * The end of a primary's writes.
   *
   * @param successor the only cluster that may number its deltas on from {@code end}
   */
  public record Fence(UUID successor, StreamPosition end) {}

  /** One and the same state, as a place in the former primary's stream and in this cluster's. */
  public record Promotion(StreamPosition theirs, StreamPosition ours) {
    /** Whether the former primary is fenced, and has nothing that the promoted cluster lacked. */
    public boolean hasAllOf(Site former, long itsLastDelta) {
      return former.fence != null
          && theirs.covers(former.fence.end)
          && theirs.delta() == itsLastDelta;
    }
  }

  /** The same standby, with other news of what it follows. */
  public Site with(Upstream now) {
    return new Site(now, null, null, roleSince);
  }

  public SetAside setAside() {
    return upstream == null ? SetAside.NONE : upstream.setAside;
  }

  public Site since(long index) {
    return new Site(upstream, fence, promotion, index);
  }

  public boolean isFencedFor(UUID successor) {
    return fence != null && fence.successor.equals(successor);
  }

  /** The cluster that it has made way for, or follows; null if it takes writes itself. */
  public @Nullable UUID primary() {
    return upstream != null ? upstream.position.cluster() : fence != null ? fence.successor : null;
  }

  public boolean takesWrites() {
    return upstream == null && fence == null;
  }

  /** Whether no other site can have a delta, committed by this time, that this cluster lacks. */
  public boolean isCompleteAt(Instant time) {
    return !time.isAfter(completeUntil());
  }

  /** The last time for which that holds. */
  public Instant completeUntil() {
    return upstream != null
        ? upstream.completeUntil
        : fence != null ? fence.end.stampedAt() : Instant.MAX;
  }

  /** As {@code sys.replication} shows it. */
  public String role() {
    return upstream != null ? "standby" : fence != null ? "fenced" : "primary";
  }

  public void requireWritable() {
    if (upstream != null) {
      throw SqlState.READ_ONLY.error(
          "cannot write in a read-only transaction: this cluster is a standby; write to its primary, or run `cluster promote`");
    } else if (fence != null) {
      throw SqlState.READ_ONLY.error(
          "cannot write in a read-only transaction: this cluster was fenced by the promotion of its standby, cluster %s; write to that one"
              .formatted(fence.successor));
    }
  }
}
