package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one entry did to the definitions. It holds results, so another cluster can take it over
 * without running the rules that made it.
 *
 * @param created the new tables, with no holders and no rows
 * @param counters those of the sequences that it defined or set back, by id
 * @param formerCounters what those were that it dropped or set back
 * @param keptEngines the edited tables whose engines it did not change, also from a predecessor's
 */
public record Redefinition(
    Edits edits,
    Map<Integer, Table> created,
    Map<Integer, Sequences.Counter> counters,
    int lastSequenceId,
    @Since(4) Map<Integer, Sequences.Counter> formerCounters,
    @Since(4) List<Integer> keptEngines) {
  private static final Codec<Redefinition> CODEC = Codec.of(Redefinition.class);
  private static final byte ZLIB_HEADER = 0x78;

  /** The difference that one entry made, in its stored form; empty if it defined nothing. */
  public static byte[] between(CatalogState before, Step step) {
    CatalogState after = step.state();
    long delta = after.lastDelta() == before.lastDelta() ? 0 : after.lastDelta();
    boolean isByUser = step.events().stream().anyMatch(it -> it.user() != null);
    Edits edits = Diffs.between(before, after, delta, isByUser);
    Map<Integer, Sequences.Counter> former =
        Counters.lostBetween(before.sequences(), after.sequences());
    if (edits.equals(Edits.NONE) && former.isEmpty()) {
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
    for (int id : former.keySet()) {
      counters.compute(id, (_, _) -> after.sequences().counters().get(id));
    }
    for (Sequence sequence : edits.sequences().values()) {
      counters.put(sequence.counter(), after.sequences().counterOf(sequence));
    }
    List<Integer> keptEngines =
        edits.tables().keySet().stream()
            .filter(id -> keepsEngines(before, after.tables().get(id)))
            .toList();
    // Salts are secret, so only the state holds them.
    return new Redefinition(
            edits, created, counters, after.sequences().lastId(), former, keptEngines)
        .withSalts(Map.of())
        .stored(after.formatVersion());
  }

  /** A stored form, with the salts that these tags have now. */
  public static byte[] withSalts(byte[] stored, Map<String, Tag> current) {
    if (stored.length == 0 || current.values().stream().allMatch(tag -> tag.seal() == null)) {
      return stored;
    }
    Redefinition change = ofStored(stored);
    return Seals.haveSalts(change.edits) ? change.withSalts(current).stored(stored[0]) : stored;
  }

  public Redefinition withSalts(Map<String, Tag> current) {
    return new Redefinition(
        Seals.withSalts(edits, current),
        created,
        counters,
        lastSequenceId,
        formerCounters,
        keptEngines);
  }

  public byte[] stored(int format) {
    ByteSink out = new ByteSink().inFormat(format);
    out.writeByte(out.format());
    CODEC.write(this, out);
    return out.toArray();
  }

  private static boolean keepsEngines(CatalogState before, @Nullable Table table) {
    return table != null && table.copies().equals(formerEngines(before, table));
  }

  /** Those that a table had, or else the one that it was rebuilt from; none if it is new. */
  static List<String> formerEngines(CatalogState before, Table table) {
    return LogicalTable.formerly(table, before.tables()).map(Table::copies).orElse(List.of());
  }

  /**
   * The stored form as the stream of a cluster of some version carries it. Every column of an enum
   * repeats the labels, which may be too many for zlib's window.
   */
  public static byte[] compress(byte[] stored, int version) {
    if (stored.length == 0) {
      return stored;
    } else if (version < 4) {
      return readAll(new DeflaterInputStream(new ByteArrayInputStream(stored)));
    }
    ZstdCompressor zstd = ZstdCompressor.create();
    byte[] out = new byte[zstd.maxCompressedLength(stored.length)];
    return Arrays.copyOf(out, zstd.compress(stored, 0, stored.length, out, 0, out.length));
  }

  public static Redefinition ofCompressed(byte[] compressed) {
    InputStream bytes = new ByteArrayInputStream(compressed);
    return ofStored(
        readAll(
            compressed[0] == ZLIB_HEADER
                ? new InflaterInputStream(bytes)
                : new ZstdInputStream(bytes)));
  }

  public static Redefinition ofStored(byte[] stored) {
    ByteSource in = new ByteSource(stored);
    return CODEC.read(in.inFormat(Format.requireKnown(in.readByte(), "a delta's definitions")));
  }

  private static byte[] readAll(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException | MalformedInputException e) {
      throw SqlState.DAMAGED.error("a delta's definitions are damaged", e);
    }
  }
}
