package io.isochron.catalog.format4;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works out what an entry did to the definitions, for the history. */
public final class Redefinitions {
  private static final Codec<Redefinition> CODEC = Codec.of(Redefinition.class);

  private Redefinitions() {}

  /** The difference that one entry made, in its stored form; empty if it defined nothing. */
  public static byte[] between(CatalogState before, Step step) {
    CatalogState after = step.state();
    long delta = after.lastDelta() == before.lastDelta() ? 0 : after.lastDelta();
    boolean isFormat4 = after.formatVersion() >= 4;
    boolean isByUser = step.events().stream().anyMatch(it -> it.user() != null);
    Edits edits = Diffs.between(before, after, delta, isFormat4 && isByUser);
    Map<Integer, Sequences.Counter> former =
        isFormat4
            ? Counters.lostBetween(before.sequences(), after.sequences(), before.formatVersion())
            : Map.of();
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
            .filter(id -> isFormat4 && keepsEngines(before, after.tables().get(id)))
            .toList();
    // Not this process's format, since every member must store the same bytes whenever it replays.
    ByteSink out = new ByteSink().inFormat(Math.max(3, after.formatVersion()));
    out.writeByte(out.format());
    CODEC.write(
        new Redefinition(edits, created, counters, after.sequences().lastId(), former, keptEngines),
        out);
    return out.toArray();
  }

  private static boolean keepsEngines(CatalogState before, @Nullable Table table) {
    return table != null && table.copies().equals(formerEngines(before, table));
  }

  /** Those that a table had, or else the one that it was rebuilt from; none if it is new. */
  static List<String> formerEngines(CatalogState before, Table table) {
    return LogicalTable.formerly(table, before.tables()).map(Table::copies).orElse(List.of());
  }
}
