package io.isochron.client;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.wire.UpgradeOutlook;
import io.isochron.config.TextFiles;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What every node answers for the command line, from the moment that it serves. */
public final class OperatorMethods {
  /** Gives the node's name. */
  public static final Method<Done, String> SERVING =
      Method.of("operator.serving", Lane.CONTROL, Done.class, String.class);

  /** Answered as soon as the node has its port. */
  public static final Method<Done, Occupant> OCCUPANT =
      Method.of("operator.occupant", Lane.CONTROL, Done.class, Occupant.class);

  public static final Method<Done, Members> MEMBERS =
      Method.of("operator.members", Lane.CONTROL, Done.class, Members.class);

  /** How many copies the named node is to keep. */
  public static final Method<String, Long> COPIES =
      Method.of("operator.copies", Lane.CONTROL, String.class, Long.class);

  public static final Method<Done, SiteReport> SITE =
      Method.of("operator.site", Lane.CONTROL, Done.class, SiteReport.class);

  public static final Method<Done, UpgradeOutlook> UPGRADE =
      Method.of("operator.upgrade", Lane.CONTROL, Done.class, UpgradeOutlook.class);

  /** Passes a command to the catalog. */
  public static final Method<Command, Accepted> SUBMIT =
      Method.of("operator.submit", Lane.CONTROL, Command.class, Accepted.class);

  /** How long a node waits for the catalog on an operator's behalf. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The cluster's nodes, as of the request, and the names of those that have left. */
  public record Members(Map<String, Node> byName, List<String> former) {}

  /** Whether the cluster takes writes, and the end of its stream of deltas, as of the request. */
  public record SiteReport(Site site, StreamPosition head) {}

  /** Tells a node from its twin in a copy of the cluster, which has the same name and secret. */
  public record Occupant(long pid, String dataKey) {
    /** Whether it runs on this very folder of this machine. */
    public boolean uses(Path data) {
      return Files.isDirectory(data) && dataKey.equals(keyOf(data));
    }

    private static String keyOf(Path data) {
      try {
        Object key = Files.readAttributes(data, BasicFileAttributes.class).fileKey();
        return String.valueOf(key != null ? key : data.toRealPath());
      } catch (IOException e) {
        throw TextFiles.failure("look at", data, e);
      }
    }
  }

  private OperatorMethods() {}

  public static void introduce(Network network, Path data) {
    Occupant self = new Occupant(ProcessHandle.current().pid(), Occupant.keyOf(data));
    network.serve(OCCUPANT, _ -> CompletableFuture.completedFuture(self));
  }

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
    network.serve(
        SITE,
        _ ->
            catalog
                .fresh(PATIENCE)
                .thenApply(it -> new SiteReport(it.site(), StreamPosition.of(it))));
    network.serve(UPGRADE, _ -> scheduler.spawn(() -> UpgradeOutlook.of(catalog.state(), network)));
    network.serve(COPIES, node -> scheduler.spawn(() -> catalog.state().copiesOn(node)));
    network.serve(SERVING, _ -> CompletableFuture.completedFuture(catalog.boot().node()));
  }
}
