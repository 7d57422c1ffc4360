package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.IsochronException;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The pages of an ordered scan: one for each batch, even if no row passes, so that the scan always
 * shows its progress. A batch that fails, or whose page would be large, is tried again in halves,
 * down to one key.
 */
final class KeyOrderPages implements PageCursor {
  private final BatchCursor batches;
  private final WholeKeys whole;
  private final Function<Batch, Rows> reader;
  private final UnaryOperator<Rows> compute;
  private final Deque<Batch> halves = new ArrayDeque<>();
  private long left;

  /** The rows given since the last page from which a scan can resume. */
  private long pending;

  KeyOrderPages(
      BatchCursor batches,
      Function<Batch, Rows> reader,
      UnaryOperator<Rows> compute,
      long limit,
      Memory memory,
      boolean mayCutKeys) {
    this.batches = batches;
    this.reader = reader;
    this.compute = compute;
    whole = new WholeKeys(batches, memory, mayCutKeys);
    left = limit;
  }

  @Override
  public @Nullable Page next() {
    while (left > 0) {
      Batch batch = halves.isEmpty() ? whole.next() : halves.pop();
      if (batch == null) {
        break;
      }
      byte[] lastKey = batch.keys().get(batch.rows() - 1);
      try {
        Rows rows = compute.apply(reader.apply(batch));
        if (rows.byteSize() > 2L * Batch.BYTES && halve(batch)) {
          continue;
        }
        int count = (int) Math.min(left, rows.count());
        Page page = page(rows.slice(0, count), null, lastKey);
        left -= count;
        return page;
      } catch (IsochronException e) {
        if (!RowErrors.include(e)) {
          throw e;
        } else if (!halve(batch)) {
          return ofOneKey(batch, lastKey);
        }
      }
    }
    return null;
  }

  private Page page(Rows rows, @Nullable Failure failure, byte[] lastKey) {
    boolean goesOn = halves.isEmpty() && whole.cutsKey();
    byte[] bytes = Pages.encode(rows, failure, goesOn || pending > 0 ? pending : null);
    pending = goesOn ? pending + rows.count() : 0;
    return new Page(bytes, goesOn ? null : lastKey);
  }

  /** Puts a batch back as two, unless it has only one key. */
  private boolean halve(Batch batch) {
    int cut = cut(batch.keys());
    if (cut > 0) {
      halves.push(batch.slice(cut, batch.rows()));
      halves.push(batch.slice(0, cut));
    }
    return cut > 0;
  }

  /** Where a key begins near the middle, or 0 if there is only one. */
  private static int cut(BytesVector keys) {
    int middle = keys.lowerBound(keys.get(keys.size() / 2));
    return middle > 0 ? middle : keys.lowerBound(keys.get(keys.size() - 1));
  }

  /** The versions of a key up to the first that fails. */
  private Page ofOneKey(Batch versions, byte[] key) {
    List<Batch> passed = new ArrayList<>();
    Failure failure = null;
    try {
      RowCursor.of(reader.apply(versions))
          .map(compute)
          .drain(rows -> passed.add(Pages.toBatch(rows)));
    } catch (IsochronException e) {
      failure = Failure.of(e, key);
    }
    Batch all = Batch.concat(passed);
    left = failure == null ? left - all.rows() : 0;
    try {
      return page(new Rows(all.rows(), all.vectors()), failure, key);
    } catch (IsochronException tooLarge) {
      left = 0;
      return new Page(Pages.encode(Failure.of(tooLarge, key)), key);
    }
  }

  @Override
  public void close() {
    batches.close();
  }
}
