package io.isochron.backup;

import io.isochron.backup.IncrementFile.Offset;
import io.isochron.backup.stream.RemoteApplier;
import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ClusterConfig;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A whole backup and the increments that lead from it to one delta, all of which have been read and
 * found whole. The cluster is formed from the former, and takes no writes until it has the latter.
 */
public final class RestorePoint {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** What a replay gets while a node is away, or if its last step was taken unbeknown to it. */
  private static final Set<SqlState> PASSING =
      Set.of(
          SqlState.NODE_UNREACHABLE,
          SqlState.UNAVAILABLE,
          SqlState.OUTCOME_UNKNOWN,
          SqlState.ROLLED_BACK,
          SqlState.WRONG_OBJECT_TYPE);

  private final Chain chain;
  private final Contents whole;
  private final long delta;
  private final LaterNumbers later = new LaterNumbers();

  private List<IncrementFile> way = List.of();
  private int version;

  /** The cluster that this run forms, or has replayed into. */
  private @Nullable UUID ownCluster;

  private boolean isHeld;
  private boolean lacksPurgedTable;

  /** The last delta that a place holds, with all that followed it. */
  public static RestorePoint latestIn(BackupLocation root) {
    Chain chain = new Chain(finishedIn(root).getFirst());
    return new RestorePoint(chain, chain.end().delta(), chain.end()::equals);
  }

  /** A delta as the first backup to reach it has it, so damage to a later one does not matter. */
  public static RestorePoint in(BackupLocation root, long delta) {
    List<Chain> chains = new ArrayList<>();
    IsochronException failure = null;
    for (BackupLocation place : finishedIn(root)) {
      try {
        Chain chain = new Chain(place);
        if (chain.start().delta() <= delta && delta <= chain.end().delta()) {
          return new RestorePoint(chain, delta, offset -> offset.delta() >= delta).knowing(root);
        }
        chains.addFirst(chain);
      } catch (IsochronException e) {
        failure = failure == null ? e : failure; // An older chain may have it.
      }
    }
    String reason = "";
    for (Chain chain : chains) {
      try {
        if (delta < chain.start().delta()) {
          return new RestorePoint(chain, delta, _ -> true).knowing(root);
        }
      } catch (IsochronException e) {
        reason = reason.isEmpty() ? ", since " + e.getMessage() : reason;
      }
    }
    throw failure != null
        ? failure
        : SqlState.INVALID_PARAMETER.error(
            "%s cannot be restored to delta %d%s; it holds %s"
                .formatted(
                    root,
                    delta,
                    reason,
                    chains.stream().map(Chain::deltas).collect(Collectors.joining(", and "))));
  }

  /** Newest first. If there is none, the place itself, whose chain then says so. */
  private static List<BackupLocation> finishedIn(BackupLocation root) {
    List<BackupLocation> finished =
        Chain.allIn(root).descendingMap().values().stream()
            .filter(it -> !Chain.isUnfinished(it))
            .toList();
    return finished.isEmpty() ? List.of(root) : finished;
  }

  private RestorePoint(Chain chain, long delta, Predicate<Offset> isWanted) {

    this.chain = chain;
    this.delta = delta;
    whole =
        delta < chain.start().delta()
            ? EarlierContents.of(chain.place(), chain.base(), delta)
            : chain.base();
    List<IsochronException> damage = new ArrayList<>();
    do {
      way = chain.wayTo(isWanted);
    } while (!isWhole(damage));
    Offset reached = chain.endOf(way);
    var _ = Restore.verify(chain.place());
    if (!isWanted.test(reached)) {
      throw SqlState.DAMAGED.error(
          "%s; it is whole up to --delta %d"
              .formatted(
                  damage.isEmpty()
                      ? "an increment is missing from the backup in " + chain.place()
                      : damage.getFirst().getMessage(),
                  reached.delta()));
    }
    if (!isHeld) {
      throw SqlState.HISTORY_GONE.error(
          "the cluster that was backed up skipped the number " + delta);
    }
  }

  private RestorePoint knowing(BackupLocation root) {
    if (!way.isEmpty() || !whole.state().sequences().byName().isEmpty()) {
      finishedIn(root).forEach(it -> later.read(it, chain.start().cluster(), delta));
    }
    return this;
  }

