package io.isochron.executor;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.executor.fragment.GroupSummarizer;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.Pushdowns;
import java.util.Optional;

/** Runs, on an engine node, the programs that queries send with their scans. Thread-safe. */
public final class ShardFragments implements Fragments {
  @Override
  public PageCursor run(byte[] program, BatchCursor rows, Hold memory, Runnable check) {
    return Program.run(program, rows, memory, check);
  }

  @Override
  public Optional<Pushdown> pushdown(byte[] program) {
    return Pushdowns.of(program);
  }

  @Override
  public Summarizer summarizer(byte[] program) {
    return new GroupSummarizer(program);
  }
}
