package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.Memory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts batches in key order anew, so that only a key with a long history is in several. */
final class WholeKeys implements BatchCursor {
  private static final long MAX_BYTES = 64 << 20;

  private final BatchCursor input;
  private final Memory.Share share;
  private final boolean mayCut;
  private @Nullable Batch ahead;
  private boolean started;
  private boolean cutsKey;

  WholeKeys(BatchCursor input, Memory memory, boolean mayCut) {
    this.mayCut = mayCut;
    share = memory.share("the history of one key");
    this.input = input;
  }

  /** Whether the last key of the last batch goes on in the next. */
  boolean cutsKey() {
    return cutsKey;
  }

  @Override
  public @Nullable Batch next() {
    Batch first = started ? ahead : input.next();
    started = true;
    if (first == null) {
      return null;
    }
    byte[] lastKey = first.keys().get(first.rows() - 1);
    List<Batch> parts = new ArrayList<>(List.of(first));
    long bytes = first.byteSize();
    share.set(0);
    cutsKey = false;
    for (ahead = input.next(); ahead != null; ahead = input.next()) {
      int same = 0;
      while (same < ahead.rows() && ahead.keys().compare(same, lastKey) == 0) {
        same++;
      }
      if (same > 0) {
        Batch more = ahead.slice(0, same);
        cutsKey = mayCut && bytes - first.byteSize() + more.byteSize() > Batch.BYTES;
        if (cutsKey) {
          break;
        }
        parts.add(more);
        bytes += parts.getLast().byteSize();
      }
      if (bytes > MAX_BYTES) {
        throw SqlState.LIMIT_EXCEEDED.error(
            "the versions of one key take more than %d MB; select fewer columns or fewer deltas"
                .formatted(MAX_BYTES >> 20));
      }
      share.set(bytes - first.byteSize());
      if (same < ahead.rows()) {
        ahead = ahead.slice(same, ahead.rows());
        break;
      }
    }
    return Batch.concat(parts);
  }
}
