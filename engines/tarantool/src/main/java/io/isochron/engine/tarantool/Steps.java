package io.isochron.engine.tarantool;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;

/**
 * One try at an apply, as a chain of small transactions. The server takes each only straight after
 * the one before, so a chain that it has lost any part of never reaches the last, which moves the
 * mark.
 */
final class Steps {
  /** The step of a copy in which no apply is unfinished. */
  private static final String AT_REST = "";

  private static final SecureRandom NAMES = new SecureRandom();
  private static final int MOST_BYTES = 512 << 10;

  private final Requests requests;
  private final String space;
  private final long applied;
  private final String signature;
  private final String name = Long.toHexString(NAMES.nextLong());
  private final ByteSink scratch = new ByteSink();

  /** For each change its key, its delta, and its values or else false. */
  private List<Value> unsent = new ArrayList<>();

  private int unsentBytes;
  private String last = AT_REST;
  private long count;

  Steps(Requests requests, String space, long applied, String signature) {
    this.signature = signature;
    this.requests = requests;
    this.space = space;
    this.applied = applied;
  }

  /** Adds changes as {@link io.isochron.engine.server.ChangeLog} has them. */
  void add(Batch changes) {
    BytesVector keys = changes.keys();
    LongVector deltas = changes.longs(ColumnIds.SYS_FROM);
    LongVector ops = changes.longs(ColumnIds.OP);
    for (int row = 0; row < changes.rows(); row++) {
      if (unsent.size() >= 3 * Requests.MOST_ROWS || unsentBytes >= MOST_BYTES) {
        send(applied, nextStep());
      }
      scratch.truncate(0);
      RowCodec.encode(changes, row, scratch);
      unsent.add(Requests.value(keys.get(row)));
      unsent.add(ValueFactory.newInteger(deltas.get(row)));
      unsent.add(Requests.value(ops.get(row) == ColumnIds.UPSERT ? scratch.toArray() : false));
      unsentBytes += keys.length(row) + scratch.size();
    }
  }

  void finish(long delta) {
    send(delta, AT_REST);
  }

  private String nextStep() {
    return name + "." + count++;
  }

  private void send(long thenApplied, String next) {
    Value changes = ValueFactory.newArray(unsent);
    List<Value> unfinished =
        requests.write("add", space, applied, last, thenApplied, next, changes, signature);
    if (!unfinished.isEmpty()) {
      undo(Requests.text(unfinished.getFirst()));
      send(thenApplied, next);
      return;
    }
    last = next;
    unsent = new ArrayList<>();
    unsentBytes = 0;
  }

  /**
   * Removes what an earlier try left, and ends that try if it is still running. Its delta may be
   * one that a recovery of the catalog has since lost.
   */
  private void undo(String stoppedAt) {
    last = stoppedAt;
    List<Value> from = List.of(Requests.value(Bytes.EMPTY));
    while (!from.isEmpty()) {
      String next = nextStep();
      from =
          requests.write("undo", space, applied, last, next, from.getFirst(), Requests.MOST_ROWS);
      last = next;
    }
  }
}
