package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.RetryingTask;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.TemporarySchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the temporary things of sessions that have ended: this gateway's own, and those of any run
 * of a gateway that is over. A gateway that is only silent keeps its own, since a session that lost
 * a temporary table would find a permanent one under its name. It also purges dropped temporary
 * tables.
 */
public final class TemporarySweeper {
  private static final Logger LOG = LoggerFactory.getLogger(TemporarySweeper.class);
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration WAIT = Duration.ofSeconds(10);

  private TemporarySweeper() {}

  public static void start(Cluster cluster) {
    RetryingTask.repeat(
        cluster.scheduler(), "dropping temporary tables", PAUSE, () -> sweep(cluster));
  }

  private static void sweep(Cluster cluster) {
    // A session opens its schema before the catalog hears of it, so the state must be read first.
    CatalogState state = cluster.catalog().state();
    if (!state.site().takesWrites()
        || Stream.concat(state.namesInSchemas(), state.tables().values().stream().map(Table::name))
            .noneMatch(Namespace::isTemporary)) {
      return;
    }
    Set<String> open = cluster.connections().temporarySchemas();
    List<String> others =
        state.nodes().values().stream()
            .filter(node -> node.role().equals(Node.GATEWAY))
            .map(Node::currentBoot)
            .filter(boot -> !boot.equals(cluster.catalog().boot()))
            .map(TemporarySchema::prefixOf)
            .toList();
    Predicate<String> isOurs =
        name -> Namespace.isTemporary(name) && others.stream().noneMatch(name::startsWith);
    Predicate<String> isLeft = isOurs.and(name -> !open.contains(state.access().schemaOf(name)));
    List<Command.Definition> drops =
        new ArrayList<>(SchemaDefinitions.dropsOf(state, isLeft, User.ADMIN));
    drops.addAll(purgesOf(state, isOurs));
    run(cluster, drops, state);
  }

  /** Drops a session's temporary things now, and leaves any that it cannot to a sweep. Blocks. */
  public static void dropAll(Cluster cluster, TemporarySchema schema) {
    if (schema.name() != null) {
      CatalogState state = cluster.catalog().state();
      run(cluster, SchemaDefinitions.dropsOf(state, schema::holds, User.ADMIN), state);
      schema.abandon();
    }
  }

  private static void run(Cluster cluster, List<Command.Definition> drops, CatalogState state) {
    for (Command.Definition drop : drops) {
      try {
        cluster.writes().run(new Command.As(User.ADMIN, drop, state.stampedAt()), WAIT);
      } catch (IsochronException e) {
        LOG.debug("something temporary stays until the next sweep: {}", e.getMessage());
      }
    }
  }

  /** A purge waits for any backup that holds the table. */
  private static List<Command.DropTable> purgesOf(CatalogState state, Predicate<String> isOurs) {
    return LogicalTable.among(state.tables())
        .filter(it -> !it.isLiving() && isOurs.test(it.name()))
        .map(LogicalTable::latest)
        .filter(it -> state.oldestTag(it.id()).isEmpty())
        .map(it -> new Command.DropTable(it.id(), true, true, User.ADMIN, null))
        .toList();
  }
}
