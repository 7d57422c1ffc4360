package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.SqlState;
import io.isochron.protocol.StageCalls.Fate;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement's write to one table, which the catalog hears of only as it commits. One entry then
 * does it all, or is refused if another write has had the table meanwhile. One thread at a time.
 *
 * <p>If the statement turns out to be large or slow, or another follows it, the write is opened
 * after all, on the same condition. So is one with a label, which must show among the open writes
 * for as long as it may yet commit.
 */
public final class BriefWrite {
  private final Writes writes;
  private final String user;
  private final int table;
  private final long since;
  private final Duration maxWait;
  private final Pocket pocket;
  private final @Nullable String label;
  private @Nullable Write opened;
  private boolean ended;

  BriefWrite(
      Writes writes, String user, int table, long since, @Nullable String label, Duration maxWait) {
    this.writes = writes;
    this.user = user;
    this.table = table;
    this.since = since;
    this.label = label;
    this.maxWait = maxWait;
    pocket = new Pocket(writes.couriers());
  }

  /** The changes of its statement. */
  public ChangeStream stream() {
    return new StatementStream(this::rollBack) {
      @Override
      public void add(int table, ShardedBatch changes) {
        if (opened != null || !pocket.offer(table, changes)) {
          open().add(table, changes);
        }
      }

      @Override
      public List<Fate> fates(int table, BytesVector keys) {
        return open().stream(table).fates(table, keys);
      }
    };
  }

  /** Takes the table and the label in the catalog, unless it has. */
  public Write open() {
    if (opened == null) {
      requireRunning();
      opened = writes.open(asOpen(), maxWait);
      pocket.spill(opened::add);
    }
    return opened;
  }

  /** As {@link Write#commit}, under the label that the session has by now. */
  public long commit(@Nullable String lastLabel, @Nullable String fingerprint) {
    try {
      requireRunning();
      List<Command.Rows> rows =
          label == null && lastLabel == null ? pocket.pack(writes.peers().catalog().state()) : null;
      if (rows != null) {
        return writes.run(new Command.WriteRows(asOpen(), rows, fingerprint), maxWait).delta();
      }
      open().extend(new Command.Claim(List.of(), null, lastLabel, false));
      return open().commit(fingerprint);
    } finally {
      rollBack();
    }
  }

  /** Ends the write unless it has ended. */
  public void rollBack() {
    ended = true;
    if (opened != null) {
      opened.rollBack();
    }
  }

  private Command.OpenLate asOpen() {
    return new Command.OpenLate(
        new Command.Open(user, new Command.Claim(List.of(table), null, label, false)), since);
  }

  private void requireRunning() {
    if (ended) {
      throw SqlState.ROLLED_BACK.error(
          "the write was rolled back and nothing was saved; run the transaction again");
    }
  }
}
