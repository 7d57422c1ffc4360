package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Write;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's part in another connection's write, which has to roll back if the transaction
 * does. One thread at a time. The calls that reach the catalog block.
 */
final class JoinedWrite {
  private final Cluster cluster;
  private final String user;
  private final @Nullable Login login;
  private final Supplier<@Nullable Actor> actor;

  /** Null while the transaction has no such write to answer for. */
  private @Nullable Long id;

  private long changes;
  private volatile @Nullable WriteBasis basis;

  /** Whether its change is a numbered part. */
  private boolean isPart;

  /** A delta before the transaction's last change to the write. */
  private @Nullable Long changedAfter;

  JoinedWrite(
      Cluster cluster, String user, @Nullable Login login, Supplier<@Nullable Actor> actor) {
    this.actor = actor;
    this.cluster = cluster;
    this.user = user;
    this.login = login;
  }

  boolean exists() {
    return id != null;
  }

  /** Any thread may call it. */
  long idOrZero() {
    Long known = id;
    return known == null ? 0 : known;
  }

  long id() {
    return requireNonNull(id);
  }

  /** That of the write, once the transaction has opened a stream of it. */
  @Nullable WriteBasis basis() {
    return basis;
  }

  /** How often the transaction has set out to change the write. */
  long changes() {
    return changes;
  }

  /** A numbered part stands or falls by itself, and leaves the write's fate to its owner. */
  private static boolean sendsParts(Settings settings) {
    return settings.ifSet(Setting.WRITE_PART) != null;
  }

  void beginChange(long write) {
    id = write;
    changes++;
  }

  /** An error rolls back the write that the settings name, even if nothing was sent to it. */
  void answerFor(Settings settings) {
    id = id == null && !sendsParts(settings) ? settings.write() : id;
  }

  /** One try at taking a table for the write, and beginning a statement that changes it. */
  ChangeStream stream(int table, @Nullable Long readDelta, boolean inBlock, Settings settings) {
    long before = cluster.catalog().state().lastDelta();
    ChangeStream stream;
    if (sendsParts(settings)) {
      isPart = changedAfter == null;
      if (inBlock || !isPart) {
        throw SqlState.ACTIVE_TRANSACTION.error(
            "a statement under write_part must be a transaction of its own");
      }

      int part =
          Math.clamp(Long.parseLong(settings.get(Setting.WRITE_PART)), -1, Integer.MAX_VALUE);
      stream =
          cluster
              .writes()
              .joinPart(id(), user, login, actor.get(), table, readDelta, part, settings.maxWait());
    } else {
      isPart = false;
      stream =
          cluster
              .writes()
              .join(id(), user, login, actor.get(), table, readDelta, settings.maxWait());
      changedAfter = before;
    }
    try {
      requireLabel(settings);
      basis = Write.requireOpen(cluster.catalog().state(), id()).basis();
    } catch (IsochronException e) {
      stream.fail();
      throw e;
    }
    return stream;
  }

  /** A label that the write lacks would not keep a repeat from committing, nor show that it has. */
  void requireLabel(Settings settings) {
    String label = settings.ifSet(Setting.LABEL);
    if (id == null || label == null) {
      return;
    }
    OpenWrite open = Futures.join(cluster.fresh(settings)).writes().get(id);
    if (open != null && !label.equals(open.label())) {
      throw SqlState.NOT_SUPPORTED.error(
          "write %d does not have the label \"%s\"; set it first on the connection that commits, or RESET label here"
              .formatted(id, label));
    }
  }

  /** Fails with {@code OUTCOME_UNKNOWN} if the transaction's changes have committed, or may. */
  void rollBack(Settings settings) {
    if (id != null && !isPart) {
      cluster.writes().joinedRollbacks().rollBack(id, user, changedAfter, settings.maxWait());
    }
    leave();
  }

  /** Does not block. */
  void rollBackLater() {
    if (!isPart) {
      cluster.writes().joinedRollbacks().rollBackLater(id(), user);
    }
  }

  /** Leaves the write's fate to its own connection. */
  void leave() {
    id = null;
  }
}
