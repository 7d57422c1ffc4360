package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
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
  private final StoredRow[] answers;

  /** {@code columns} says which to read of a run. */
  Lookup(long delta, BytesVector keys, Function<Run, int[]> columns) {
    this.columns = columns;
    this.delta = delta;
    probe.begin(keys);
    answers = new StoredRow[keys.size()];
    Arrays.fill(answers, StoredRow.ABSENT);
  }

  public long delta() {
    return delta;
  }

  public int size() {
    return answers.length;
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
            kept += rows[kept] < 0 ? 0 : 1;
          }
          if (kept > 0) {
            answer(keys, chunk.select(columns.apply(run), rows, kept));
          }
        });
  }

  private void answer(int[] keys, Batch versions) {
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    for (int row = 0; row < versions.rows(); row++) {
      answers[keys[row]] = StoredRow.of(sysFrom.get(row), versions, row);
      probe.settle(keys[row]);
    }
  }

  List<StoredRow> answers() {
    return List.of(answers);
  }
}
