package io.isochron.cli;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.Backup;
import io.isochron.backup.Formation;
import io.isochron.backup.Restore;
import io.isochron.backup.StoppedSequences;
import io.isochron.backup.standby.FormerColdFiles;
import io.isochron.backup.standby.NotedConsumer;
import io.isochron.backup.standby.Promotion;
import io.isochron.backup.standby.Snapshots;
import io.isochron.backup.standby.Standby;
import io.isochron.catalog.Command.Upgrade;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.cluster.StandbyWatcher;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.FolderLock;
import io.isochron.config.FormerNamespaces;
import io.isochron.config.TextFiles;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.Chores;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Done;
import io.isochron.rpc.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Makes a read-only cluster that follows another, and returns once it serves.",
    footer =
        "%nWith --dir it starts a local cluster. With --config it takes the place of `cluster bootstrap`, once every node runs with an empty folder. On a former primary, or on a standby that has fallen too far behind, it makes that one follow again.")
final class StandbyCommand implements Runnable {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Duration LONGEST_REST = Duration.ofMinutes(10);

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PRIMARY",
      description = "The folder with the primary's cluster.yaml and secrets, or that file.")
  Path from = Path.of("");

  @Mixin NewCluster cluster = new NewCluster();

  @Option(names = StandbyWatcher.OPTION, hidden = true)
  boolean watches;

  @Override
  public void run() {
    Duration limit = cluster.limit();
    ConfigFile source = Files.isRegularFile(from) ? new ConfigFile(from) : ConfigFile.in(from);
    if (watches) {
      watch(new ConfigFile(from), limit);
      return;
    }
    ConfigFile own = cluster.target.file();
    ClusterConfig config = cluster.config();
    config.check();
    requireOwnPorts(source, config);
    try (Operator primary = new Operator(source, ClusterCommand::tell)) {
      Standby standby = new Standby(primary, own);
      watcher().ifPresent(StandbyWatcher::stop);
      try (var _ = cluster.excludeOtherRestores()) {
        local().ifPresent(LocalCluster::settleRestore);
        if (!isFormed() || !attach(standby, source, config, limit)) {
          seed(standby, source, config, limit);
        }
        new NotedConsumer(own).replace(primary);
      } finally {
        watcher().filter(_ -> isFormed()).ifPresent(StandbyWatcher::start);
      }
    }
    System.out.println("delta " + report().head().delta());
  }

  private Optional<StandbyWatcher> watcher() {
    return local().map(LocalCluster::standbyWatcher);
  }

  private Optional<LocalCluster> local() {
    return Optional.ofNullable(cluster.target.folder)
        .filter(LocalCluster::existsIn)
        .map(LocalCluster::open);
  }

  private SiteReport report() {
    return reportOf(cluster.target.file());
  }

  private static SiteReport reportOf(ConfigFile site) {
    try (Operator operator = Standby.observerOf(site)) {
      return operator.ask(OperatorMethods.SITE, Done.DONE);
    }
  }

  /** Goes on until the cluster is promoted, or all its nodes have ended. */
  private void watch(ConfigFile source, Duration limit) {
    LocalCluster local = LocalCluster.open(cluster.target.file().folder());
    Backoff rests = new Backoff(BETWEEN_LOOKS, LONGEST_REST);
    while (local.standbyWatcher().primary().isPresent()
        && (local.isBeingRestored() || !local.pids().isEmpty())) {
      Duration pause = BETWEEN_LOOKS;
      try {
        startAgainIfPassed(local, source, limit);
        rests = new Backoff(BETWEEN_LOOKS, LONGEST_REST);
      } catch (IsochronException e) {
        ClusterCommand.tell(Instant.now() + " " + e.getMessage());
        pause = rests.next();
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  /** A standby with changes that its primary has lost is left for the operator to decide on. */
  private void startAgainIfPassed(LocalCluster local, ConfigFile source, Duration limit) {
    if (local.isBeingRestored()) {
      try (var _ = cluster.excludeOtherRestores()) {
        local.settleRestore();
        if (local.isFormed()) {
          local.up();
        }
      }
    }
    SiteReport found = local.isBeingRestored() ? null : report();
    Site.Upstream upstream = found == null ? null : found.site().upstream();
    if (found != null && (upstream == null || !upstream.needsSnapshot())) {
      if (new FormerColdFiles(cluster.target.file()).isLastNoted(found.head().cluster())) {
        try (var _ = cluster.excludeOtherRestores()) {
          deleteLeftovers(cluster.target.file());
        }
      }
      FormerNamespaces namespaces = new FormerNamespaces(cluster.target.file());
      if (namespaces.areNoted()) {
        try (var _ = cluster.excludeOtherRestores()) {
          namespaces.clear();
        }
      }
      return;
    }
    try (Operator primary = new Operator(source, ClusterCommand::tell);
        var _ = cluster.excludeOtherRestores()) {
      Standby standby = new Standby(primary, cluster.target.file());
      if (upstream == null ? local.isBeingRestored() : standby.isTooFarBehind(upstream)) {
        List<Path> unique = new Snapshots(cluster.target.file()).beyond(standby::primaryHas);
        if (!unique.isEmpty()) {
          throw SqlState.HISTORY_GONE.error(
              "the backup %s has changes that the cluster in %s lacks; restore it, or run `isochron standby` to follow that cluster all the same"
                  .formatted(unique.getFirst(), source.folder()));
        }
        ClusterCommand.tell(Instant.now() + " this standby starts again from a snapshot");
        seed(standby, source, cluster.config(), limit);
      }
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

  /** Returns false if the cluster cannot follow from where it is. */
  private boolean attach(Standby standby, ConfigFile source, ClusterConfig config, Duration limit) {
    ConfigFile own = cluster.target.file();
    Path folder = cluster.target.folder;
    if (!config.equals(own.read())) {
      ClusterCommand.tell(
          "the cluster keeps its nodes and ports; --port and --nodes count only if it has to start again");
    }
    if (folder != null) {
      LocalCluster.open(folder).telling(ClusterCommand::tell).startCatalog();
    }
    try (Operator operator = new Operator(own, ClusterCommand::tell)) {
      Standby.Outcome outcome = standby.attach(operator);
      if (folder != null) {
        // Only now, since a former primary takes writes until it is fenced.
        LocalCluster.open(folder).telling(ClusterCommand::tell).up();
      }
      if (outcome == Standby.Outcome.FOLLOWS) {
        watcher().ifPresent(it -> it.setPrimary(source));
      }
      if (outcome == Standby.Outcome.FOLLOWS && standby.awaitCaughtUp(operator, limit)) {
        tidy(own);
        return true;
      } else if (outcome == Standby.Outcome.DIVERGED) {
        StreamPosition end = operator.ask(OperatorMethods.SITE, Done.DONE).head();
        Path kept = new Snapshots(own).superseded(end);
        keep(own, kept);
        System.out.println(
            "this cluster has changes that the primary lacks; they are kept in the backup " + kept);
      }
    }
    if (folder == null) {
      throw SqlState.HISTORY_GONE.error(
          "this cluster has to start again from a snapshot; start every node with an empty data folder, and run this again");
    }
    return false;
  }

  /** The cluster still has all that an earlier try backed up, so one that is of no use can go. */
  private static void keep(ConfigFile own, Path folder) {
    boolean wasTried = Files.exists(folder);
    try {
      Backup.resume(own, Snapshots.place(folder), ClusterCommand::tell);
    } catch (IsochronException e) {
      if (!wasTried || e.state() != SqlState.DAMAGED) {
        throw e;
      }
      ClusterCommand.tell(e.getMessage() + "; taking it again");
      TextFiles.deleteTree(folder);
      keep(own, folder);
    }
  }

  private void seed(Standby standby, ConfigFile source, ClusterConfig config, Duration limit) {
    ConfigFile own = cluster.target.file();
    Path folder = cluster.target.folder;
    LocalCluster local = folder == null ? null : LocalCluster.reserve(folder, config);
    Snapshots snapshots = new Snapshots(own);
    keepSnapshotsUnless(standby::primaryHas, own);
    // The old data go only once a snapshot is whole.
    Path arriving = snapshots.makeRoom();
    boolean isInUse = false;
    try {
      CatalogState taken = standby.takeSnapshot(Snapshots.place(arriving));
      try (var _ = lockRole(own)) {
        if (folder != null && isFormed() && report().site().takesWrites()) {
          throw SqlState.CANCELLED.error("this cluster has been promoted meanwhile");
        }
        snapshots.use(arriving);
        isInUse = true;
        if (local != null && local.isFormed()) {
          try (Operator operator = Standby.observerOf(own)) {
            new FormerColdFiles(own).noteIfOwn(Backup.latestState(operator), local::dataFolder);
          }
        }
        // This refuses a snapshot that the cluster cannot take, so it comes before the data go.
        Restore restore =
            new Restore(
                Snapshots.place(snapshots.current()),
                config,
                state -> standby.firstState(state, taken));
        if (local != null) {
          clear(local, source);
          local.standbyWatcher().setPrimary(source);
        }
        new FormerColdFiles(own).note(restore.clusterId());
        System.out.println("starting from " + restore.describe());
        cluster.build(restore, config);
      }
      tidy(own);
    } finally {
      if (!isInUse) {
        TextFiles.deleteTree(arriving);
      }
    }
    try (Operator operator = new Operator(own, ClusterCommand::tell)) {
      // It may have had a higher version than its snapshot has.
      operator.ask(OperatorMethods.SUBMIT, new Upgrade(Format.written()));
      if (!standby.awaitCaughtUp(operator, limit)) {
        throw SqlState.HISTORY_GONE.error(
            "the primary's history was truncated past the snapshot meanwhile; run this again");
      }
    }
  }

  private static void keepSnapshotsUnless(Predicate<StreamPosition> isHeld, ConfigFile own) {
    Snapshots snapshots = new Snapshots(own);
    for (Path snapshot : snapshots.beyond(isHeld)) {
      System.out.println(
          "an earlier snapshot has changes that the primary lacks; it is kept as the backup "
              + snapshots.keep(snapshot));
    }
  }

  private static void tidy(ConfigFile own) {
    try {
      deleteLeftovers(own);
    } catch (IsochronException e) {
      ClusterCommand.tell("some former data stay until this is run again: " + e.getMessage());
    }
  }

  /** Deletes what the start from a snapshot has left, whichever run made that start. */
  private static void deleteLeftovers(ConfigFile own) {
    new Formation(own).end();
    Chores.tryEach(
        List.of(
            new Snapshots(own)::delete,
            () -> new FormerColdFiles(own).deleteExcept(reportOf(own).head().cluster()),
            new FormerNamespaces(own)::clear));
  }

  private static void clear(LocalCluster local, ConfigFile primary) {
    if (local.isFormed() || local.isBeingRestored()) {
      local.clearForRestore();
    }
    // So that clients need only another host after a promotion.
    if (Files.exists(primary.secrets().passwordFile())) {
      TextFiles.write(
          ConfigFile.in(local.folder()).secrets().passwordFile(),
          primary.secrets().password() + "\n");
    }
  }

  /** Keeps a promotion and the deletion of a standby's data apart. */
  private static FolderLock lockRole(ConfigFile file) {
    return FolderLock.tryOn(file.folder().resolve("promotion-lock"))
        .orElseThrow(
            () ->
                SqlState.OBJECT_IN_USE.error(
                    "this standby is being promoted, or is starting from a snapshot; try again once that has ended"));
  }

  /** {@code cluster promote}. */
  static void promote(ConfigFile file, boolean agreed) {
    try (Operator operator = new Operator(file, ClusterCommand::tell);
        var _ = lockRole(file)) {
      var local = Optional.of(file.folder()).filter(LocalCluster::existsIn).map(LocalCluster::open);
      ReviewedPlan reviewed = ReviewedPlan.ofPromotion(file);
      Promotion plan = Promotion.plan(operator).orElse(null);
      if (plan == null) {
        System.out.println("this cluster has been promoted already");
      } else {
        plan.silence().ifPresent(cause -> ClusterCommand.tell("the primary: " + cause));
        System.out.println(plan.describe());
        boolean isNews = plan.needsSecondLook() && !Files.exists(reviewed.file());
        String situation = plan.describe().lines().findFirst().orElseThrow();
        reviewed.requireAgreed(situation, agreed);
        // If the primary goes silent now, a rerun must not slip from losing nothing to losing some.
        TextFiles.write(reviewed.file(), situation);
        if (isNews) {
          throw SqlState.CANCELLED.error(
              "nothing was changed; if %s, run the command again"
                  .formatted(
                      plan.hasRival() ? "that other cluster is gone" : "that is what you want"));
        }
        // A start from a snapshot may have been cut off, and its rerun would clear this cluster.
        local.ifPresent(LocalCluster::markRestored);
        System.out.println("promoted at delta " + plan.carryOut());
      }
      reviewed.forget();
      local.ifPresent(it -> it.standbyWatcher().retire());
      keepSnapshotsUnless(requireNonNull(reportOf(file).site().promotion()).theirs()::covers, file);
      tidy(file);
      StoppedSequences.warnings(operator).forEach(ClusterCommand::tell);
    }
  }
}
