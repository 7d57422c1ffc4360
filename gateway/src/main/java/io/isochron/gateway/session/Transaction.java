package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.BriefWrite;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Write;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.ClientMemory.Account;
import io.isochron.core.run.Futures;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transaction: the delta that it reads, and the write that it opens with its first change. One
 * thread at a time. The calls that reach the catalog block.
 */
public final class Transaction {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

  private final Cluster cluster;
  private final Account memory;
  private final String user;
  private final Instant startedAt;
  private boolean explicit;
  private boolean failed;
  private @Nullable Long snapshot;
  private @Nullable Write write;

  /** In place of that, for as long as one statement is all that it has. */
  private @Nullable BriefWrite brief;

  private @Nullable Long briefSince;
  private @Nullable Overlay overlay;

  /** Another connection's write, which has to roll back if this transaction does. */
  private @Nullable Long joined;

  Transaction(Cluster cluster, Account memory, String user) {
    this.cluster = cluster;
    this.memory = memory;
    this.user = user;
    startedAt = cluster.scheduler().now();
  }

  public Instant startedAt() {
    return startedAt;
  }

  /** Whether it lasts until COMMIT or ROLLBACK. */
  public boolean isExplicit() {
    return explicit;
  }

  public void makeExplicit() {
    explicit = true;
  }

  public boolean hasFailed() {
    return failed;
  }

  /** From now on it can only roll back, and so can the write that the connection has joined. */
  public void fail(Settings settings) {
    failed = true;
    joined = joined == null ? settings.write() : joined;
  }

  /** The delta that its reads use, or null before the first. */
  public @Nullable Long snapshot() {
    return snapshot;
  }

  /** Fixes the delta of its reads, unless that is fixed. */
  public void readAt(long delta) {
    snapshot = snapshot == null ? delta : snapshot;
  }

  /** Lets the next read see a delta that this transaction has just made. */
  public void forgetSnapshot() {
    snapshot = null;
  }

  /** Whether ending it takes a call to the catalog. */
  public boolean holdsWrite() {
    return write != null || brief != null || joined != null;
  }

  public Overlay overlay() {
    if (overlay == null) {
      overlay = new Overlay(memory);
    }
    return overlay;
  }

  /** Refuses unless the settings allow changes. */
  public static void requireWritable(Settings settings) {
    if (settings.isReadOnly()) {
      throw SqlState.READ_ONLY.error("cannot write in a read-only transaction");
    }
    if (settings.delta() != null) {
      throw SqlState.READ_ONLY.error(
          "cannot write while delta is set to "
              + settings.delta()
              + "; SET delta = 'latest' first");
    }
  }

  /** Takes tables for its write, which it opens if need be. */
  public void lock(List<Integer> tables, Settings settings) {
    if (joins(settings)) {
      tables.forEach(table -> stream(table, settings).finish());
    } else {
      claim(tables, false, settings);
    }
  }

  /**
   * Lets the next {@link #stream} do without a lock for now, if its statement may well be the whole
   * transaction. Returns whether it will; the statement must then read this state's last delta.
   */
  public boolean expectBrief(Table table, CatalogState fresh, Settings settings) {
    boolean alone = snapshot == null && !holdsWrite() && settings.write() == null;
    briefSince = alone && table.lockedBy() == 0 ? fresh.lastDelta() : null;
    return briefSince != null;
  }

  /** Takes the lock that its write has so far done without, if any. */
  public void takeLock() {
    if (brief != null) {
      write = brief.open();
      brief = null;
    }
  }

  /** Takes a table, and begins a statement that changes it. */
  public ChangeStream stream(int table, Settings settings) {
    if (briefSince != null) {
      String label = settings.ifSet(Setting.LABEL);
      brief = cluster.writes().brief(user, table, briefSince, label, settings.maxWait());
      briefSince = null;
      return brief.stream();
    }
    if (!joins(settings)) {
      return claim(List.of(table), false, settings).stream(table);
    }
    return cluster.writes().join(requireNonNull(joined), user, table, snapshot, settings.maxWait());
  }

  /** The id under which other connections may join its write from now on. */
  public long share(Settings settings) {
    if (joins(settings)) {
      return requireNonNull(joined);
    }
    if (!explicit) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "write_id() needs an open transaction; BEGIN first");
    }
    overlay().share();
    return claim(List.of(), true, settings).id();
  }

  /** Whether changes go into another connection's write. Refuses a mix of two writes. */
  private boolean joins(Settings settings) {
    requireWritable(settings);
    takeLock();
    Long wanted = settings.write();
    if (write != null && (wanted == null || wanted == write.id())
        || wanted == null && joined == null) {
      return false;
    }
    if (write != null || joined != null && !joined.equals(wanted)) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "this transaction already belongs to another write; end it before changing \"write\"");
    }
    joined = wanted;
    overlay().share();
    return true;
  }

  private Write claim(List<Integer> tables, boolean shared, Settings settings) {
    Command.Claim claim =
        new Command.Claim(tables, snapshot, settings.ifSet(Setting.LABEL), shared);
    if (write == null) {
      write = cluster.writes().open(user, claim, settings.maxWait());
    } else {
      write.extend(claim);
    }
    return write;
  }

  /** Changes whenever the streams that other connections have joined to its write move. */
  public Supplier<Object> streamProgress() {
    long id = write == null ? 0 : write.id();
    return () -> {
      OpenWrite open = cluster.catalog().state().writes().get(id);
      // A running stream that stalls is timed out by its own connection.
      return open == null ? List.of() : open.streams().isEmpty() ? open.staged() : new Object();
    };
  }

  /** Commits its own write, and returns the delta; or null if it has none. */
  @Nullable Long commit(Settings settings) {
    joined = null;
    if (!holdsWrite()) {
      return null;
    }
    try {
      String fingerprint = settings.ifSet(Setting.FINGERPRINT);
      return brief != null
          ? brief.commit(settings.ifSet(Setting.LABEL), fingerprint)
          : claim(List.of(), false, settings).commit(fingerprint);
    } finally {
      release(settings);
    }
  }

  /** Rolls back whatever write it has a part in. Never fails. */
  public void release(Settings settings) {
    if (write != null) {
      write.rollBack();
    }
    if (brief != null) {
      brief.rollBack();
    }
    if (joined != null) {
      abandon(joined, settings);
    }
    write = null;
    brief = null;
    joined = null;
    dropOverlay();
  }

  private void dropOverlay() {
    if (overlay != null) {
      overlay.close();
    }
    overlay = null;
  }

  private void abandon(long id, Settings settings) {
    try {
      OpenWrite open = Futures.join(cluster.fresh(settings)).writes().get(id);
      if (open != null && open.shared() && open.user().equals(user)) {
        cluster.writes().cancel(id, settings.maxWait());
      }
    } catch (IsochronException e) {
      LOG.warn("could not roll back the joined write {}: {}", id, e.getMessage());
    }
  }
}
