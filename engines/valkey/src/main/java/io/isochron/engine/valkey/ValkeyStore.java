package io.isochron.engine.valkey;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.ChangeLog;
import io.isochron.engine.server.Mark;
import io.isochron.engine.server.Store;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One copy, as one sorted set of {@link Members}. */
record ValkeyStore(Script script, Supplier<String> token) implements Store {
  private static final BytesVector NO_KEYS = new BytesVector(0);

  ValkeyStore(Script script) {
    this(script, () -> "");
  }

  @Override
  public Mark mark() {
    return script.last(0, NO_KEYS).mark();
  }

  @Override
  public Store reportingWriter(Consumer<@Nullable String> seen) {
    return new ValkeyStore(
        new Script(script.connections(), script.key(), script.writerKey(), seen), token);
  }

  @Override
  public Store signingWith(Supplier<String> signer) {
    return new ValkeyStore(script, signer);
  }

  @Override
  public Optional<String> signature() {
    return Optional.of(script.last(0, NO_KEYS).step())
        .filter(step -> step.startsWith(Script.AT_REST) && !step.equals(Script.AT_REST))
        .map(step -> step.substring(Script.AT_REST.length()));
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
    String step = script.last(0, NO_KEYS).step();
    Steps steps = new Steps(script, previous, step);
    if (!step.startsWith(Script.AT_REST)) {
      undoAfter(previous, steps);
    }
    changes.forEach(batch -> steps.add(members(batch)));
    steps.finish(delta, token.get());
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
    add(0, snapshot.delta(), ChangeLog.leaving(versions));
    script.purge(snapshot.historyFloor(), List.of());
  }

  private static List<byte[]> members(Batch changes) {
    LongVector deltas = changes.longs(ColumnIds.SYS_FROM);
    LongVector ops = changes.longs(ColumnIds.OP);
    return IntStream.range(0, changes.rows())
        .mapToObj(
            row -> Members.of(changes, row, deltas.get(row), ops.get(row) == ColumnIds.UPSERT))
        .toList();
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
