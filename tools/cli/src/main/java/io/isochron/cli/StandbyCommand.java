package io.isochron.cli;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.Formation;
import io.isochron.backup.Restore;
import io.isochron.backup.standby.Promotion;
import io.isochron.backup.standby.Standby;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.rpc.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Makes a read-only cluster that follows another, and returns once it serves.",
    footer =
        "%nWith --dir it starts a local cluster. With --config it takes the place of `cluster bootstrap`, once every node runs with an empty folder. On a former primary, or on a standby that has fallen too far behind, it makes that one follow again.")
final class StandbyCommand implements Runnable {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "PRIMARY",
      description = "The folder with the primary's cluster.yaml and secrets, or that file.")
  Path from = Path.of("");

  @Mixin NewCluster cluster = new NewCluster();

  @Override
  public void run() {
    Duration limit = cluster.limit();
    ConfigFile source = Files.isRegularFile(from) ? new ConfigFile(from) : ConfigFile.in(from);
    ConfigFile own = cluster.target.file();
    ClusterConfig config = cluster.config();
    config.check();
    requireOwnPorts(source, config);
    try (Operator primary = new Operator(source, ClusterCommand::tell).ofAnotherCluster()) {
      Standby standby = new Standby(primary, own);
      try (var _ = cluster.excludeOtherRestores()) {
        if (!isFormed() || !attach(standby, config, limit)) {
          seed(standby, source, config, limit);
        }
      }
    }
    try (Operator operator = new Operator(own)) {
      System.out.println("delta " + operator.ask(OperatorMethods.SITE, Done.DONE).head().delta());
    }
  }

  private static void requireOwnPorts(ConfigFile primary, ClusterConfig standby) {
    if (!Collections.disjoint(addresses(primary.read()), addresses(standby))) {
      throw SqlState.BAD_CONFIGURATION.error(
          "a standby needs a folder and addresses of its own, and the primary has some of these; choose others with --dir and --port");
    }
  }

  private static List<Address> addresses(ClusterConfig config) {
    return config.nodes().stream().map(node -> node.rpc().address()).toList();
  }

  private boolean isFormed() {
    Path folder = cluster.target.folder;
    if (folder != null) {
      return LocalCluster.existsIn(folder) && LocalCluster.open(folder).isFormed();
    }
    try (Operator operator = new Operator(cluster.target.file())) {
      return operator.admin().survey().values().stream().anyMatch(it -> it.clusterId() != null);
    }
  }

  /** Returns false once it has cleared a cluster that cannot follow from where it is. */
  private boolean attach(Standby standby, ClusterConfig config, Duration limit) {
    ConfigFile own = cluster.target.file();
    Path folder = cluster.target.folder;
    if (!config.equals(own.read())) {
      ClusterCommand.tell(
          "the cluster keeps its nodes and ports; --port and --nodes count only if it has to start again");
    }
    if (folder != null) {
      LocalCluster.open(folder).telling(ClusterCommand::tell).up();
    }
    try (Operator operator = new Operator(own, ClusterCommand::tell)) {
      Standby.Outcome outcome = standby.attach(operator);
      if (outcome == Standby.Outcome.FOLLOWS && standby.awaitCaughtUp(operator, limit)) {
        return true;
      } else if (outcome == Standby.Outcome.DIVERGED) {
        StreamPosition end = operator.ask(OperatorMethods.SITE, Done.DONE).head();
        Path kept = own.folder().resolve("superseded-%s-%d".formatted(end.cluster(), end.delta()));
        Backup.resume(own, BackupLocation.of(kept.toString(), Map.of()), ClusterCommand::tell);
        System.out.println(
            "this cluster has changes that the primary lacks; they are kept in the backup " + kept);
      }
    }
    if (folder == null) {
      throw SqlState.HISTORY_GONE.error(
          "this cluster has to start again from a snapshot; start every node with an empty data folder, and run this again");
    }
    LocalCluster.open(folder).clearForRestore();
    return false;
  }

  private void seed(Standby standby, ConfigFile source, ClusterConfig config, Duration limit) {
    ConfigFile own = cluster.target.file();
    Path folder = cluster.target.folder;
    if (folder != null) {
      LocalCluster local =
          LocalCluster.existsIn(folder)
              ? LocalCluster.open(folder)
              : LocalCluster.create(folder, config);
      if (local.isBeingRestored()) {
        local.clearForRestore();
      }
      // So that clients need only another host after a promotion.
      if (Files.exists(source.secrets().passwordFile())) {
        TextFiles.write(own.secrets().passwordFile(), source.secrets().password() + "\n");
      }
    }
    Path snapshot = own.folder().resolve("standby-snapshot");
    TextFiles.deleteTree(snapshot);
    try {
      standby.holdHistory();
      BackupLocation place = BackupLocation.of(snapshot.toString(), Map.of());
      CatalogState taken = Backup.take(source, place, ClusterCommand::tell).state();
      Restore restore = new Restore(place, config, state -> standby.firstState(state, taken));
      System.out.println("starting from " + restore.describe());
      cluster.build(restore, config);
      new Formation(own).end();
    } finally {
      TextFiles.deleteTree(snapshot);
    }
    try (Operator operator = new Operator(own, ClusterCommand::tell)) {
      if (!standby.awaitCaughtUp(operator, limit)) {
        throw SqlState.HISTORY_GONE.error(
            "the primary's history was truncated past the snapshot meanwhile; run this again");
      }
    }
  }

  /** {@code cluster promote}. */
  static void promote(ConfigFile file, boolean agreed) {
    try (Operator operator = new Operator(file, ClusterCommand::tell)) {
      ReviewedPlan reviewed = ReviewedPlan.ofPromotion(file);
      Promotion plan = Promotion.plan(operator).orElse(null);
      if (plan == null) {
        System.out.println("this cluster has been promoted already");
      } else {
        plan.silence().ifPresent(cause -> ClusterCommand.tell("the primary: " + cause));
        System.out.println(plan.describe());
        boolean isNews = plan.hasRival() && !Files.exists(reviewed.file());
        String situation = plan.describe().lines().findFirst().orElseThrow();
        reviewed.requireAgreed(situation, agreed);
        // If the primary goes silent now, a rerun must not slip from losing nothing to losing some.
        TextFiles.write(reviewed.file(), situation);
        if (isNews) {
          throw SqlState.CANCELLED.error(
              "nothing was changed; if that other cluster is gone, run the command again");
        }
        System.out.println("promoted at delta " + plan.carryOut());
      }
      reviewed.forget();
    }
  }
}
