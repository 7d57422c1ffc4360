package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * What one entry did to the definitions. It holds results, so another cluster can take it over
 * without running the rules that made it.
 *
 * @param created the new tables, with no holders and no rows
 * @param counters those of the sequences that it defined, by id
 */
public record Redefinition(
    Edits edits,
    Map<Integer, Table> created,
    Map<Integer, Sequences.Counter> counters,
    int lastSequenceId) {
  private static final Codec<Redefinition> CODEC = Codec.of(Redefinition.class);

  /** The difference that one entry made, in its stored form; empty if it defined nothing. */
  public static byte[] between(CatalogState before, CatalogState after) {
    long delta = after.lastDelta() == before.lastDelta() ? 0 : after.lastDelta();
    Edits edits = Diffs.between(before, after, delta);
    if (edits.equals(Edits.NONE)) {
      return Bytes.EMPTY;
    }
    Map<Integer, Table> created = new TreeMap<>();
    for (int id : Diffs.removed(after.tables(), before.tables())) {
      Table table = requireNonNull(after.tables().get(id));
      Shard unplaced = new Shard(List.of(), 0, List.of());
      created.put(
          id, table.withLock(0).withShards(Collections.nCopies(table.shards().size(), unplaced)));
    }
    Map<Integer, Sequences.Counter> counters = new TreeMap<>();
    for (Sequence sequence : edits.sequences().values()) {
      counters.put(sequence.counter(), after.sequences().counterOf(sequence));
    }
    // Not this process's format, since every member must store the same bytes whenever it replays.
    ByteSink out = new ByteSink().inFormat(Math.max(3, after.formatVersion()));
    out.writeByte(out.format());
    CODEC.write(new Redefinition(edits, created, counters, after.sequences().lastId()), out);
    return out.toArray();
  }

  /** The stored form as a stream carries it, which fits one entry as the definitions did. */
  public static byte[] compress(byte[] stored) {
    return stored.length == 0
        ? stored
        : readAll(new DeflaterInputStream(new ByteArrayInputStream(stored)));
  }

  static Redefinition ofCompressed(byte[] compressed) {
    ByteSource in =
        new ByteSource(readAll(new InflaterInputStream(new ByteArrayInputStream(compressed))));
    return CODEC.read(in.inFormat(Format.requireKnown(in.readByte(), "a delta's definitions")));
  }

  private static byte[] readAll(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw SqlState.DAMAGED.error("a delta's definitions are damaged", e);
    }
  }
}
