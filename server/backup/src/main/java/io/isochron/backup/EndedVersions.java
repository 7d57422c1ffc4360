package io.isochron.backup;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes versions of a mix of versions and changes, in order of key and then of SYS_FROM. A key's
 * next change ends a current one, or replaces it if both are of one delta, and deletes are left
 * out.
 */
final class EndedVersions implements BatchCursor {
  private final BatchCursor mixed;
  private @Nullable Batch ahead;
  private boolean hasBegun;

  EndedVersions(BatchCursor mixed) {
    this.mixed = mixed;
  }

  @Override
  public @Nullable Batch next() {
    if (!hasBegun) {
      hasBegun = true;
      ahead = mixed.next();
    }
    for (Batch batch = ahead; batch != null; batch = ahead) {
      ahead = mixed.next();
      Batch versions = ended(batch, ahead);
      if (versions.rows() > 0) {
        return versions;
      }
    }
    return null;
  }

  private static Batch ended(Batch batch, @Nullable Batch following) {
    LongVector from = batch.longs(ColumnIds.SYS_FROM);
    LongVector ops = batch.longs(ColumnIds.OP);
    long[] to = Arrays.copyOf(batch.longs(ColumnIds.SYS_TO).values(), batch.rows());
    LongVector followingOps = following == null ? ops : following.longs(ColumnIds.OP);
    boolean[] isReplaced = new boolean[batch.rows()];
    for (int row = 0; row < to.length; row++) {
      Batch next = row + 1 < to.length ? batch : following;
      int at = (row + 1) % to.length;
      boolean isChange = !(at == 0 ? followingOps : ops).isNull(at);
      if (next != null && isChange && next.keys().compare(at, batch.keys(), row) == 0) {
        to[row] = Math.min(to[row], next.longs(ColumnIds.SYS_FROM).get(at));
        isReplaced[row] = to[row] == from.get(row);
      }
    }
    return batch
        .with(ColumnIds.SYS_TO, new LongVector(to, to.length))
        .without(ColumnIds.OP)
        .filter(row -> !isReplaced[row] && (ops.isNull(row) || ops.get(row) != ColumnIds.DELETE));
  }

  @Override
  public void close() {
    mixed.close();
  }
}
