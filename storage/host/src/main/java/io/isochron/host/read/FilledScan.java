package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a scan so that versions older than a column show its default. */
public final class FilledScan implements BatchCursor {
  private final BatchCursor stored;
  private final List<Backfill> backfills;

  /** Long defaults would make a whole batch too large. */
  private final int mostRows;

  private @Nullable Batch batch;
  private int given;

  private FilledScan(BatchCursor stored, List<Backfill> backfills) {
    this.stored = stored;
    this.backfills = backfills;
    long rowBytes = backfills.stream().mapToLong(it -> it.value().length + 1).sum();
    mostRows = (int) Math.max(1, Batch.BYTES / rowBytes);
  }

  /** Opens a scan, by way of one of the rows as they are stored. */
  public static BatchCursor open(
      Scan scan, List<Backfill> backfills, Function<Scan, BatchCursor> source) {
    List<Scan.Bound> bounds =
        scan.bounds().stream()
            .filter(bound -> backfills.stream().noneMatch(backfill -> passes(backfill, bound)))
            .toList();
    List<Backfill> wanted = backfills.stream().filter(it -> scan.returns(it.column())).toList();
    if (wanted.isEmpty()) {
      return source.apply(scan.withBounds(bounds));
    }
    int[] columns = ColumnIds.union(scan.columns(), ColumnIds.SYS_FROM);
    return new FilledScan(source.apply(scan.withBounds(bounds).withColumns(columns)), wanted)
        .map(versions -> versions.project(scan.columns()));
  }

  /** An engine would hold such a bound against the NULL that it stores, and skip wanted rows. */
  private static boolean passes(Backfill backfill, Scan.Bound bound) {
    return bound.column() == backfill.column()
        && switch (bound) {
          case Scan.LongBound(_, long min, long max) -> {
            long value = ((LongVector) backfill.vector()).get(0);
            yield min <= value && value <= max;
          }
          case Scan.BytesBound(_, byte[] min, var max) ->
              Arrays.compareUnsigned(min, backfill.value()) <= 0
                  && (max == null || Arrays.compareUnsigned(backfill.value(), max) <= 0);
        };
  }

  @Override
  public @Nullable Batch next() {
    if (batch == null || given == batch.rows()) {
      batch = stored.next();
      given = 0;
    }
    if (batch == null) {
      return null;
    }
    Batch part = batch.slice(given, Math.min(batch.rows(), given + mostRows));
    given += part.rows();
    for (Backfill backfill : backfills) {
      part = backfill.fill(part);
    }
    return part;
  }

  @Override
  public void close() {
    stored.close();
  }
}
