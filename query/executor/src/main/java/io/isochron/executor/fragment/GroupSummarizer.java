package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.executor.aggregate.GroupSummary;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sums up the rows that pass a program's conditions, by the groups of its work. */
public final class GroupSummarizer implements Summarizer {
  private final Program program;
  private final Work.Group group;

  public GroupSummarizer(byte[] bytes) {
    program = Program.decode(bytes);
    group = (Work.Group) program.work();
  }

  /** The rows of a {@link GroupSummary}; with no columns if there are none. */
  public static Rows rowsOf(byte[] summary) {
    return Pages.decode(summary).rows();
  }

  @Override
  public Sum begin(int shard, Hold memory) {
    GroupSummary groups = new GroupSummary(group.keys(), group.calls());
    ShardRun run = new ShardRun(program, shard, () -> null, memory, 0, () -> {});
    return new Sum() {
      @Override
      public void add(Batch rows) {
        run.columnsOf(rows).drain(groups::addRows);
      }

      @Override
      public void subtract(Batch rows) {
        run.columnsOf(rows).drain(groups::subtractRows);
      }

      @Override
      public void add(byte[] summary) {
        unlessEmpty(summary, groups::addSummary);
      }

      @Override
      public void subtract(byte[] summary) {
        unlessEmpty(summary, groups::subtractSummary);
      }

      @Override
      public long byteSize() {
        return groups.byteSize();
      }

      @Override
      public byte @Nullable [] finish() {
        Rows rows = groups.finish();
        return rows == null ? null : Pages.encode(rows, null);
      }
    };
  }

  private static void unlessEmpty(byte[] summary, Consumer<Rows> action) {
    Rows rows = rowsOf(summary);
    if (rows.count() > 0) {
      action.accept(rows);
    }
  }

  @Override
  public boolean agree(byte[] one, byte[] other) {
    return Arrays.equals(results(one), results(other));
  }

  /** What a reader would get: the groups in order, or the error of a sum that is too large. */
  private byte[] results(byte[] summary) {
    List<AggregateCall> calls = new ArrayList<>(group.calls());
    calls.add(GroupSummary.ROW_COUNT);
    Groups groups = new Groups(ExprTrees.types(group.keys()), calls);
    unlessEmpty(summary, groups::merge);
    ByteSink out = new ByteSink();
    try {
      groups.inKeyOrder(new Memory(Long.MAX_VALUE)).drain(it -> out.write(Pages.encode(it, null)));
    } catch (IsochronException e) {
      return Pages.encode(Failure.of(e, null));
    }
    return out.toArray();
  }
}
