package io.isochron.engine.clickhouse;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.engine.server.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Rows for one insert into a copy's {@link Table}. */
final class Rows {
  private final Layout layout;
  private final Block block;

  Rows(Layout layout) {
    this.layout = layout;
    block = new Block(Table.columns(layout));
  }

  Block block() {
    return block;
  }

  long bytes() {
    return block.bytes();
  }

  int count() {
    return block.rows();
  }

  /** Adds changes with a {@link Table#TRY}, or with the sign -1 takes them back. */
  void add(Batch changes, int sign) {
    add(changes, sign, packRest(changes), layout.keyCodec().decode(changes.keys()));
  }

  /**
   * The rows that replace one head with the next, to go before these. They are in the table's
   * order, since a server sorts all of an insert that has any row out of place.
   */
  Rows link(Head last, Head next) {
    Rows heads = new Rows(layout);
    Stream.of(last, next)
        .sorted(
            Comparator.<Head>comparingLong(it -> it.mark().applied()).thenComparingInt(Head::id))
        .forEach(head -> heads.add(head, head.equals(last) ? -1 : 1));
    return heads;
  }

  void add(Head head, int sign) {
    Vector[] keys = new Vector[layout.keys().size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = layout.keys().get(i).type().newVector(1);
      keys[i].appendNull();
    }
    add(head.row(), sign, BytesVector.of(head.rest()), keys);
  }

  private void add(Batch rows, int sign, BytesVector rest, Vector[] keys) {
    List<Vector> vectors = new ArrayList<>();
    for (int id : new int[] {ColumnIds.KEY, ColumnIds.SYS_FROM, Table.TRY}) {
      vectors.add(rows.column(id));
    }
    vectors.add(rest);
    vectors.add(rows.column(ColumnIds.OP));
    vectors.add(LongVector.filled(sign, rows.rows()));
    vectors.addAll(List.of(keys));
    layout.values().forEach(field -> vectors.add(rows.column(field.id())));
    block.add(vectors);
  }

  private BytesVector packRest(Batch changes) {
    Batch untyped = changes;
    for (int id : layout.typedIds()) {
      untyped = untyped.without(id);
    }
    ByteSink packed = new ByteSink();
    int[] offsets = new int[changes.rows() + 1];
    if (ColumnIds.firstValue(untyped.ids()) < untyped.ids().length) {
      for (int row = 0; row < changes.rows(); row++) {
        RowCodec.encode(untyped, row, packed);
        offsets[row + 1] = packed.size();
      }
    }
    return new BytesVector(packed.array(), offsets, changes.rows());
  }
}
