package io.isochron.host.summary;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.read.FilledScan;
import io.isochron.nodeapi.SummaryCalls;
import org.jspecify.annotations.Nullable;

/**
 * Makes summaries from one copy's rows, on the calling thread. It throws the error of any row that
 * fails, and {@code LIMIT_EXCEEDED} if the groups are too many.
 *
 * @param check throws once the result is no longer wanted
 */
record Summation(
    SummaryServices services,
    SummaryCalls.Definition definition,
    Summarizer summarizer,
    CopyHandle copy,
    int shard,
    Runnable check) {

  /** A changed version costs about as much to read as so many in a whole scan. */
  private static final int COST_OF_A_CHANGE = 2;

  /** The summary of every row at a delta. */
  Summary byScan(long delta) {
    try (Account memory = services.working().open();
        BatchCursor rows = open(definition.scan().over(delta, delta, false), memory)) {
      Summarizer.Sum sum = begin(memory);
      long versions = 0;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        sum.add(batch);
        versions += batch.rows();
        goOn(sum);
      }
      return new Summary(delta, delta, requireNonNull(sum.finish()), versions);
    }
  }

  /**
   * The summary at a delta, from that at an earlier or a later one and the versions that began or
   * ended in between. A scan makes it instead if those are too many, or take away a group's last
   * known minimum or maximum. It may extend and give the base itself.
   */
  Summary from(Summary base, long delta) {
    Summary derived = byChanges(base, delta);
    return derived != null ? derived : byScan(delta);
  }

  private @Nullable Summary byChanges(Summary base, long delta) {
    boolean forwards = base.through < delta;
    long first = forwards ? base.through : delta;
    long last = forwards ? delta : base.from;
    int[] wanted = definition.scan().columns();
    Scan changes =
        definition
            .scan()
            .over(first, last, true)
            .withColumns(ColumnIds.union(wanted, ColumnIds.SYS_FROM, ColumnIds.SYS_TO));
    try (Account memory = services.working().open();
        BatchCursor versions = open(changes, memory)) {
      Summarizer.Sum sum = begin(memory);
      sum.add(base.bytes);
      ChangedVersions seen = new ChangedVersions(first, last);
      long read = 0;
      long count = base.versions;
      for (Batch batch = versions.next(); batch != null; batch = versions.next()) {
        read += batch.rows();
        if (read > Batch.ROWS + base.versions / COST_OF_A_CHANGE) {
          return null;
        }
        ChangedVersions.Ends ends = seen.split(batch, wanted);
        Batch added = forwards ? ends.after() : ends.before();
        Batch gone = forwards ? ends.before() : ends.after();
        sum.add(added);
        sum.subtract(gone);
        count += added.rows() - gone.rows();
        goOn(sum);
      }
      if (forwards) {
        base.through = seen.quietThrough();
        if (base.through == delta) {
          return base;
        }
      }
      byte[] bytes = sum.finish();
      if (bytes == null) {
        return null;
      }
      return forwards
          ? new Summary(seen.quietFrom(), delta, bytes, count)
          : new Summary(delta, seen.quietThrough(), bytes, count);
    }
  }

  private Summarizer.Sum begin(Account memory) {
    return summarizer.begin(shard, memory.hold("a materialized view's values"));
  }

  private BatchCursor open(Scan scan, Account memory) {
    Hold cursor = memory.hold("a materialized view's scan");
    return FilledScan.open(
        scan,
        definition.program().backfills(),
        stored -> ColdHistory.scanHot(copy, stored, cursor::add));
  }

  private void goOn(Summarizer.Sum sum) {
    check.run();
    if (sum.byteSize() > services.mostGroupBytes()) {
      throw tooManyGroups();
    }
  }

  static IsochronException tooManyGroups() {
    return SqlState.LIMIT_EXCEEDED.error("it has too many groups to keep");
  }
}
