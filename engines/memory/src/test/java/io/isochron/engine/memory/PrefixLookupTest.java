package io.isochron.engine.memory;

import static io.isochron.testkit.engine.NumberedRows.settle;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Ranges that are read in place, against the engine's own scans. */
@EnabledOnOs(OS.LINUX)
class PrefixLookupTest {
  private static final int INVOICE = ColumnIds.of(0, true);
  private static final int LINE = ColumnIds.of(1, false);
  private static final int NOTE = ColumnIds.of(2, true);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(INVOICE, "invoice", DataType.TEXT, true, null),
              new Column(LINE, "line", DataType.BIGINT, true, null),
              new Column(NOTE, "note", DataType.BYTEA, false, null)),
          List.of(INVOICE, LINE));

  private final Random random = new Random(1);
  private final MemoryEngine.Provider provider = new MemoryEngine.Provider();
  private final Engine engine = provider.openShared(new SimDisk(1).mount(), 256 << 20);
  private Copy copy = engine.open(new CopyId(1, 0));
  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory = copy.layout(new long[0]).memory().map(arena).orElseThrow();

  @AfterEach
  void close() {
    copy.close();
    engine.close();
    arena.close();
  }

  @Test
  void agreesWithScansAcrossFramesIndexesAndRuns() {
    int invoices = 2000;
    apply(changes(invoices, 30, 1));
    MappedCopy first = look();
    apply(changes(invoices, 35, 5));
    applyTogether(12, 20, 35);
    apply(changes(1, 3, 1));

    assertAgrees(first, 1, invoices);
    assertAgrees(look(), copy.applied(), invoices);

    copy.checkpoint();
    copy.close();
    copy = engine.open(new CopyId(1, 0));
    settle(copy);
    assertAgrees(look(), copy.applied(), invoices);
  }

  @Test
  void aKeyWithTheTagOfItsFirstColumnMisleadsNeitherLookup() {
    int tag = HashIndex.tag(prefix(whole(0)).hash());
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    LongStream.iterate(0, line -> line + 1)
        .mapToObj(line -> key(0, line))
        .filter(key -> HashIndex.tag(BytesVector.of(key).hash(0)) == tag)
        .limit(3)
        .forEach(keys::add);
    copy.applyAll(
        SCHEMA, List.of(new Copy.Delta(1, batch(keys, 0)), new Copy.Delta(2, batch(keys, 0))));

    assertThat(look().find(prefix(whole(0)))).hasSize(3);
    assertThat(look().find(keys.first()).sysFrom()).isEqualTo(2);
  }

  @Test
  void leavesManyRowsAndMergedRunsToTheNode() {
    apply(changes(5, 2 * PrefixLookup.MOST_ENTRIES, 1));
    MappedCopy seen = look();
    MappedCopy.Prefix few = prefix(new KeyRange(key(1, 0), key(1, 9)));
    assertThat(seen.find(prefix(whole(1)))).isNull();
    assertThat(seen.find(few)).isNotEmpty();
    assertThat(seen.isGone()).isFalse();

    apply(changes(5, 2 * PrefixLookup.MOST_ENTRIES, 1));
    settle(copy);
    assertThat(seen.find(few)).isNull();
    assertThat(seen.isGone()).isTrue();
  }

  private void assertAgrees(MappedCopy seen, long delta, int invoices) {
    for (int invoice = -1; invoice <= invoices; invoice++) {
      for (KeyRange range :
          List.of(whole(invoice), new KeyRange(key(invoice, 12), key(invoice, 27)))) {
        List<String> scanned = new ArrayList<>();
        try (BatchCursor rows = copy.scan(Scan.history(delta, delta, NOTE).within(range))) {
          rows.forEach(
              batch -> {
                for (int row = 0; row < batch.rows(); row++) {
                  long from = batch.longs(ColumnIds.SYS_FROM).get(row);
                  scanned.add(
                      show(new KeyedRow(batch.keys().get(row), StoredRow.of(from, batch, row))));
                }
              });
        }
        assertThat(seen.find(prefix(range)).stream().map(PrefixLookupTest::show).toList())
            .isEqualTo(scanned);
      }
    }
  }

  private static String show(KeyedRow it) {
    return HexFormat.of().formatHex(it.key())
        + " "
        + it.row().sysFrom()
        + " "
        + Arrays.hashCode(it.row().values());
  }

  private MappedCopy look() {
    return provider.map(memory, copy.layout(new long[0]), null);
  }

  private void apply(Batch changes) {
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < changes.rows(); from += Batch.ROWS) {
      batches.add(changes.slice(from, Math.min(changes.rows(), from + Batch.ROWS)));
    }
    copy.apply(copy.applied() + 1, SCHEMA, BatchCursor.of(batches));
  }

  /** Makes one run with many versions of each key. */
  private void applyTogether(int deltas, int invoices, int lines) {
    copy.applyAll(
        SCHEMA,
        LongStream.rangeClosed(1, deltas)
            .mapToObj(nth -> new Copy.Delta(copy.applied() + nth, changes(invoices, lines, 4)))
            .toList());
  }

  private Batch changes(int invoices, int lines, int oneIn) {
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (int i = 0; i < invoices * lines; i++) {
      if (random.nextInt(oneIn) == 0) {
        keys.add(key(i / lines, i % lines));
      }
    }
    return batch(keys, 0.1);
  }

  private Batch batch(Collection<byte[]> sorted, double deleted) {
    BytesVector keys = new BytesVector(sorted.size());
    LongVector ops = new LongVector(sorted.size());
    BytesVector notes = new BytesVector(sorted.size());
    for (byte[] key : sorted) {
      keys.append(key);
      if (random.nextDouble() < deleted) {
        ops.append(ColumnIds.DELETE);
        notes.appendNull();
      } else {
        ops.append(ColumnIds.UPSERT);
        byte[] note = new byte[random.nextInt(400)];
        random.nextBytes(note);
        notes.append(note);
      }
    }
    return new Batch(
        keys.size(),
        new int[] {ColumnIds.KEY, ColumnIds.OP, NOTE},
        new Vector[] {keys, ops, notes});
  }

  private static MappedCopy.Prefix prefix(KeyRange range) {
    return MappedCopy.Prefix.of(range, Sharding.TERMINATED);
  }

  private static KeyRange whole(int invoice) {
    return KeyRange.startingWith(SCHEMA.keyCodec().encode(name(invoice)).get(0));
  }

  private static byte[] key(int invoice, long line) {
    return SCHEMA.keyCodec().encode(name(invoice), LongVector.filled(line, 1)).get(0);
  }

  private static BytesVector name(int invoice) {
    return BytesVector.of(Integer.toString(invoice).getBytes(UTF_8));
  }
}
