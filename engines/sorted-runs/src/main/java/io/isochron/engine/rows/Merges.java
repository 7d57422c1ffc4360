package io.isochron.engine.rows;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.run.YieldPoint;
import io.isochron.engine.rows.packing.PackedRows;
import io.isochron.engine.rows.packing.RowPacker;
import java.util.List;
import java.util.function.Consumer;

/** The passes that turn runs into the rows of other runs. */
public final class Merges {
  /** The columns that every entry has. */
  static final int[] ENTRY_IDS = {
    ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO, ColumnIds.OP
  };

  private static final int[] CURRENT_IDS = {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.OP};
  private static final int[] HISTORY_IDS = {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO};

  private Merges() {}

  /** Joins current runs, keeping every entry. */
  public static void fold(List<Run> runs, Consumer<PackedRows> out) {
    RunMerge window = new RunMerge(runs);
    Output all = new Output(CURRENT_IDS, out);
    while (window.advance()) {
      all.add(window, 0, ColumnIds.CURRENT, true);
    }
    all.flush();
  }

  /**
   * Splits neighbouring current runs into the versions that are current within them, and the rest
   * that ended after a floor.
   *
   * @param oldest whether no current run lies before them
   */
  public static void current(
      List<Run> runs,
      boolean oldest,
      long floor,
      Consumer<PackedRows> current,
      Consumer<PackedRows> history) {
    RunMerge window = new RunMerge(runs);
    Output kept = new Output(CURRENT_IDS, current);
    Output ended = new Output(HISTORY_IDS, history);
    while (window.advance()) {
      ended.add(window, floor, ColumnIds.CURRENT - 1, false);
      if (!oldest) {
        leaveDeletions(window);
      }
      kept.add(window, ColumnIds.CURRENT - 1, ColumnIds.CURRENT, !oldest);
    }
    kept.flush();
    ended.flush();
  }

  /**
   * An older run may hold the version that a key's first entry ended. So that entry stays, as a
   * deletion if it is not current, and of the others only a current version does.
   */
  private static void leaveDeletions(RunMerge window) {
    long[] tos = window.tos.values();
    long[] ops = window.ops.values();
    WindowOrder order = window.order;
    for (int place = 0, tie = 0; place < window.size; place++) {
      int entry = order.entries[place];
      boolean follows = tie < order.tieCount && order.ties[tie] == place - 1;
      tie += follows ? 1 : 0;
      if (follows || place == 0 && window.continuesKey) {
        tos[entry] = ops[entry] == ColumnIds.DELETE ? 0 : tos[entry];
      } else if (tos[entry] != ColumnIds.CURRENT) {
        tos[entry] = ColumnIds.CURRENT;
        ops[entry] = ColumnIds.DELETE;
      }
    }
  }

  /** Joins runs of history, less the versions that ended at or before the floor. */
  static void history(List<Run> runs, long floor, Consumer<PackedRows> out) {
    RunMerge window =
        new RunMerge(runs.stream().filter(run -> run.footer().maxTo() > floor).toList());
    Output kept = new Output(HISTORY_IDS, out);
    while (window.advance()) {
      kept.add(window, floor, ColumnIds.CURRENT, false);
    }
    kept.flush();
  }

  /** Collects entries until they make a group. */
  private static final class Output {
    private final BatchBuilder builder;
    private final RowPacker packer = new RowPacker();
    private final Consumer<PackedRows> out;
    private int[] picks = {};

    Output(int[] ids, Consumer<PackedRows> out) {
      builder = new BatchBuilder(ids);
      this.out = out;
    }

    /** Adds the entries whose SYS_TO is past one delta and not past another. */
    void add(RunMerge window, long after, long through, boolean deletionsToo) {
      if (picks.length < window.size) {
        picks = new int[Bytes.grown(picks.length, window.size)];
      }
      int[] order = window.order.entries;
      long[] tos = window.tos.values();
      long[] ops = window.ops.values();
      long refused = deletionsToo ? 0 : -1;
      int count = 0;
      for (int place = 0; place < window.size; place++) {
        int entry = order[place];
        long outside = (tos[entry] - after - 1) | (through - tos[entry]) | (-ops[entry] & refused);
        picks[count] = entry;
        count += (int) (~outside >>> 63);
      }
      for (int i = 0; count > 0 && i < window.parts.size(); i++) {
        builder.widen(window.parts.get(i).stretch().frame());
      }
      for (int next = 0; next < count; ) {
        next = builder.add(window, picks, next, count, false);
        if (builder.isFull()) {
          flush();
          YieldPoint.pass();
        }
      }
    }

    void flush() {
      packer.pack(builder.batch(), 0, out);
      builder.clear();
    }
  }
}
