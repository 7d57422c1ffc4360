package io.isochron.coordinator.write;

import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.batch.Batch;
import java.util.function.Function;

/** The changes of one statement, on their way to the stage. One thread at a time. */
public interface ChangeStream {
  /**
   * Adds changes to a table that the write holds, and blocks while earlier ones drain. Of two
   * changes to a key, the later wins.
   *
   * @param changes KEY, OP and whole rows, in any order; keys and rows within their limits
   */
  default void add(Table table, Batch changes) {
    ShardedBatch.inPieces(
        changes, piece -> add(table.id(), ShardedBatch.of(piece, table.sharding())));
  }

  /** As {@link #add(Table, Batch)}, for changes that it takes over. */
  void add(int table, ShardedBatch changes);

  /**
   * The changes of the write's statements that had finished when this one began, as the nodes have
   * them. They may also show what this statement has added before the call.
   */
  StagedRows staged(Table table, Function<Table, WholeRows> rules);

  /**
   * Where the rest of the statement's changes go, if they name only some columns. The statement's
   * end is theirs too.
   */
  PatchStream patch(Patch patch);

  /**
   * Adds upserts that have been made whole, and that follow no delete of their key in their
   * statement. Returns whether they can yet be merged with a part's changes.
   */
  default boolean addFilled(Table table, Batch upserts, Filled how) {
    add(table, upserts);
    return false;
  }

  /** Says the same of the changes that go to its {@link #patch}. */
  default boolean notePatch(Filled how) {
    return false;
  }

  /**
   * The statement's keys come from a default, and other connections' streams may bring them too.
   */
  default void generatesKeys(int table) {}

  /**
   * Says of a joined stream, before its {@link #patch} begins, that its upserts count only if they
   * are not late. They then come in rounds.
   */
  default void heedNewerBy() {}

  /**
   * Ends a round of such a stream.
   *
   * @param superseded see {@link Superseded#changes}; KEY, OP and the column of {@code newer_by}
   * @param leftOut how many upserts were late within the round, and so are not sent at all
   */
  default void endRound(Batch superseded, long leftOut) {
    throw new IllegalStateException("only a joined stream has rounds");
  }

  /** Of two streams joined to a write, the one with the greater order is later. 0 if not joined. */
  default long order() {
    return 0;
  }

  /** Ends a statement that succeeded. */
  void finish();

  /**
   * Ends a statement that failed, and with it the whole write, unless that has a savepoint to go
   * back to. Does nothing after an end.
   */
  void fail();
}
