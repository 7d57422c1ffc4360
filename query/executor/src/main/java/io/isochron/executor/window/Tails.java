package io.isochron.executor.window;

import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSink;
import io.isochron.executor.rows.Memory;
import java.util.ArrayList;
import java.util.List;

/**
 * The aggregate from each of some rows up to their end. It keeps that of every batch's first row,
 * and those of all the rows of one batch at a time.
 */
final class Tails {
  private final Fold fold;
  private final Memory.Share share;
  private long first;
  private long end;

  // The states of the last batch of rows, the last two, and so on, and where each begins.
  private final ByteSink ofBatches = new ByteSink(16);
  private final List<Integer> batchPlaces = new ArrayList<>();

  // The same for each row of one batch, which counts from the end.
  private final ByteSink ofRows = new ByteSink(16);
  private int[] rowPlaces = {};
  private int batch;

  Tails(Fold fold, Memory.Share share) {
    this.fold = fold;
    this.share = share;
  }

  void cover(long from, long to) {
    first = from;
    end = to;
    batch = -1;
    ofBatches.truncate(0);
    batchPlaces.clear();
    fold.clear();
    for (long at = to; at - from > Batch.ROWS; at -= Batch.ROWS) {
      fold.add(at - Batch.ROWS, at);
      batchPlaces.add(save(ofBatches));
    }
  }

  /** Adds the rows from one of them on to another aggregate. */
  void addTo(Fold target, long row) {
    long fromEnd = end - 1 - row;
    if (fromEnd / Batch.ROWS != batch) {
      turnTo((int) (fromEnd / Batch.ROWS));
    }
    target.merge(ofRows, rowPlaces[(int) (fromEnd % Batch.ROWS)]);
  }

  private void turnTo(int wanted) {
    batch = wanted;
    ofRows.truncate(0);
    fold.clear();
    if (wanted > 0) {
      fold.merge(ofBatches, batchPlaces.get(wanted - 1));
    }
    long after = end - (long) wanted * Batch.ROWS;
    int count = (int) Math.min(Batch.ROWS, after - first);
    rowPlaces = rowPlaces.length < count ? new int[count] : rowPlaces;
    for (int i = 0; i < count; i++) {
      fold.add(after - 1 - i, after - i);
      rowPlaces[i] = save(ofRows);
    }
  }

  private int save(ByteSink states) {
    int at = states.size();
    int room = states.array().length;
    fold.save(states);
    if (states.array().length > room) {
      share.add(states.array().length - (long) room);
    }
    return at;
  }
}
