package io.isochron.client;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What every node answers for the command line, from the moment that it serves. */
public final class OperatorMethods {
  /** Gives the node's name. */
  public static final Method<Done, String> SERVING =
      Method.of("operator.serving", Lane.CONTROL, Done.class, String.class);

  public static final Method<Done, Members> MEMBERS =
      Method.of("operator.members", Lane.CONTROL, Done.class, Members.class);

  /** How many copies the named node is to keep. */
  public static final Method<String, Long> COPIES =
      Method.of("operator.copies", Lane.CONTROL, String.class, Long.class);

  /** Passes a command to the catalog. */
  public static final Method<Command, Accepted> SUBMIT =
      Method.of("operator.submit", Lane.CONTROL, Command.class, Accepted.class);

  /** How long a node waits for the catalog on an operator's behalf. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The cluster's nodes, as of the request, and the names of those that have left. */
  public record Members(Map<String, Node> byName, List<String> former) {}

  private OperatorMethods() {}

  public static void serve(Network network, Catalog catalog, Scheduler scheduler) {
    network.serve(
        MEMBERS,
        _ ->
            catalog
                .fresh(PATIENCE)
                .thenApply(state -> new Members(state.nodes(), state.audit().formerNodes())));
    network.serve(
        SUBMIT,
        command -> scheduler.spawn(() -> catalog.submit(command, scheduler.deadline(PATIENCE))));
    network.serve(COPIES, node -> scheduler.spawn(() -> catalog.state().copiesOn(node)));
    network.serve(SERVING, _ -> CompletableFuture.completedFuture(catalog.boot().node()));
  }
}
