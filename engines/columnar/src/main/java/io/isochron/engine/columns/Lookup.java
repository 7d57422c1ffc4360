package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some keys being looked up at one delta. One thread. */
public final class Lookup {
  /**
   * Says which row of a chunk is a key's answer, given the key's first row; negative if none is.
   */
  public interface Judge {
    int answer(int key, int row);
  }

  private final long delta;
  private final Function<Run, int[]> columns;
  private final KeyProbe probe = new KeyProbe();
  private final int size;
  private final FoundRows answers;

  /** {@code columns} says which to read of a run. */
  Lookup(long delta, BytesVector keys, Function<Run, int[]> columns) {
    this.columns = columns;
    this.delta = delta;
    probe.begin(keys);
    size = keys.size();
    answers = new FoundRows(size);
  }

  public long delta() {
    return delta;
  }

  public int size() {
    return size;
  }

  /** Seeks the unanswered keys in a run. Each chunk that has any gets a judge, by its index. */
  public void seek(Run run, BiFunction<Integer, ColumnChunk, Judge> judges) {
    seek(run, run::chunk, judges);
  }

  void seek(
      Run run,
      IntFunction<@Nullable ColumnChunk> chunks,
      BiFunction<Integer, ColumnChunk, Judge> judges) {
    probe.seek(
        run,
        chunks,
        (index, chunk, keys, rows, count) -> {
          Judge judge = judges.apply(index, chunk);
          int kept = 0;
          for (int i = 0; i < count; i++) {
            keys[kept] = keys[i];
            rows[kept] = judge.answer(keys[i], rows[i]);
            kept += rows[kept] < 0 || !answers.wants(keys[kept]) ? 0 : 1;
          }
          if (kept > 0) {
            answer(chunk, columns.apply(run), keys, rows, kept);
          }
        });
  }

  /** Equal keys are neighbours, and share one copy of their row. */
  private void answer(ColumnChunk chunk, int[] ids, int[] keys, int[] rows, int count) {
    IntPredicate isNew = i -> i == 0 || rows[i] != rows[i - 1];
    int[] distinct = IntStream.range(0, count).filter(isNew).map(i -> rows[i]).toArray();
    Batch versions = chunk.select(ids, distinct, distinct.length);
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    StoredRow found = StoredRow.ABSENT;
    for (int i = 0, row = 0; i < count; i++) {
      if (isNew.test(i)) {
        found = StoredRow.of(sysFrom.get(row), versions, row);
        row++;
      }
      answers.set(keys[i], found);
      probe.settle(keys[i]);
    }
  }

  List<StoredRow> answers() {
    return answers.rows();
  }
}
