package io.isochron.backup.standby;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.config.ConfigFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps that make one cluster a standby of another. */
public final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final Duration GATEWAY_ANSWER = Duration.ofSeconds(3);

  /** What has come of asking an existing cluster to follow. */
  public enum Outcome {
    FOLLOWS,
    /** It has to start again, and has no change that the primary never had. */
    TOO_FAR_BEHIND,
    /** It has to start again, and may have changes that exist nowhere else. */
    DIVERGED
  }

  private final Operator primary;
  private final ConfigFile own;
  private final SiteReport source;

  /**
   * Refuses unless {@code primary} takes writes. The standby's folder need not exist yet. The
   * operator must have made no call, which could raise the primary's format.
   */
  public Standby(Operator primary, ConfigFile own) {
    this.primary = primary.ofAnotherCluster();
    this.own = own;
    source = primary.ask(OperatorMethods.SITE, Done.DONE);
    if (!source.site().takesWrites()) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "the cluster in %s takes no writes (its role is %s); follow the one that does"
              .formatted(primary.file().folder(), source.site().role()));
    }
  }

  /**
   * For questions to a site once a snapshot may have been taken. That gives this process the
   * primary's format, which an ordinary request would pass on.
   */
  public static Operator observerOf(ConfigFile site) {
    return new Operator(site).ofAnotherCluster();
  }

  private PrimaryLink link() {
    return PrimaryLink.between(primary.file(), own);
  }

  /**
   * Backs the primary up, and has it keep its history from then on. Returns that backup's state.
   */
  public CatalogState takeSnapshot(BackupLocation place) {
    holdHistoryFrom(source.head().delta());
    return Backup.takeOnce(primary, place).state();
  }

  private void holdHistoryFrom(long delta) {
    try {
      changeConsumer(ConsumerChange.Create.ofCluster(delta, NamedConsumer.USUAL_MAX_LAG));
    } catch (IsochronException e) {
      if (e.state() != SqlState.DUPLICATE_OBJECT) {
        throw e;
      }
      changeConsumer(new ConsumerChange.Advance(delta));
    }
  }

  private void changeConsumer(ConsumerChange change) {
    primary.ask(
        OperatorMethods.SUBMIT, new Command.ChangeConsumer(link().consumer(), User.ADMIN, change));
  }

  /** The first state of a standby, from that of a cluster which is restored from a snapshot. */
  public CatalogState firstState(CatalogState restored, CatalogState snapshot) {
    return Sites.following(restored, StreamPosition.of(snapshot), link().encrypt(own.secrets()));
  }

  /**
   * Has a running cluster follow from where it is: a standby of this primary, or its predecessor.
   */
  public Outcome attach(Operator cluster) {
    SiteReport found = cluster.ask(OperatorMethods.SITE, Done.DONE);
    Site.Upstream upstream = found.site().upstream();
    UUID origin = upstream != null ? upstream.position().cluster() : found.head().cluster();
    Site.Promotion promotion = source.site().promotion();
    if (upstream != null && origin.equals(source.head().cluster())) {
      return relink(cluster, upstream);
    } else if (promotion == null || !origin.equals(promotion.theirs().cluster())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s holds a cluster that is neither a standby of that primary nor its predecessor; use a new folder"
              .formatted(own.folder()));
    } else if (wasPromotedSince(cluster, found.site(), promotion.theirs())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the %s in %s was promoted after the cluster in %s, which is out of date; nothing was changed. Make that one the standby"
              .formatted(
                  upstream == null ? "cluster" : "primary of the standby",
                  own.folder(),
                  primary.file().folder()));
    } else if (upstream != null) {
      return promotion.theirs().covers(upstream.position())
          ? Outcome.TOO_FAR_BEHIND
          : Outcome.DIVERGED;
    }

    if (found.site().takesWrites()) {
      submit(
          cluster,
          new SiteCommand.InRole(
              found.site().roleSince(), new SiteCommand.Fence(source.head().cluster())));
    }
    SiteReport fenced = cluster.ask(OperatorMethods.SITE, Done.DONE);
    if (!promotion.hasAllOf(fenced.site(), fenced.head().delta())) {
      return Outcome.DIVERGED;
    } else if (isGone(() -> holdHistoryFrom(promotion.ours().delta()))) {
      return Outcome.TOO_FAR_BEHIND;
    }
    dropConsumerOfPrimary(cluster);
    submit(cluster, new SiteCommand.Demote(promotion, link().encrypt(own.secrets())));
    var _ = informGateways(cluster);
    return Outcome.FOLLOWS;
  }

  /** Whether a cluster, or the one that it follows, was promoted after a place in its stream. */
  private static boolean wasPromotedSince(Operator cluster, Site site, StreamPosition place) {
    if (site.upstream() == null) {
      return site.promotion() != null && !place.covers(site.promotion().ours());
    }
    return Backup.hasEvent(
        cluster,
        it ->
            Sites.isPromotionOf(place.cluster(), it.action())
                && it.happenedAt().isAfter(place.stampedAt()));
  }

  /** A primary that was out of reach still holds history for the standby that took over from it. */
  private void dropConsumerOfPrimary(Operator cluster) {
    String name = PrimaryLink.between(own, primary.file()).consumer();
    if (Backup.latestState(cluster).consumers().containsKey(name)) {
      cluster.ask(
          OperatorMethods.SUBMIT,
          new Command.ChangeConsumer(name, User.ADMIN, new ConsumerChange.Drop()));
    }
  }

  /** Whether a standby of this primary has to start again, and would lose no change by that. */
  public boolean isTooFarBehind(Site.Upstream upstream) {
    return upstream.needsSnapshot() && !hasDiverged(upstream.position());
  }

  /** Whether the primary has every change up to a place in its own stream or its predecessor's. */
  public boolean primaryHas(StreamPosition place) {
    Site.Promotion promotion = source.site().promotion();
    return promotion != null && promotion.theirs().covers(place) || !hasDiverged(place);
  }

  private boolean hasDiverged(StreamPosition position) {
    return isGone(
        () -> primary.ask(StreamMethods.NEXT, new StreamMethods.Next(position, 1, false)));
  }

  private Outcome relink(Operator cluster, Site.Upstream upstream) {
    StreamPosition position = upstream.position();
    if (hasDiverged(position)) {
      return Outcome.DIVERGED;
    } else if (upstream.needsSnapshot() || isGone(() -> holdHistoryFrom(position.delta()))) {
      return Outcome.TOO_FAR_BEHIND;
    }
    dropConsumerOfPrimary(cluster);
    submit(cluster, new SiteCommand.Relink(position.cluster(), link().encrypt(own.secrets())));
    return Outcome.FOLLOWS;
  }

  /**
   * Waits until a standby has all that the primary had at the call. Returns false if it turns out
   * to need a snapshot.
   */
  public boolean awaitCaughtUp(Operator cluster, Duration patience) {
    StreamPosition goal = primary.ask(OperatorMethods.SITE, Done.DONE).head();
    Deadline deadline = cluster.scheduler().deadline(patience);
    Deadline troubled = deadline;
    while (true) {
      Site.Upstream now = cluster.ask(OperatorMethods.SITE, Done.DONE).site().upstream();
      if (now == null || now.position().covers(goal) || now.needsSnapshot()) {
        return now == null || !now.needsSnapshot();
      }
      if (now.trouble() == null || troubled.equals(deadline)) {
        troubled = cluster.scheduler().deadline(Duration.ofMinutes(1));
      }
      String progress =
          "the standby is at delta %d of %d%s"
              .formatted(
                  now.position().delta(),
                  goal.delta(),
                  now.trouble() == null ? "" : " (" + now.trouble().message() + ")");
      if (deadline.hasPassed() || troubled.hasPassed()) {
        throw SqlState.UNAVAILABLE.error(progress + "; it serves, and goes on trying unaided");
      }
      cluster.progress().offer(() -> progress);
      Operator.pause();
    }
  }

  private static boolean isGone(Runnable request) {
    try {
      request.run();
      return false;
    } catch (IsochronException e) {
      if (e.state() != SqlState.HISTORY_GONE) {
        throw e;
      }
      return true;
    }
  }

  private static void submit(Operator cluster, SiteCommand command) {
    cluster.ask(OperatorMethods.SUBMIT, new Command.OfSite(command));
  }

  /** Brings the gateways up to date with the cluster's role, which a login does not wait for. */
  static SiteReport informGateways(Operator cluster) {
    for (Node node : cluster.members().values()) {
      if (node.role().equals(Node.GATEWAY) && node.up()) {
        try {
          cluster.call(node.address(), OperatorMethods.SITE, Done.DONE, GATEWAY_ANSWER);
        } catch (IsochronException e) {
          LOG.info("{} will hear of it later: {}", node.name(), e.getMessage());
        }
      }
    }
    return cluster.ask(OperatorMethods.SITE, Done.DONE);
  }
}
