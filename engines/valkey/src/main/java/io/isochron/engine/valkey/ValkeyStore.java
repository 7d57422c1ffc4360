package io.isochron.engine.valkey;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.Mark;
import io.isochron.engine.server.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One copy, as one sorted set of {@link Members}. */
record ValkeyStore(Script script) implements Store {
  private static final BytesVector NO_KEYS = new BytesVector(0);

  @Override
  public Mark mark() {
    return script.last(0, NO_KEYS).mark();
  }

  @Override
  public Store reportingWriter(Consumer<@Nullable String> seen) {
    return new ValkeyStore(
        new Script(script.connections(), script.key(), script.writerKey(), seen));
  }

  @Override
  public void apply(long previous, long delta, Schema schema, BatchCursor changes) {
    String step = script.last(0, NO_KEYS).step();
    Steps steps = new Steps(script, previous, step);
    if (!step.equals(Script.AT_REST)) {
      undoAfter(previous, steps);
    }
    changes.forEach(
        batch -> {
          LongVector ops = batch.longs(ColumnIds.OP);
          steps.add(
              IntStream.range(0, batch.rows())
                  .mapToObj(row -> Members.of(batch, row, delta, ops.get(row) == ColumnIds.UPSERT))
                  .toList());
        });
    steps.finish(delta);
  }

  /** An unfinished delta may be one that a recovery of the catalog has since lost. */
  private void undoAfter(long applied, Steps steps) {
    steps.undo(List.of());
    for (byte[] from = Members.FIRST; from != null; ) {
      Page page = Page.read(script, from);
      steps.undo(page.members(life -> life.change().delta() > applied));
      from = page.next();
    }
  }

  @Override
  public void fill(Snapshot snapshot, BatchCursor versions) {
    Steps steps = new Steps(script, 0, Script.AT_REST);
    versions.forEach(batch -> steps.add(members(batch)));
    steps.finish(snapshot.delta());
    script.purge(snapshot.historyFloor(), List.of());
  }

  /** At the end of a batch, a version gets an ending member that the next may make needless. */
  private static List<byte[]> members(Batch versions) {
    BytesVector keys = versions.keys();
    LongVector from = versions.longs(ColumnIds.SYS_FROM);
    LongVector to = versions.longs(ColumnIds.SYS_TO);
    List<byte[]> members = new ArrayList<>();
    for (int row = 0; row < versions.rows(); row++) {
      members.add(Members.of(versions, row, from.get(row), true));
      boolean replaced =
          row + 1 < versions.rows()
              && from.get(row + 1) == to.get(row)
              && keys.compare(row, keys, row + 1) == 0;
      if (!replaced && to.get(row) != ColumnIds.CURRENT) {
        members.add(Members.of(versions, row, to.get(row), false));
      }
    }
    return members;
  }

  @Override
  public List<StoredRow> lookup(Mark needed, long delta, BytesVector keys) {
    Script.Reply reply = script.last(delta, keys);
    reply.mark().require(needed);
    return reply.members().stream().map(ValkeyStore::row).toList();
  }

  private static StoredRow row(byte[] member) {
    Members.Change change = member.length == 0 ? null : Members.parse(member);
    if (change == null || !change.begins()) {
      return StoredRow.ABSENT;
    }
    ByteSource values = change.values();
    int start = values.position();
    return new StoredRow(
        change.delta(), Arrays.copyOfRange(member, start, start + values.remaining()));
  }

  @Override
  public BatchCursor scan(Mark needed, Scan scan) {
    return new BatchCursor() {
      private byte @Nullable [] from = Members.before(scan.keys().from());

      @Override
      public @Nullable Batch next() {
        while (from != null) {
          Page page = Page.read(script, from);
          page.mark().require(needed);
          from = page.passes(scan.keys()) ? null : page.next();
          Batch versions = page.versions(scan);
          if (versions.rows() > 0) {
            return versions;
          }
        }
        return null;
      }
    };
  }

  @Override
  public byte @Nullable [] purge(long floor, byte[] from) {
    Page page = Page.read(script, from.length == 0 ? Members.FIRST : from);
    script.purge(
        floor,
        page.members(
            life -> (life.change().begins() ? life.until() : life.change().delta()) <= floor));
    return page.next();
  }
}
