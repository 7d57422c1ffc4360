package io.isochron.backup;

import io.isochron.backup.stream.DeltaReader;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds to a place what is new since its last backup. A named consumer keeps the cluster's history
 * for the next run. If that history is gone all the same, a new {@link Chain} begins.
 */
public final class IncrementalBackup {
  private static final Logger LOG = LoggerFactory.getLogger(IncrementalBackup.class);

  private static final int FIRST_FORMAT_WITH_A_STREAM = 3;

  /** What a run wrote, in words, and the last delta that the place now holds. */
  public record Result(String description, long delta) {}

  private final Operator operator;
  private final BackupLocation root;
  private final boolean verifiesAll;
  private final Consumer<String> listener;

  /** Increments of its own whose files another run may be deleting. */
  private final List<IncrementFile> doubted = new ArrayList<>();

  /** Without {@code verifiesAll} it reads only the last increment again, and what it writes. */
  public IncrementalBackup(
      Operator operator, BackupLocation root, boolean verifiesAll, Consumer<String> listener) {
    this.operator = operator;
    this.root = root;
    this.verifiesAll = verifiesAll;
    this.listener = listener;
  }

  public Result run() {
    new RetryingCalls(operator).awaitCatalog();
    NavigableMap<Integer, BackupLocation> chains = Chain.allIn(root);
    BackupLocation newest = chains.lastEntry().getValue();
    if (Chain.isUnfinished(newest)) {
      return beginOrResume(newest, chains.lastKey() + 1);
    }
    requireSameCluster(newest);
    Chain chain = null;
    List<IncrementFile> way;
    try {
      chain = new Chain(newest);
      doubted.forEach(chain::passOver);

      way = wholeWay(chain);
    } catch (IsochronException e) {
      return beginAgain(SqlState.DAMAGED, e, chain, chains.lastKey() + 1);
    }
    if (way.isEmpty()) {
      newest.tidy(chain.base()); // Its own run may have died just after the seal.
    }
    try {
      return extend(chain, chain.tipOf(way));
    } catch (IsochronException e) {
      return beginAgain(SqlState.HISTORY_GONE, e, chain, chains.lastKey() + 1);
    }
  }

  /** A purge or a truncation can keep a whole backup from resuming. */
  private Result beginOrResume(BackupLocation place, int nextChain) {
    Receipts.Start start = place.start().orElse(null);
    try {
      return begin(place);
    } catch (IsochronException e) {
      if (start == null || e.state() != SqlState.HISTORY_GONE) {
        throw e;
      }
      changeConsumer(consumerOf(start.state(), start.serial()), new ConsumerChange.Drop());
      return beginAgain(SqlState.HISTORY_GONE, e, null, nextChain);
    }
  }

