package io.isochron.engine.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.Scan;
import io.isochron.engine.ValidityBounds;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The versions that a scan wants, from one merge after another. */
final class EntryBatches implements BatchCursor {
  private final Scan scan;
  private final ValidityBounds lives;
  private final Supplier<@Nullable RunMerge> merges;
  private final BatchBuilder builder;
  private @Nullable RunMerge window;

  // The window's wanted entries, of which those before the next have been given.
  private int[] picks = {};
  private int next;
  private int count;

  /**
   * The merges keep to the scan's keys. They end with null, after the first if the scan is ordered.
   */
  EntryBatches(Scan scan, Supplier<@Nullable RunMerge> merges) {
    this.scan = scan;
    this.merges = merges;
    lives = ValidityBounds.of(scan);
    builder = new BatchBuilder(scan.columns());
    window = merges.get();
  }

  @Override
  public @Nullable Batch next() {
    if (window == null) {
      return null;
    }
    if (builder.rows() > 0) {
      builder.renew();
    }
    while (window != null && !builder.isFull()) {
      if (next < count) {
        next = builder.add(window, picks, next, count, !scan.ordered() || window.parts.size() == 1);
      } else if (window.advance()) {
        pick(window);
      } else {
        window = merges.get();
      }
    }
    return builder.rows() > 0 ? builder.batch() : null;
  }

  /**
   * Does what {@link Scan#wants} and {@link ValidityBounds#admits} do, in the signs of differences.
   */
  private void pick(RunMerge entries) {
    if (picks.length < entries.size) {
      picks = new int[Bytes.grown(picks.length, entries.size)];
    }
    long[] froms = entries.froms.values();
    long[] tos = entries.tos.values();
    long[] ops = entries.ops.values();
    int[] order = entries.order.entries;
    long first = scan.first();
    long last = scan.last();
    long changedOnly = scan.changedOnly() ? -1 : 0;
    boolean ordered = scan.ordered();
    int found = 0;
    for (int i = 0; i < entries.size; i++) {
      int entry = ordered ? order[i] : i;
      long from = froms[entry];
      long to = tos[entry];
      long outside =
          (from - lives.firstFrom())
              | (lives.lastFrom() - from)
              | (to - first - 1)
              | (lives.lastTo() - to);
      long unchanged = (from - first - 1) & (last - to) & changedOnly;
      picks[found] = entry;
      found += (int) (~(outside | unchanged | -ops[entry]) >>> 63);
    }
    next = 0;
    count = found;
    if (scan.returns(ColumnIds.SYS_TO)) {
      for (int entry = 0; entry < entries.size; entry++) {
        tos[entry] = scan.clip(tos[entry]);
      }
    }
  }
}
