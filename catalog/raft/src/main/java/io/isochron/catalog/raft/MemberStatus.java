package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Since;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a member says of itself, whether or not its Raft is running.
 *
 * @param clusterId null if its folder is empty
 * @param log null if its folder is empty or damaged beyond use
 * @param waitingFor why its Raft has not started; null once it has
 * @param listed as in its {@link MemberSettings}, and at its gate those that others have introduced
 * @param lostThrough how far its log reached at least, if damage has shortened it
 * @param run null until this process has been cleared to start Raft
 * @param lastRuns what it vouches for, by member; see {@link Vouching}
 */
public record MemberStatus(
    String name,
    @Nullable UUID clusterId,
    long term,
    @Nullable Log log,
    boolean leads,
    @Nullable String waitingFor,
    Map<String, String> listed,
    @Since(4) @Nullable Position lostThrough,
    @Since(5) RunMemory.@Nullable Run run,
    @Since(5) Map<String, Vouching.LastRun> lastRuns) {

  /**
   * Where a log ends.
   *
   * @param unused it is as a bootstrap or a recovery made it, and no leader has added to it
   */
  public record Log(Position last, Voters voters, boolean unused) {}

  /** The member with the most up to date log, if any has one. */
  static Optional<MemberStatus> best(Collection<MemberStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.log() != null)
        .max(Comparator.comparing(status -> status.requireLog().last()));
  }

  /** The members that it knows of, from its configuration or its log. */
  Map<String, String> acquaintances() {
    Map<String, String> all = new TreeMap<>(listed);
    if (log != null) {
      all.putAll(log.voters().all());
    }
    return all;
  }

  /** Whether it is known to have lost entries that a log which ends here may lack. */
  boolean hasLostBeyond(Position last) {
    return log == null || lostThrough != null && last.isBefore(lostThrough);
  }

  /**
   * As the cluster's version can send it. Version 3 cannot call a log damaged, so it shows none.
   */
  MemberStatus inFormat(int format) {
    MemberStatus sent = format >= 5 ? this : withRuns(null, Map.of());
    return format >= 4 || lostThrough == null ? sent : sent.with(new Damage(null, null));
  }

  MemberStatus withRuns(RunMemory.@Nullable Run own, Map<String, Vouching.LastRun> others) {
    return new MemberStatus(
        name, clusterId, term, log, leads, waitingFor, listed, lostThrough, own, others);
  }

  /** What {@link #inFormat} may leave out. */
  record Damage(@Nullable Log log, @Nullable Position lostThrough) {}

  Damage damage() {
    return new Damage(lostThrough == null ? null : log, lostThrough);
  }

  MemberStatus with(Damage damage) {
    return new MemberStatus(
        name,
        clusterId,
        term,
        damage.log,
        leads,
        waitingFor,
        listed,
        damage.lostThrough,
        run,
        lastRuns);
  }

  Log requireLog() {
    return requireNonNull(log);
  }
}