  private void requireSameCluster(BackupLocation place) {
    UUID cluster = operator.ask(OperatorMethods.SITE, Done.DONE).head().cluster();
    UUID owner = Chain.clusterOf(place).orElse(cluster);
    if (!cluster.equals(owner)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s holds the backups of cluster %s, and this is cluster %s; give it a place of its own"
              .formatted(root, owner, cluster));
    }
  }

  /**
   * Starts the next chain if a failure is of the kind that calls for it, and else rethrows that.
   */
  private Result beginAgain(
      SqlState kind, IsochronException failure, @Nullable Chain old, int number) {
    if (failure.state() != kind) {
      throw failure;
    }
    BackupLocation place = Chain.in(root, number);
    listener.accept(
        "no increment can follow the last backup: %s%nstarting again from a whole backup, in %s"
            .formatted(failure.getMessage(), place));
    if (old != null) {
      changeConsumer(consumerOf(old), new ConsumerChange.Drop());
    }
    return begin(place);
  }

  private Result begin(BackupLocation place) {
    boolean resumes = place.start().isPresent();
    Contents whole =
        Backup.resume(
            operator,
            place,
            (state, serial) -> holdHistory(consumerOf(state, serial), state.lastDelta()));
    if (!resumes) {
      return new Result(whole.describe(), whole.state().lastDelta());
    }
    Chain chain = new Chain(place);
    Result since = extend(chain, chain.tipOf(List.of()));
    return new Result(whole.describe() + ", and " + since.description(), since.delta());
  }

  /** The longest way whose increments are whole, as far as they are read. */
  private List<IncrementFile> wholeWay(Chain chain) {
    if (verifiesAll) {
      var _ = Restore.verify(chain.place());
    }
    if (doubted.isEmpty() && !chain.reachesItsEnd()) {
      listener.accept(
          "an increment is missing from %s; backing up again what followed the one before"
              .formatted(chain.place()));
    }
    Set<IncrementFile> whole = new HashSet<>();
    while (true) {
      List<IncrementFile> way = chain.wayTo(_ -> false);
      int first = verifiesAll ? 0 : Math.max(0, way.size() - 1);
      if (way.stream().skip(first).allMatch(file -> !whole.add(file) || isWhole(chain, file))) {
        return way;
      }
    }
  }

  private boolean isWhole(Chain chain, IncrementFile file) {
    try {
      var _ = chain.open(file).batches(chain.place());
      return true;
    } catch (IsochronException e) {
      chain.passOver(file, e);
      listener.accept(
          "%s%nbacking up again what followed delta %d"
              .formatted(e.getMessage(), file.from().delta()));
      return false;
    }
  }

  private Result extend(Chain chain, Chain.Tip tip) {
    StreamPosition from = tip.position();
    if (chain.base().state().formatVersion() < FIRST_FORMAT_WITH_A_STREAM) {
      throw SqlState.HISTORY_GONE.error(
          "it is of an older format, whose definitions no stream has");
    }
    holdHistory(consumerOf(chain), from.delta());
    IncrementWriter writer = new IncrementWriter(chain.place(), operator.scheduler(), tip);
    StreamPosition to;
    IncrementFile file;
    Increment readBack;
    try {
      to = DeltaReader.of(operator).readToLatest(from, writer.andThen(this::tell));
      if (!writer.hasNews(to)) {
        chain.noteReached(tip.offset(), writer.run());
        changeConsumer(consumerOf(chain), new ConsumerChange.Advance(to.delta()));
        return new Result("nothing new", to.delta());
      }
      file = writer.finish(to);
      readBack = chain.open(file);
    } catch (IsochronException e) {
      if (clearAfter(writer, e)) {
        return run();
      }
      throw e;
    }
    if (writer.isOvertaken() && !readBack.files().isEmpty()) {
      doubted.add(file);
      return run();
    }
    chain.noteReached(file.to(), writer.run());
    changeConsumer(consumerOf(chain), new ConsumerChange.Advance(to.delta()));
    try {
      writer.deleteLeftovers();
      chain.deleteOldMarks();
    } catch (IsochronException e) {
      LOG.warn(
          "The increment is whole, but files of an interrupted one remain: {}", e.getMessage());
    }
    long bytes =
        file.blob().bytes() + readBack.files().stream().mapToLong(Contents.Blob::bytes).sum();
    return new Result(
        "what followed delta %d, in %,d bytes".formatted(from.delta(), bytes), to.delta());
  }

  /** Deletes a failed try's files, and returns whether another may do better. */
  private static boolean clearAfter(IncrementWriter writer, IsochronException failure) {
    try {
      writer.abandon();
      return writer.isOvertaken()
          || failure.state() == SqlState.DISK_FULL && writer.deleteAllUnfinished();
    } catch (IsochronException e) {
      LOG.warn("This run's files are left to a later one: {}", e.getMessage());
      return false;
    }
  }

  private void tell(StreamRecord record) {
    if (record instanceof StreamRecord.Rows rows) {
      operator.progress().offer(() -> "copying delta " + rows.delta());
    }
  }

  private void holdHistory(String consumer, long delta) {
    changeConsumer(consumer, ConsumerChange.Create.ofCluster(delta, NamedConsumer.USUAL_MAX_LAG));
  }

  /** The consumer is named after the chain's whole backup, so the place may move. */
  private static String consumerOf(CatalogState base, long serial) {
    return "backup_" + (serial != 0 ? serial : base.index());
  }

  private static String consumerOf(Chain chain) {
    return consumerOf(chain.base().state(), chain.base().serial());
  }

  private void changeConsumer(String name, ConsumerChange change) {
    try {
      operator.ask(OperatorMethods.SUBMIT, new Command.ChangeConsumer(name, User.ADMIN, change));
    } catch (IsochronException e) {
      // An earlier run has made it, or a user has dropped it and the next run will.
      if (e.state() != SqlState.DUPLICATE_OBJECT && e.state() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
    }
  }
}
