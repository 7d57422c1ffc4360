package io.isochron.nodeapi;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Reads listings through the engine nodes, which alone use the cold store. Thread-safe. */
public final class StoredListings {
  /** An engine node gives a listing's files from the store as it is now, unmarked. */
  public static final Method<ColdListing, Program.Files> READ =
      Method.of("read-listing", Lane.BULK, ColdListing.class, Program.Files.class);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** So that a caller who will not wait for a node still gives the store some time. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final Peers peers;

  /** Each moves the first choice on by a node, so that one which hangs is not waited for again. */
  private final AtomicInteger failures = new AtomicInteger();

  public StoredListings(Peers peers) {
    this.peers = peers;
  }

  /** The answer of the first eligible engine node that has one within about so long. Blocks. */
  public List<ColdFile> read(ColdListing listing, Predicate<Node> eligible, Duration maxWait) {
    Deadline deadline = peers.scheduler().deadline(maxWait.plus(GRACE));
    IsochronException failure =
        SqlState.UNAVAILABLE.error("no engine node can read the listing " + listing.name());
    List<Node> nodes = new ArrayList<>(peers.catalog().state().nodes().values());
    nodes.removeIf(node -> !node.isEngine() || !node.up() || !eligible.test(node));
    Collections.rotate(nodes, -failures.get());
    for (int i = 0; i < nodes.size() && !deadline.hasPassed(); i++) {
      try {
        return Futures.join(
                peers.call(nodes.get(i), READ, listing, deadline.remainingUpTo(PATIENCE)))
            .files();
      } catch (IsochronException e) {
        failures.incrementAndGet();
        if (e.state() == SqlState.DAMAGED
            || e.state() != SqlState.NODE_UNREACHABLE && failure.state() != SqlState.DAMAGED) {
          failure = e;
        }
      }
    }
    throw failure;
  }
}
