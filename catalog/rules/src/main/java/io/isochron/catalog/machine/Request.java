package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.ClockDoubts.Span;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one log entry asks for. */
public sealed interface Request
    permits Request.Barrier,
        Request.Padding,
        Request.ReadClocks,
        Request.InheritDoubts,
        Request.Bootstrap,
        Request.Start,
        Request.Submit,
        Request.Seat,
        Request.MarkSpare,
        Request.Unseat,
        Request.Recover,
        Result {
  /** Such a request needs no rules, and is logged as it is in every version. */
  default boolean changesNothing() {
    return this instanceof Barrier || this instanceof Padding;
  }

  /** Changes nothing. That it commits proves that the member who logged it still led. */
  record Barrier() implements Request {}

  /** Changes nothing, and takes up room: it fills a file of the log, which can then be deleted. */
  record Padding(byte[] zeros) implements Request {}

  /** Changes only what the clocks' reading in its entry does. */
  record ReadClocks() implements Request {}

  /** The doubts about the clocks that a member of format 2 stored, in that file's layout. */
  record InheritDoubts(@Nullable Span disputed, List<Span> undone) implements Request {}

  /** Forms the cluster, once. */
  record Bootstrap(UUID clusterId, List<Node> nodes) implements Request {}

  /**
   * Begins a run of a node, and ends its earlier ones.
   *
   * @param previous the boot that it replaces, so that a late duplicate cannot end a later run
   * @param nonce tells a retry from another run that replaces the same boot
   * @param heapBytes the most that its heap may hold, or 0 if it does not say
   * @param newestFormat that of its release
   */
  record Start(
      String node, long previous, long nonce, @Since(2) long heapBytes, @Since(3) int newestFormat)
      implements Request {
    public Start(String node, long previous, long nonce, long heapBytes) {
      this(node, previous, nonce, heapBytes, Format.CURRENT);
    }
  }

  /**
   * A node's command, to be run at most once.
   *
   * @param settled the sender no longer waits for any sequence below this one
   */
  record Submit(Boot boot, long sequence, long settled, Command command) implements Request {}

  /**
   * Lists a catalog member, so that nodes can find it. Raft's own configuration gives it a vote.
   */
  record Seat(Node member) implements Request {}

  /** Marks a catalog member as a spare before it loses its vote, or unmarks one that has a vote. */
  record MarkSpare(String member, boolean spare) implements Request {}

  /** Takes a catalog member off that list. */
  record Unseat(String member) implements Request {}

  /**
   * After a recovery: keeps only these catalog members, and ends every run of every node. No log
   * stores it, since the recovered catalog begins with a snapshot.
   *
   * @param givenUp members that count as having left, though only the lost entries may have listed
   *     them
   * @param configured nodes that are let in, unless they are catalog members or have left
   * @param confirmedDelta the last delta that is known to have committed under its number
   * @param nextDelta the number of the delta that this entry is, beyond any that was given out
   * @param successor the cluster that a lost entry made way for, if the state still takes writes
   */
  record Recover(
      List<String> members,
      List<String> givenUp,
      List<Node> configured,
      long confirmedDelta,
      long nextDelta,
      @Since(4) @Nullable UUID successor)
      implements Request {
    public Recover(
        List<String> members,
        List<String> givenUp,
        List<Node> configured,
        long confirmedDelta,
        long nextDelta) {
      this(members, givenUp, configured, confirmedDelta, nextDelta, null);
    }
  }
}
