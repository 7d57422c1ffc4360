package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One statement's write to one table, which the catalog hears of only as it commits. One entry then
 * does it all, or is refused with {@code TABLE_BUSY} if another write holds the table or has
 * changed a row that this one read. So its result is that of running at its own delta. One thread
 * at a time.
 *
 * <p>If the statement turns out to be large or slow, the write is opened after all, on the same
 * condition. So is one with a label, which must show among the open writes for as long as it may
 * yet commit.
 */
public final class AutocommitWrite {
  private static final Duration LONGEST_WAIT = Duration.ofMillis(200);

  private final Writes writes;
  private final String user;
  private final @Nullable Login login;
  private final @Nullable Actor actor;
  private final int table;
  private final CatalogState known;
  private final Duration maxWait;
  private final InlineRows inline;
  private CommitGuard guard = CommitGuard.NONE;
  private final Premises premises = new Premises();
  private KeyQueues.@Nullable Turns turns;
  private List<String> passedOver = List.of();
  private boolean neededLock;
  private @Nullable Write opened;
  private boolean ended;

  AutocommitWrite(
      Writes writes,
      String user,
      @Nullable Login login,
      @Nullable Actor actor,
      int table,
      CatalogState known,
      Duration maxWait) {
    this.writes = writes;
    this.user = user;
    this.login = login;
    this.actor = actor;
    this.table = table;
    this.known = known;
    this.maxWait = maxWait;
    inline = new InlineRows(writes.couriers());
  }

  /** The changes of its statement. */
  public ChangeStream stream() {
    return new StatementStream(this::rollBack) {
      @Override
      public void add(int table, ShardedBatch changes) {
        if (opened != null || !inline.offer(new StreamBatch(0, table, changes))) {
          open().add(table, changes);
        }
      }

      @Override
      public StagedRows staged(Table table, Function<Table, WholeRows> rules) {
        return open().staged(table, rules);
      }

      @Override
      public PatchStream patch(Patch patch) {
        return open().stream(table).patch(patch);
      }
    };
  }

  public int table() {
    return table;
  }

  /** The state that it works from. */
  public CatalogState known() {
    return known;
  }

  /** For what its statement reads of its own table, and what its constraints read of any. */
  public Premises premises() {
    return premises;
  }

  /**
   * Tries to do without the lock of a table whose rows may refer to what its statement takes away.
   * If so, it can no longer be opened, and its statement must run again to take both.
   */
  public boolean sparesChild(int child) {
    boolean spares = opened == null && Format.written() >= 5 && !writes.queues().isContended(child);
    if (spares) {
      premises.addUnheld(child);
    }
    return spares;
  }

  /** Has its commit refused at once if another statement has the turn for a key that it read. */
  public void takeTurnsBy(KeyQueues.Turns own) {
    turns = own;
  }

  /** Notes that its statement depends on some schemas having nothing of its table's name. */
  public void hasPassedOver(List<String> schemas) {
    passedOver = schemas;
  }

  /** Takes the table in the catalog, unless it has. Its statement may go on to read any row. */
  public Write open() {
    return opened != null ? opened : open(null);
  }

  private Write open(@Nullable String label) {
    requireRunning();
    neededLock = true;
    if (premises.hasUnheld()) {
      throw SqlState.TABLE_BUSY.error(
          "the statement needs the tables that refer to its own; retry");
    }
    if (turns != null) {
      turns.close();
    }
    Write write = writes.open(asOpen(label, 0), this::ifParentsUnchanged, maxWait);
    opened = write;
    inline.spill(batch -> write.add(batch.table(), batch.changes()));
    return write;
  }

  /** A check may have read them at the old state, or may yet. From now on the lock protects it. */
  private Command ifParentsUnchanged(Command open) {
    Map<Integer, Long> parents = new TreeMap<>();
    for (Constraint.ForeignKey key :
        requireNonNull(known.tables().get(table)).schema().enforced(Constraint.ForeignKey.class)) {
      parents.put(key.parent(), -1L);
    }
    return parents.isEmpty() ? open : new Command.IfUnchanged(known.lastDelta(), parents, open);
  }

  /** Whether it has taken the table, and so has seen the catalog's latest state. */
  public boolean hasOpened() {
    return opened != null;
  }

  /** Whether it has tried to take the table, and so would have to again if it were repeated. */
  public boolean neededLock() {
    return neededLock;
  }

  /** As {@link Write#guardBy}. */
  public void guardBy(CommitGuard condition) {
    guard = condition;
  }

  /** As {@link Write#commit}. */
  public long commit(@Nullable String label, @Nullable String fingerprint) {
    try {
      requireRunning();
      List<Command.Rows> rows =
          label == null ? inline.forCommit(writes.peers().catalog().state()) : null;
      if (rows != null) {
        if (turns != null && !turns.tryTake(premises.keysOf(table))) {
          throw SqlState.TABLE_BUSY.error("another statement is changing the same row; retry");
        }
        writes.queues().awaitBriefHolder(table, writes.peers().scheduler().deadline(LONGEST_WAIT));
        Command commit =
            premises.guard(
                known.lastDelta(), new Command.WriteRows(asOpen(null, -1), rows, fingerprint));
        return writes.commit(List.of(table), _ -> guard.wrap(commit), maxWait);
      }
      Write write = opened != null ? opened : open(label);
      write.extend(new Command.Claim(List.of(), null, label, false));
      write.guardBy(guard);
      return write.commit(fingerprint);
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

  private Command.OpenLate asOpen(@Nullable String label, long unread) {
    return new Command.OpenLate(
        new Command.Open(
            user,
            new Command.Claim(List.of(table), null, label, false),
            true,
            0,
            false,
            login,
            actor),
        known.lastDelta(),
        unread,
        known.stampedAt(),
        Format.written() >= 4 ? passedOver : List.of());
  }

  private void requireRunning() {
    if (ended) {
      throw SqlState.ROLLED_BACK.error(
          "the write was rolled back and nothing was saved; run the transaction again");
    }
  }
}
