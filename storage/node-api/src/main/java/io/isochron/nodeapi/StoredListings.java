package io.isochron.nodeapi;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Reads listings through the engine nodes, which alone use the cold store. */
public final class StoredListings {
  /** An engine node gives a listing's files from the store as it is now, unmarked. */
  public static final Method<ColdListing, Program.Files> READ =
      Method.of("read-listing", Lane.BULK, ColdListing.class, Program.Files.class);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private StoredListings() {}

  /** The answer of the first eligible engine node that has one. Blocks. */
  public static List<ColdFile> read(Peers peers, ColdListing listing, Predicate<Node> eligible) {
    IsochronException failure =
        SqlState.UNAVAILABLE.error("no engine node can read the listing " + listing.name());
    List<Node> nodes =
        peers.catalog().state().nodes().values().stream()
            .filter(node -> node.isEngine() && node.up() && eligible.test(node))
            .toList();
    for (Node node : peers.upFirst(nodes)) {
      try {
        return Futures.join(peers.call(node, READ, listing, PATIENCE)).files();
      } catch (IsochronException e) {
        if (e.state() == SqlState.DAMAGED
            || e.state() != SqlState.NODE_UNREACHABLE && failure.state() != SqlState.DAMAGED) {
          failure = e;
        }
      }
    }
    throw failure;
  }
}
