package io.isochron.catalog.member;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A log that a majority agrees on, and that feeds each committed entry to a {@link Replica}. */
public interface ReplicatedLog {
  /**
   * Logs a request, or from version 5 its result, waiting for nothing but locks. Once it has
   * committed, completes with what this member's replica answered. Fails with {@code
   * NODE_UNREACHABLE} if this member does not lead or stops leading, and the entry may then still
   * commit.
   */
  CompletableFuture<Outcome> append(Entry entry);

  /**
   * The same for a request of which no other copy exists, or will once it is answered. Its refusal
   * need not be remembered, and so may take no entry.
   *
   * @param proof succeeds if, when it is called, no term after the given one has had a leader
   */
  default CompletableFuture<Outcome> append(Entry entry, LongFunction<CompletableFuture<?>> proof) {
    return append(entry);
  }

  /** The read leases that its results wait for, or null if it grants none. */
  default @Nullable LeaseBook leases() {
    return null;
  }

  /** At a leader, whether a member is known to have a committed entry on disk. Does not block. */
  boolean isOnDiskOf(String member, long index);

  /** Whether this member believes that it leads. A hint, on which no promise rests. */
  boolean isLeader();

  /**
   * The latest term that this member has heard of. It rises before the member votes in it. Like the
   * two below, this does not block, and throws {@code NODE_UNREACHABLE} if the log is not running.
   */
  long term();

  /**
   * How far this member has committed, if it leads in {@code term} and has committed in it. The
   * answer means nothing unless {@link #term} is still the same afterwards.
   */
  ProbeReply.@Nullable Lead lead(long term);

  /**
   * Whether the log, committed or not, reaches this index and has no command and no start of a
   * change of voters after it. It may say no when in doubt.
   */
  boolean isQuietAfter(long index);

  /**
   * The latest voters, if no change of them is under way and the log, committed or not, reaches
   * this index and has only allowed entries after it. Otherwise, or when in doubt, none.
   */
  default Set<String> votersIfOnlyAfter(long index, Predicate<Entry> isAllowed) {
    return Set.of();
  }

  /** At a leader, what every voter has. It may say less when in doubt, and does not block. */
  Replicated replicated();
}
