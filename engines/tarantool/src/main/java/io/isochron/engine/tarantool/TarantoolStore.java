package io.isochron.engine.tarantool;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.ChangeLog;
import io.isochron.engine.server.Mark;
import io.isochron.engine.server.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.msgpack.value.Value;

/**
 * One copy, as one space of changes.
 *
 * @param writerSpace where the namespace has its token
 * @param writerSeen is told the token at each read
 * @param token signs each apply
 */
record TarantoolStore(
    Requests requests,
    String space,
    String writerSpace,
    Consumer<@Nullable String> writerSeen,
    Supplier<String> token)
    implements Store {
  /** The reply to a read begins with the applied delta, the floor and the token. */
  private static final int HEAD = 3;

  @Override
  public Mark mark() {
    return markOf(requests.lookup("last", space, writerSpace, 0, List.of()));
  }

  private Mark markOf(List<Value> reply) {
    String writer = Requests.text(reply.get(2));
    writerSeen.accept(writer.isEmpty() ? null : writer);
    return new Mark(Requests.number(reply.get(0)), Requests.number(reply.get(1)));
  }

  @Override
  public Store reportingWriter(Consumer<@Nullable String> seen) {
    return new TarantoolStore(requests, space, writerSpace, seen, token);
  }

  @Override
  public Store signingWith(Supplier<String> signer) {
    return new TarantoolStore(requests, space, writerSpace, writerSeen, signer);
  }

  @Override
  public Optional<String> signature() {
    return Optional.of(Requests.text(requests.lookup("signature", space).getFirst()))
        .filter(it -> !it.isEmpty());
  }

  @Override
  public void apply(long previous, long delta, Schema schema, BatchCursor changes) {
    add(previous, delta, changes.map(batch -> ChangeLog.at(delta, batch)));
  }

  @Override
  public void applyAll(long previous, Schema schema, List<Copy.Delta> deltas) {
    add(previous, deltas.getLast().delta(), BatchCursor.of(List.of(ChangeLog.of(deltas))));
  }

  private void add(long previous, long delta, BatchCursor changes) {
    Steps steps = new Steps(requests, space, previous, token.get());
    changes.forEach(steps::add);
    steps.finish(delta);
  }

  @Override
  public void fill(Snapshot snapshot, BatchCursor versions) {
    add(0, snapshot.delta(), ChangeLog.leaving(versions));
    requests.write("purge", space, snapshot.historyFloor(), Bytes.EMPTY, 0);
  }

  @Override
  public List<StoredRow> lookup(Mark needed, long delta, BytesVector keys) {
    List<StoredRow> rows = new ArrayList<>();
    while (rows.size() < keys.size() && StoredRow.bytesOf(rows) <= FoundRows.MOST_BYTES) {
      List<byte[]> some =
          IntStream.range(rows.size(), Math.min(keys.size(), rows.size() + Requests.MOST_ROWS))
              .mapToObj(keys::get)
              .toList();
      List<Value> reply = requests.lookup("last", space, writerSpace, delta, some);
      markOf(reply).require(needed);
      List<Value> found = reply.get(HEAD).asArrayValue().list();
      for (int i = 0; i < found.size(); i += 2) {
        long from = Requests.number(found.get(i));
        rows.add(
            from == 0 ? StoredRow.ABSENT : new StoredRow(from, Requests.bytes(found.get(i + 1))));
      }
    }
    return rows;
  }

  @Override
  public BatchCursor scan(Mark needed, Scan scan) {
    int[] ids = Scan.history(0, 0, scan.columns()).columns();
    boolean wantsValues = ColumnIds.firstValue(ids) < ids.length;
    Object end = scan.keys().to() == null ? false : scan.keys().to();
    return new BatchCursor() {
      // The key and delta at which the next page begins; none after the last.
      private List<?> from = List.of(scan.keys().from(), 0);

      @Override
      public @Nullable Batch next() {
        while (!from.isEmpty()) {
          List<Value> reply =
              requests.page(
                  "page",
                  space,
                  writerSpace,
                  from,
                  end,
                  scan.first(),
                  scan.last(),
                  scan.changedOnly(),
                  wantsValues,
                  Requests.MOST_ROWS);
          markOf(reply).require(needed);
          from = reply.get(HEAD + 1).asArrayValue().list();
          Batch versions = versions(reply.get(HEAD).asArrayValue().list(), ids);
          if (versions.rows() > 0) {
            return versions;
          }
        }
        return null;
      }
    };
  }

  /** Each version is its key, its two deltas and its values. An end of 0 is none. */
  private static Batch versions(List<Value> fields, int[] ids) {
    int rows = fields.size() / 4;
    Batch batch = new Batch(rows, ids, Batch.newVectors(ids, rows));
    for (int at = 0; at < fields.size(); at += 4) {
      long to = Requests.number(fields.get(at + 2));
      batch.keys().append(Requests.bytes(fields.get(at)));
      batch.longs(ColumnIds.SYS_FROM).append(Requests.number(fields.get(at + 1)));
      batch.longs(ColumnIds.SYS_TO).append(to == 0 ? ColumnIds.CURRENT : to);
      RowCodec.decode(new ByteSource(Requests.bytes(fields.get(at + 3))), ids, batch.vectors());
    }
    return batch;
  }

  @Override
  public byte @Nullable [] purge(long floor, byte[] from) {
    List<Value> next = requests.write("purge", space, floor, from, Requests.MOST_ROWS);
    return next.isEmpty() ? null : Requests.bytes(next.getFirst());
  }
}
