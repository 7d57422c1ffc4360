package io.isochron.backup.standby;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.backup.Backup;
import io.isochron.backup.StoppedSequences;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.SiteCommand.Promote;
import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a standby take writes: first a plan that says what could be lost, and then the promotion.
 */
public final class Promotion {
  private static final Logger LOG = LoggerFactory.getLogger(Promotion.class);

  /** A primary that has not answered for so long counts as out of reach. */
  private static final Duration REACH = Duration.ofSeconds(8);

  /** How long a standby may go without progress before the wait for it is given up. */
  private static final Duration STALL = Duration.ofMinutes(10);

  /**
   * The primary is fenced once the standby has needed no longer than this to draw level with it.
   */
  private static final Duration NEARLY_LEVEL = Duration.ofSeconds(5);

  private static final int TRIES_TO_DRAW_LEVEL = 20;
  private static final int FIRST_VERSION_WITH_UNFENCE = 4;

  private final Operator standby;
  private final UUID id;
  private final long roleSince;
  private final Site.Upstream upstream;
  private final PrimaryLink link;

  /** Null if the primary is out of reach. */
  private @Nullable SiteReport primary;

  private int primaryVersion;
  private String silence = "";

  /** Works out a plan, and changes nothing. Empty if the cluster has been promoted already. */
  public static Optional<Promotion> plan(Operator standby) {
    SiteReport own = standby.ask(OperatorMethods.SITE, Done.DONE);
    Site.Upstream upstream = own.site().upstream();
    if (own.site().takesWrites() && own.site().promotion() != null) {
      return Optional.empty();
    } else if (upstream == null) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          own.site().takesWrites()
              ? "this cluster is not a standby; it takes writes already"
              : "this cluster has been fenced; make it a standby of its successor with `isochron standby`, and promote it then");
    } else if (upstream.link().length == 0) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "the restore into this cluster did not finish; run it again");
    }
    return Optional.of(new Promotion(standby, own, upstream));
  }

  private Promotion(Operator standby, SiteReport own, Site.Upstream upstream) {
    this.standby = standby;
    id = own.head().cluster();
    roleSince = own.site().roleSince();
    this.upstream = upstream;
    link = PrimaryLink.decrypt(upstream.link(), standby.file().secrets());
    try {
      SiteReport found = askPrimary(OperatorMethods.SITE, Done.DONE);
      boolean isOwn = found.head().cluster().equals(upstream.position().cluster());
      if (isOwn) {
        primaryVersion =
            askPrimary(StreamMethods.NEXT, new StreamMethods.Next(found.head(), 1, false))
                .version();
        primary = found;
      }
      silence = "another cluster answers at its addresses";
    } catch (IsochronException e) {
      silence = e.getMessage();
    }
  }

  private <Q, R> R askPrimary(Method<Q, R> method, Q request) {
    Deadline deadline = standby.scheduler().deadline(REACH);
    try (PrimaryConnection connection = new PrimaryConnection(link, standby.scheduler())) {
      while (true) {
        try {
          return connection.askAll(method, request, REACH);
        } catch (IsochronException e) {
          if (deadline.hasPassed()) {
            throw e;
          }
          standby.scheduler().sleep(Duration.ofMillis(200));
        }
      }
    }
  }

  /** Whether the primary has made way for some other cluster, which may be taking writes. */
  public boolean hasRival() {
    return primary != null && !primary.site().takesWrites() && !primary.site().isFencedFor(id);
  }

  /** Whether the primary answers, and the promotion may do harm all the same. */
  public boolean needsSecondLook() {
    return primary != null && !losesNothing();
  }

  public boolean losesNothing() {
    return primary != null && !hasRival() && !upstream.needsSnapshot();
  }

  /** Why the primary is out of reach, if it is. The words may differ from one try to the next. */
  public Optional<String> silence() {
    return primary == null ? Optional.of(silence) : Optional.empty();
  }

  /** What will happen, and what could be lost. The first line has no figure that moves. */
  public String describe() {
    UUID old = upstream.position().cluster();
    if (losesNothing()) {
      return "The primary, cluster %s, answers. It will be fenced: it rolls its open writes back and takes no more.\nThis cluster then gets all its deltas and takes over. Nothing is lost.%s"
          .formatted(
              old,
              upstream.recovered()
                  ? " Delta numbers and sequences will jump, since this cluster has been recovered."
                  : "");
    }
    String situation =
        primary == null
            ? "cannot be reached, and so cannot be fenced. If it still runs, it goes on taking writes, so keep clients away from it."
            : hasRival()
                ? "has already made way for another cluster. If that one still runs, there will be two that take writes."
                : primary.site().isFencedFor(id) && canUnfence()
                    ? "is fenced, but this standby can no longer catch up with it. It will take writes again. Only if you then ask once more is this cluster promoted, as follows."
                    : "will be fenced, but this standby can no longer catch up with it. To lose nothing, run `isochron standby` again first.";
    long latest =
        Math.max(upstream.latestDelta(), hasRival() ? requireNonNull(primary).head().delta() : 0);
    long own = upstream.position().delta();
    return "The primary, cluster %s, %s\nThis cluster has every delta up to %d, and all that had committed by %s. Whatever committed later is lost%s.\nDelta numbers and sequences will jump, so that none is used twice."
        .formatted(
            old,
            situation,
            own,
            upstream.completeUntil(),
            latest > own ? ", and the primary is known to have reached delta " + latest : "");
  }

  /**
   * Carries the plan out, and returns the latest delta once every gateway that is up takes writes.
   */
  public long carryOut() {
    boolean fences = primary != null && !hasRival();
    if (fences) {
      makeWay(requireNonNull(primary).site());
    }
    promote();
    if (fences) {
      tellPrimary(
          new Command.ChangeConsumer(link.consumer(), User.ADMIN, new ConsumerChange.Drop()),
          Duration.ofSeconds(1));
    }
    return Standby.informGateways(standby).head().delta();
  }

  /** Returns once the primary is fenced, and the standby has all that it can get. */
  private void makeWay(Site found) {
    if (found.takesWrites() && losesNothing()) {
      drawLevel();
    } else if (!found.takesWrites() && !losesNothing() && canUnfence()) {
      throw giveBack("this standby can no longer catch up; run `isochron standby` again");
    }
    StreamPosition end = fence(found);
    String obstacle = losesNothing() ? awaitStandby(end, end.stampedAt()) : null;
    if (obstacle != null) {
      throw canUnfence()
          ? giveBack(obstacle)
          : unfinished("is fenced at delta " + end.delta(), obstacle);
    }
  }

  private void drawLevel() {
    String obstacle = null;
    for (int tries = 0; obstacle == null && tries < TRIES_TO_DRAW_LEVEL; tries++) {
      Deadline soon = standby.scheduler().deadline(NEARLY_LEVEL);
      StreamPosition head = askPrimary(OperatorMethods.SITE, Done.DONE).head();
      // Only a standby that is following now hears of a later time.
      obstacle = awaitStandby(head, head.stampedAt().plusNanos(1));
      if (obstacle == null && !soon.hasPassed()) {
        return;
      }
    }
    throw SqlState.UNAVAILABLE.error(
        "nothing was changed, and the primary goes on taking writes: "
            + requireNonNullElse(
                obstacle,
                "this standby does not draw level with it; pause the large writes first"));
  }

  /**
   * A standby that has been recovered may have lost a promotion, and the numbers that it gave out.
   */
  private boolean canUnfence() {
    return primaryVersion >= FIRST_VERSION_WITH_UNFENCE && !upstream.recovered();
  }

  /**
   * Lifts the fence, and returns the error to end with. Another run may be counting on that fence.
   * But it has read the standby's role before it renewed the primary's, and this does the reverse,
   * so one of the two is refused.
   */
  private IsochronException giveBack(String obstacle) {
    Site fenced = askPrimary(OperatorMethods.SITE, Done.DONE).site();
    standby.ask(OperatorMethods.SUBMIT, inRole(roleSince, new SiteCommand.RenewRole()));
    if (fenced.isFencedFor(id)) {
      tellPrimary(inRole(fenced.roleSince(), new SiteCommand.Unfence()), REACH);
    }
    return askPrimary(OperatorMethods.SITE, Done.DONE).site().takesWrites()
        ? SqlState.UNAVAILABLE.error(
            "this cluster was not promoted, and the primary takes writes again: " + obstacle)
        : unfinished("is still fenced", obstacle);
  }

  private void tellPrimary(Command command, Duration patience) {
    try (PrimaryConnection connection = new PrimaryConnection(link, standby.scheduler())) {
      connection.askAll(OperatorMethods.SUBMIT.acrossClusters(primaryVersion), command, patience);
    } catch (IsochronException e) {
      LOG.debug("The primary does not confirm {}: {}", command, e.getMessage());
    }
  }

  private static Command inRole(long since, SiteCommand command) {
    return new Command.OfSite(new SiteCommand.InRole(since, command));
  }

  private void promote() {
    Scheduler scheduler = standby.scheduler();
    CatalogState state = Backup.latestState(standby);
    if (!losesNothing() || upstream.recovered()) {
      Duration lostTime = Duration.between(upstream.completeUntil(), scheduler.now());
      StoppedSequences.move(standby, state, LostNumbers.unpaced(state, lostTime));
    }
    long next =
        Sites.failoverNumber(
            state,
            Math.max(upstream.latestDelta(), primary == null ? 0 : primary.head().delta()),
            scheduler.now(),
            scheduler.random());
    Promote promote =
        new Promote(losesNothing() ? Promote.Kind.SWITCHOVER : Promote.Kind.FAILOVER, next);
    try {
      standby.ask(OperatorMethods.SUBMIT, inRole(roleSince, promote));
    } catch (IsochronException e) {
      // A request whose answer was lost is sent again, and then finds no standby.
      if (!standby.ask(OperatorMethods.SITE, Done.DONE).site().takesWrites()) {
        throw e;
      }
    }
  }

  /** Every member is asked, so all but one are refused. Only the state says whether it worked. */
  private StreamPosition fence(Site found) {
    boolean changes = found.takesWrites() || primaryVersion >= FIRST_VERSION_WITH_UNFENCE;
    if (changes) {
      SiteCommand command =
          found.takesWrites() ? new SiteCommand.Fence(id) : new SiteCommand.RenewRole();
      tellPrimary(inRole(found.roleSince(), command), REACH);
    }
    Site now;
    try {
      now = askPrimary(OperatorMethods.SITE, Done.DONE).site();
    } catch (IsochronException e) {
      throw unfinished("may be fenced, but has stopped answering", e.getMessage());
    }
    if (!now.isFencedFor(id) || changes && now.roleSince() == found.roleSince()) {
      throw unfinished("has not made way for this cluster", "see its sys.replication");
    }
    return requireNonNull(now.fence()).end();
  }

  /**
   * Waits for a place, and for a checkpoint from a time on, which has the sequences' counters too.
   * Returns null, or else why the standby does not get there.
   */
  private @Nullable String awaitStandby(StreamPosition end, Instant time) {
    StreamPosition reached = upstream.position();
    Deadline stalled = standby.scheduler().deadline(STALL);
    Deadline troubled = standby.scheduler().deadline(REACH);
    while (true) {
      Site.Upstream now = standby.ask(OperatorMethods.SITE, Done.DONE).site().upstream();
      if (now == null || now.position().covers(end) && !now.completeUntil().isBefore(time)) {
        return null;
      }
      if (!reached.covers(now.position())) {
        reached = now.position();
        stalled = standby.scheduler().deadline(STALL);
      }
      boolean hasGateway =
          standby.members().values().stream()
              .anyMatch(it -> it.role().equals(Node.GATEWAY) && it.up());
      if (now.trouble() == null && hasGateway) {
        troubled = standby.scheduler().deadline(REACH);
      }
      if (stalled.hasPassed() || troubled.hasPassed()) {
        return "this standby is stuck at delta %d of %d: %s"
            .formatted(
                reached.delta(), end.delta(), requireNonNullElse(now.advice(), "see its gateways"));
      }
      standby
          .progress()
          .offer(
              () ->
                  "waiting for delta %d; this cluster is at %d"
                      .formatted(end.delta(), now.position().delta()));
      Operator.pause();
    }
  }

  private static IsochronException unfinished(String situation, String cause) {
    return SqlState.UNAVAILABLE.error(
        "the primary %s (%s). This cluster is still a standby; run the command again"
            .formatted(situation, cause));
  }
}
