package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.executor.LightQuery;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.EarlyRead.Found;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.PointRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Answers a query on the event loop: its rows are fetched, and then it runs over them. A plan that
 * no longer holds, or needs more, is left to the general path.
 */
public final class LoopQueries {
  /** A result is held whole here. The general path makes a larger one as the client takes it. */
  private static final long MOST_RESULT_BYTES = 1 << 20;

  private final SessionState session;
  private final CompiledPlan plan;
  private final Parameters parameters;
  private final Supplier<CompletableFuture<Result>> general;
  private final long began;

  private LoopQueries(
      SessionState session,
      CompiledPlan plan,
      Parameters parameters,
      Supplier<CompletableFuture<Result>> general) {
    this.session = session;
    this.plan = plan;
    this.parameters = parameters;
    this.general = general;
    began = session.cluster().scheduler().nanoTime();
  }

  public static CompletableFuture<Result> run(
      SessionState session,
      CompiledPlan plan,
      Parameters parameters,
      Supplier<CompletableFuture<Result>> general) {
    PointRead read = plan.pointRead();
    Vector[] keyParts = read == null ? null : read.keyParts(parameters::get);
    LoopQueries one = new LoopQueries(session, plan, parameters, general);
    if (read != null && keyParts != null) {
      return one.runBare(read, keyParts);
    }
    return plan.light() == null ? general.get() : one.runLight(plan.light());
  }

  /** Spares the executor, which costs a read by key a good part of its time. */
  private CompletableFuture<Result> runBare(PointRead read, Vector[] keyParts) {
    var target =
        new EarlyRead.Target(
            plan.soleName(),
            read.table(),
            read.delta(parameters::get),
            read.outputs().contains(PointRead.Delta.READ_DELTA));
    return KeyLookup.run(session, target, read.encode(keyParts))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? general.get()
                    : answer(found.get(), columnsOf(read, keyParts, found.get())));
  }

  private CompletableFuture<Result> runLight(LightQuery query) {
    LightQuery.Input input;
    try {
      input = query.input(new RowsAtHand(session, parameters, 0, List.of()));
    } catch (IsochronException forTheGeneralPath) {
      input = null;
    }
    if (input == null) {
      return general.get();
    }
    long[] arguments = input.arguments();
    var target =
        new EarlyRead.Target(
            plan.soleName(),
            query.table(),
            arguments.length == 0 ? OptionalLong.empty() : OptionalLong.of(arguments[0]),
            query.callsSession());
    CompletableFuture<Optional<Found<List<KeyedRow>>>> fetched =
        switch (input) {
          case LightQuery.ByKey(byte[] key, _) ->
              KeyLookup.run(session, target, key)
                  .thenApply(
                      found -> found.map(it -> it.with(List.of(new KeyedRow(key, it.rows())))));
          case LightQuery.ByValues(FewRows wanted, _) -> LightRead.run(session, target, wanted);
        };
    return fetched.thenCompose(
        found ->
            found.isEmpty() || !query.affords(found.get().rows())
                ? general.get()
                : execute(found.get()));
  }

  private CompletableFuture<Result> execute(Found<List<KeyedRow>> found) {
    List<RowSource.Block> blocks = new ArrayList<>(1);
    long bytes = 0;
    try (RowCursor rows =
        plan.query()
            .run(new RowsAtHand(session, parameters, found.statementDelta(), found.rows()))) {
      for (Rows some; bytes <= MOST_RESULT_BYTES && (some = rows.next()) != null; ) {
        blocks.add(new RowSource.Block(some.count(), some.columns()));
        bytes += some.byteSize();
      }
    } catch (IsochronException forTheGeneralPath) {
      // Only there do the rows before a failing one reach the client.
      return general.get();
    }
    return bytes > MOST_RESULT_BYTES ? general.get() : answer(found, RowSource.of(blocks));
  }

  private CompletableFuture<Result> answer(Found<?> found, RowSource rows) {
    session.noteRead(found.statementDelta());
    session.cluster().traffic().pointReads().add(session.cluster().scheduler().nanoTime() - began);
    return completedFuture(new Result.Rows(plan.columns(), rows));
  }

  private static RowSource columnsOf(PointRead read, Vector[] keyParts, Found<StoredRow> found) {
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
