package io.isochron.gateway.read;

import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.ViewSummaries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A table as its own write sees it: the committed rows, under the write's earlier changes. */
public record OverlaidTable(TableAccess committed, StagedRows staged) implements OpenTable {
  @Override
  public long first() {
    return committed.first();
  }

  @Override
  public long last() {
    return committed.last();
  }

  @Override
  public List<StoredRow> lookup(BytesVector keys) {
    if (staged.isEmpty()) {
      return committed.lookup(keys);
    }
    var changes = staged.find(keys);
    int[] others =
        IntStream.range(0, keys.size()).filter(row -> changes.get(row) == null).toArray();
    Iterator<StoredRow> rows =
        committed.lookup((BytesVector) keys.select(others, others.length)).iterator();
    List<StoredRow> found = new ArrayList<>(keys.size());
    changes.forEach(change -> found.add(change == null ? rows.next() : change));
    return found;
  }

  /** No index has the staged rows, so they all come too, and the query's conditions sift them. */
  @Override
  public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    if (staged.isEmpty()) {
      return committed.fewRows(wanted);
    }
    return staged
        .atHand(wanted.scan().keys())
        .flatMap(changes -> committed.fewRows(wanted).map(rows -> under(changes, rows, wanted)));
  }

  private List<KeyedRow> under(List<KeyedRow> changes, List<KeyedRow> rows, FewRows wanted) {
    Sharding sharding = committed.table().sharding();
    Map<byte[], KeyedRow> byKey = new TreeMap<>(Arrays::compareUnsigned);
    rows.forEach(row -> byKey.put(row.key(), row));
    changes.forEach(row -> byKey.put(row.key(), row));
    return byKey.values().stream()
        .filter(it -> it.row().exists() && wanted.shards().contains(sharding.of(it.key())))
        .sorted(Comparator.comparingInt(it -> sharding.of(it.key())))
        .toList();
  }

  /** A shard with staged changes comes here as plain rows, and the program runs on the merge. */
  @Override
  public PageCursor scan(int shard, Scan scan, byte[] program) {
    if (!staged.mayTouch(shard, scan.keys())) {
      return committed.scan(shard, scan, program);
    }
    return committed.run(program, rows(shard, scan).map(batch -> batch.project(scan.columns())));
  }

  /** No summary has the staged changes, so the shards with any are left to {@link #scan}. */
  @Override
  public ViewSummaries summaries(
      String view, List<Integer> shards, Scan scan, byte[] program, long bytesAShard) {
    Set<Integer> scanned = new TreeSet<>(shards);
    scanned.removeIf(shard -> !staged.mayTouch(shard, scan.keys()));
    List<Integer> untouched = shards.stream().filter(it -> !scanned.contains(it)).toList();
    ViewSummaries kept = committed.summaries(view, untouched, scan, program, bytesAShard);
    scanned.addAll(kept.unanswered());
    return new ViewSummaries(kept.summaries(), List.copyOf(scanned));
  }

  /** The rows of a shard in key order, with KEY and at least a scan's columns. */
  public BatchCursor rows(int shard, Scan scan) {
    int[] ids = ColumnIds.union(scan.columns(), ColumnIds.KEY);
    BatchCursor rows =
        committed
            .rows(shard, new Scan(first(), last(), false, ids, scan.keys(), scan.bounds(), true))
            .map(batch -> filled(batch, ColumnIds.OP, ColumnIds.UPSERT));
    Hold page = committed.session().memory().hold("a page of a write's own changes");
    BatchCursor changes =
        staged
            .changes(
                shard, scan.keys(), Arrays.copyOfRange(ids, ColumnIds.firstValue(ids), ids.length))
            .map(
                batch -> {
                  page.set(batch.byteSize());
                  return scan.returns(ColumnIds.SYS_FROM)
                      ? filled(batch, ColumnIds.SYS_FROM, StagedRows.UNCOMMITTED)
                      : batch;
                })
            .onClose(page::close);
    return KeyMerge.lastOfEachKey(List.of(rows, changes)).map(OverlaidTable::upserts);
  }

  private static Batch filled(Batch batch, int column, long value) {
    return batch.with(column, LongVector.filled(value, batch.rows()));
  }

  private static Batch upserts(Batch batch) {
    LongVector ops = batch.longs(ColumnIds.OP);
    return batch.filter(row -> ops.get(row) == ColumnIds.UPSERT);
  }
}
