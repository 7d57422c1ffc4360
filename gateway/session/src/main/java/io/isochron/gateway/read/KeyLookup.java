package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.Peers;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.PointRead;
import io.isochron.sql.statement.TableName;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One read of one row by its key, on the event loop and without the executor. */
public final class KeyLookup extends EarlyRead<StoredRow> {
  private final PointRead read;
  private final Vector[] keyParts;
  private final byte[] key;

  private final long began;

  private KeyLookup(
      SessionState session,
      TableName name,
      PointRead read,
      Parameters parameters,
      Vector[] keyParts) {
    super(session, name, read.table(), read.delta(parameters::get));
    this.read = read;
    this.keyParts = keyParts;
    key = read.encode(keyParts);

    began = session.cluster().scheduler().nanoTime();
  }

  /** Answers a plan that may no longer hold, or passes it to {@code general}. */
  public static CompletableFuture<Result> run(
      SessionState session,
      CompiledPlan plan,
      Parameters parameters,
      Supplier<CompletableFuture<Result>> general) {
    PointRead read = plan.pointRead();
    Vector[] keyParts = read == null ? null : read.keyParts(parameters::get);
    if (read == null || keyParts == null) {
      return LightRead.run(session, plan, parameters, general);
    }
    KeyLookup lookup = new KeyLookup(session, plan.soleName(), read, parameters, keyParts);
    return lookup
        .run()
        .exceptionallyCompose(KeyLookup::unlessTooLarge)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? general.get()
                    : completedFuture(new Result.Rows(plan.columns(), lookup.answer(found.get()))));
  }

  /** The general path counts a large row against the client's memory until it has been sent. */
  private static <T> CompletableFuture<Optional<T>> unlessTooLarge(Throwable failure) {
    return Peers.is(SqlState.LIMIT_EXCEEDED, failure)
        ? completedFuture(Optional.empty())
        : CompletableFuture.failedFuture(failure);
  }

  @Override
  CompletableFuture<StoredRow> lookUp(Table table, long delta) {
    return session
        .cluster()
        .reads()
        .cached()
        .lookup(table, delta, key, session.settings().readOptions());
  }

  @Override
  boolean showsDelta() {
    return read.outputs().contains(PointRead.Delta.READ_DELTA);
  }

  @Override
  long lastChange(Table table) {
    return table.shards().get(table.sharding().of(key)).lastChange();
  }

  /** Notes a read that has been answered on the event loop. */
  static void noteRead(SessionState session, long statementDelta, long beganNanos) {
    session.noteRead(statementDelta);
    session
        .cluster()
        .traffic()
        .pointReads()
        .add(session.cluster().scheduler().nanoTime() - beganNanos);
  }

  private RowSource answer(Found<StoredRow> found) {
    noteRead(session, found.statementDelta(), began);
    if (!found.rows().exists()) {
      return RowSource.of(0);
    }
    List<PointRead.Output> outputs = read.outputs();
    int[] ids = read.valueIds();
    Vector[] values = Batch.newVectors(ids, 1);
    RowCodec.decode(new ByteSource(found.rows().values()), ids, values);
    Vector[] columns = new Vector[outputs.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] =
          switch (outputs.get(i)) {
            case PointRead.Value value -> values[Arrays.binarySearch(ids, value.id())];
            case PointRead.KeyPart part -> keyParts[part.position()];
            case PointRead.Delta.READ_DELTA -> LongVector.filled(found.statementDelta(), 1);
            case PointRead.Delta.SYS_FROM -> LongVector.filled(found.rows().sysFrom(), 1);
          };
    }
    return RowSource.of(1, columns);
  }
}
