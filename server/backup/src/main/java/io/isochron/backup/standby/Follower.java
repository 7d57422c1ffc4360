package io.isochron.backup.standby;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.stream.DeltaReader;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.stream.StreamMethods.Page;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.UpgradeMethods;
import io.isochron.client.OperatorMethods;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.config.Secrets;
import io.isochron.coordinator.write.Replayer;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standby up with its primary. Every gateway has one, and the first that is up by name does
 * the work. Two may overlap, since the catalog takes each commit only at its own place.
 */
public final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** Gathers small commits, so that a busy primary answers few requests. */
  private static final Duration BETWEEN_PAGES = Duration.ofMillis(20);

  /**
   * Each is an entry in the primary's log, and its stamp shows the standby that nothing is missing.
   */
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

  private static final Duration BETWEEN_CHECKPOINTS = Duration.ofMillis(250);
  private static final Duration REPORT_ANSWER = Duration.ofSeconds(3);
  private static final Duration ROWS_PATIENCE = Duration.ofSeconds(3);

  /** An election on either side is no trouble to tell of. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Secrets secrets;
  private final Writes writes;

  private Follower(Catalog catalog, Scheduler scheduler, Secrets secrets, Writes writes) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.secrets = secrets;
    this.writes = writes;
  }

  public static void start(Catalog catalog, Scheduler scheduler, Secrets secrets, Writes writes) {
    Follower follower = new Follower(catalog, scheduler.forRequests(), secrets, writes);
    RetryingTask.repeat(
        scheduler, "following the primary", BETWEEN_LOOKS, follower::followIfChosen);
  }

  /** What to follow, if it is this gateway's turn. */
  private Site.@Nullable Upstream duty() {
    CatalogState state = catalog.state();
    Site.Upstream upstream = state.site().upstream();
    String self = catalog.boot().node();
    return upstream == null
            || upstream.link().length == 0
            || !state.nodes().values().stream()
                .filter(node -> node.role().equals(Node.GATEWAY) && node.up())
                .map(Node::name)
                .min(Comparator.naturalOrder())
                .orElse(self)
                .equals(self)
        ? null
        : upstream;
  }

  private void followIfChosen() {
    Site.Upstream first = duty();
    if (first == null) {
      return;
    }
    try (Session session = new Session(PrimaryLink.decrypt(first.link(), secrets))) {
      LOG.info(
          "Following cluster {} from delta {}",
          first.position().cluster(),
          first.position().delta());
      for (Site.Upstream now = first;
          now != null && Arrays.equals(now.link(), first.link());
          now = duty()) {
        session.tryStep(now);
      }
    } catch (IsochronException e) {
      tell(first, 0, e);
      throw e;
    }
  }

  /** Puts a reason for not following into the standby's catalog, unless it has one like it. */
  private void tell(Site.Upstream upstream, long latestDelta, IsochronException reason) {
    Failure known = upstream.trouble();
    boolean isNews = known == null || known.state() != reason.state() && !upstream.needsSnapshot();
    if (!isNews && latestDelta <= upstream.latestDelta()) {
      return;
    }
    Failure told = known == null || isNews ? Failure.of(reason) : known;
    try {
      submit(new SiteCommand.ReportTrouble(upstream.position(), latestDelta, told));
    } catch (IsochronException e) {
      LOG.debug("The catalog does not take the reason for not following: {}", e.getMessage());
    }
  }

  private void submit(SiteCommand command) {
    catalog.submit(new Command.OfSite(command), scheduler.deadline(GRACE));
  }

  /** One gateway's turn, over one link. */
  private final class Session implements AutoCloseable {
    private final PrimaryLink link;
    private final PrimaryConnection primary;
    private final DeltaReader reader;
    private final Replayer replayer = new Replayer(writes);
    private final ShownState shown = new ShownState(scheduler, this::askSite);
    private Backoff pauses = newPauses();
    private Deadline troubleDue = scheduler.deadline(GRACE);
    private Deadline reportDue = scheduler.deadline(Duration.ZERO);
    private Deadline versionDue = scheduler.deadline(Duration.ZERO);
    private Deadline checkpointDue = scheduler.deadline(Duration.ZERO);
    private Deadline progressDue = scheduler.deadline(Duration.ZERO);
    private CompletableFuture<?> report = CompletableFuture.completedFuture(Done.DONE);
    private Instant checkpointed = Instant.EPOCH;
    private long reportedDelta = -1;
    private long latestDelta;

    Session(PrimaryLink link) {
      this.link = link;
      primary = new PrimaryConnection(link, scheduler);
      reader = new DeltaReader(primary.network()::enter, scheduler, link.members());
    }

    private static Backoff newPauses() {
      return new Backoff(Duration.ofMillis(10), Duration.ofSeconds(1));
    }

    void tryStep(Site.Upstream upstream) {
      try {
        var _ = scheduler.contain(Futures.asSupplier(() -> step(upstream)));
        troubleDue = scheduler.deadline(GRACE);
        pauses = newPauses();
      } catch (IsochronException e) {
        LOG.debug(
            "Following failed after delta {}: {}", upstream.position().delta(), e.getMessage());
        replayer.close();
        if (troubleDue.hasPassed() || e.state() == SqlState.HISTORY_GONE) {
          tell(upstream, latestDelta, e);
        }
        scheduler.sleep(pauses.next());
      }
    }

    private void step(Site.Upstream upstream) {
      Deadline nextPage = scheduler.deadline(BETWEEN_PAGES);
      reportIfDue(upstream.position().delta());
      Page page = reader.next(upstream.position(), true);
      StreamPosition head = page.checkpoint().head();
      latestDelta = head.delta();
      if (page.version() > catalog.state().formatVersion()) {
        throw SqlState.NOT_SUPPORTED.error(
            "the primary is at version %d; upgrade this standby, and it goes on"
                .formatted(page.version()));
      }
      tellVersionIfAhead(page.version());
      SiteReport earlier = shown.latest();
      IsochronException doubt = shown.await(head, GRACE);
      Site site = doubt == null ? requireNonNull(shown.latest()).site() : null;
      boolean isLatest =
          site != null && (site.takesWrites() || site.isFencedFor(catalog.state().clusterId()));
      progressDue = scheduler.deadline(BETWEEN_REPORTS);
      var ahead = page.checkpointsBeforeBatches();
      StreamPosition reached =
          reader.read(
              page,
              upstream.position(),
              record -> {
                if (record instanceof StreamRecord.Begin batch) {
                  BackupHolds.requireKeptBy(batch, catalog.state());
                  StreamRecord.Checkpoint beyond = requireNonNull(ahead.get(batch.from()));
                  replayer.takeCountersFrom(beyond);
                  if (isLatest) {
                    showProgress(beyond);
                  }
                }
                replayer.accept(record);
              },
              ROWS_PATIENCE);
      if (doubt != null) {
        throw doubt; // Only now, since those deltas have committed, and the primary may be dying.
      } else if (isLatest) {
        checkpointIfDue(upstream, page, page.checkpoint());
      } else if (earlier != null && reached.isAt(head) && head.covers(earlier.head())) {
        // Another site takes the writes, so the source's own clock says nothing of what is missing.
        Site then = earlier.site();
        checkpointIfDue(
            upstream,
            page,
            page.checkpoint().notAfter(earlier.head().stampedAt()).notAfter(then.completeUntil()));
        if (then.fence() != null) {
          throw SqlState.READ_ONLY.error(
              "the primary has made way for cluster %s; run `isochron standby` with that one"
                  .formatted(then.fence().successor()));
        }
      }
      scheduler.sleep(nextPage.remaining());
    }

    /** The primary's version waits for this. It is repeated, so a failure costs only time. */
    private void tellVersionIfAhead(int theirs) {
      int own = catalog.state().formatVersion();
      if (own > theirs && versionDue.hasPassed()) {
        var told = new UpgradeMethods.StandbyVersion(link.consumer(), own);
        var _ =
            primary
                .network()
                .call(reader.member(), UpgradeMethods.STANDBY_IS_AT, told, REPORT_ANSWER);
        versionDue = scheduler.deadline(BETWEEN_REPORTS);
      }
    }

    private SiteReport askSite() {
      try {
        return Futures.join(
            primary
                .network()
                .call(reader.member(), OperatorMethods.SITE, Done.DONE, REPORT_ANSWER));
      } catch (IsochronException e) {
        reader.askAnother();
        throw e;
      }
    }

    private void checkpointIfDue(
        Site.Upstream upstream, Page page, StreamRecord.Checkpoint checkpoint) {
      StreamPosition head = checkpoint.head();
      if (head.stampedAt().isAfter(checkpointed) && checkpointDue.hasPassed()) {
        replayer.accept(checkpoint);
        checkpointed = head.stampedAt();
        checkpointDue = scheduler.deadline(BETWEEN_CHECKPOINTS);
        List<String> members = CatalogMethods.Members.among(page.nodes()).addresses();
        if (!link.members().containsAll(members)
            && head.stampedAt().isAfter(upstream.completeUntil())) {
          submit(
              new SiteCommand.Relink(head.cluster(), link.withMembers(members).encrypt(secrets)));
        }
      }
    }

    /** A page may take minutes, and meanwhile both sites should show how far it has got. */
    private void showProgress(StreamRecord.Checkpoint beyond) {
      Site.Upstream now = catalog.state().site().upstream();
      if (progressDue.hasPassed() && now != null) {
        replayer.accept(beyond);
        reportIfDue(now.position().delta());
        progressDue = scheduler.deadline(BETWEEN_REPORTS);
      }
    }

    /** A member that cannot pass a report on is cut off from its leader, and so has no news. */
    private void reportIfDue(long delta) {
      if (!report.isDone() || !reportDue.hasPassed()) {
        return;
      }
      Command command = new Command.Tick();
      if (report.isCompletedExceptionally()) {
        reader.askAnother();
        reportedDelta = -1;
      } else if (delta != reportedDelta) {
        command =
            new Command.ChangeConsumer(
                link.consumer(), User.ADMIN, new ConsumerChange.Advance(delta));
        reportedDelta = delta;
      }
      report =
          primary.network().call(reader.member(), OperatorMethods.SUBMIT, command, REPORT_ANSWER);
      reportDue = scheduler.deadline(BETWEEN_REPORTS);
    }

    @Override
    public void close() {
      replayer.close();
      primary.close();
    }
  }
}