  /** Reads the increments of the way, up to the first that is damaged. */
  private boolean isWhole(List<IsochronException> damage) {
    isHeld = delta <= chain.start().delta();
    lacksPurgedTable = false;
    for (IncrementFile file : way) {
      try {
        Increment increment = chain.open(file);
        version = increment.version();
        increment.batches(chain.place()).forEach(this::note);
      } catch (IsochronException e) {
        chain.passOver(file, e);
        damage.add(e);
        return false;
      }
    }
    return true;
  }

  private void note(StreamRecord.Begin batch) {
    lacksPurgedTable |= batch.from().delta() < delta && !batch.purged().isEmpty();
    for (Commit commit : batch.commits()) {
      isHeld |= commit.delta() != null && commit.delta().delta() == delta;
      if (commit.gap() != null) {
        DeltaGaps.NONE.plus(commit.gap()).requireReadable(delta);
      }
    }
  }

  Chain chain() {
    return chain;
  }

  List<IncrementFile> way() {
    return way;
  }

  public int increments() {
    return way.size();
  }

  public long delta() {
    return delta;
  }

  /** What forms the cluster. {@link #finish} must follow. */
  public Restore restore(ClusterConfig config) {
    Restore restore =
        new Restore(
            chain.place(),
            whole,
            delta,
            config,
            state ->
                way.isEmpty()
                    ? Restore.skipping(
                        state.withCounters(later.furthest(state)), chain.end().delta())
                    : Sites.following(state, chain.start()));
    ownCluster = restore.clusterId();
    return restore;
  }

  /** Replays the increments that the cluster lacks, and lets it take writes. It may be repeated. */
  public void finish(Operator operator, Consumer<String> listener) {
    if (lacksPurgedTable) {
      listener.accept("a table was purged before its last changes were backed up, and is left out");
    }
    Deadline deadline = operator.scheduler().deadline(PATIENCE);
    for (long reached = 0; ; ) {
      RetryingCalls calls = new RetryingCalls(operator);
      calls.awaitCatalog();
      CatalogState state = Backup.latest(calls);
      Site.Upstream upstream = state.site().upstream();
      // It takes writes, and may have gone on.
      if (upstream == null && state.clusterId().equals(ownCluster)) {
        return;
      }
      if (upstream == null ? !Restore.standsAt(calls, state, delta) : state.lastDelta() > delta) {
        throw SqlState.BAD_CONFIGURATION.error(
            "an earlier run has restored this cluster to delta %d; restore delta %d into new folders"
                .formatted(state.lastDelta(), delta));
      }
      if (upstream == null) {
        return;
      }
      ownCluster = state.clusterId();
      if (state.lastDelta() > reached) {
        reached = state.lastDelta();
        deadline = operator.scheduler().deadline(PATIENCE);
      }
      try {
        replay(operator, upstream.position());
      } catch (IsochronException e) {
        if (!PASSING.contains(e.state()) || deadline.hasPassed()) {
          throw e;
        }
        operator.progress().offer(() -> "trying again: " + e.getMessage());
        operator.scheduler().sleep(Duration.ofMillis(500));
      }
    }
  }

  private void replay(Operator operator, StreamPosition from) {
    operator.ask(OperatorMethods.SUBMIT, new Command.Upgrade(version));
    RemoteApplier applier = new RemoteApplier(operator, delta);
    for (IncrementFile file : way) {
      // One that ends just there may still have its checkpoint to give.
      if (file.to().compareTo(Offset.of(from)) >= 0) {
        operator
            .progress()
            .offer(
                () ->
                    "replaying what followed delta %d, up to delta %d"
                        .formatted(file.from().delta(), delta));
        chain.open(file).forEach(chain.place(), applier);
      }
    }
    applier.flush();
    CatalogState state = Backup.latest(new RetryingCalls(operator));
    if (state.lastDelta() != delta) {
      throw SqlState.ROLLED_BACK.error(
          "the cluster has replayed only up to delta " + state.lastDelta());
    }
    CatalogState known = state.withCounters(later.furthest(state));
    Map<Integer, Sequences.Counter> moved = new TreeMap<>(later.furthest(state));
    moved.putAll(
        LostNumbers.unpaced(known, Duration.between(whole.state().stampedAt(), Instant.now())));
    StoppedSequences.move(operator, state, moved);
    var promote =
        new SiteCommand.Promote(
            SiteCommand.Promote.Kind.RESTORE, Restore.firstOwnDelta(state, chain.end().delta()));
    operator.ask(OperatorMethods.SUBMIT, new Command.OfSite(promote));
  }
}
