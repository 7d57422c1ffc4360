package io.isochron.host.stage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.SharedStages;
import io.isochron.nodeapi.SharedStages.NoRow;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SharedStagesTest {
  private static final CopyId SHARD = new CopyId(3, 5);
  private static final int KEYS = 500;
  private static final int NEWER_FROM = 200;

  private final SharedStages.Writer writer = SharedStages.Writer.create(2000, 12_000).orElseThrow();
  private final SharedStages reader =
      new SharedStages(writer.name(), name -> name.map(Arena.ofAuto()).orElseThrow());

  /** Even writes have numbers for keys, and odd ones text. */
  private static byte[] key(int write, int row) {
    long number = (long) write * KEYS + row;
    return write % 2 == 0
        ? ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array()
        : ("shipment-" + (100_000_000 + number)).getBytes(UTF_8);
  }

  private static Change change(int write, long digest) {
    return new Change(1, 0, write, new Manifest(2, KEYS, 1, digest), List.of());
  }

  /** Each row's OP is the number of its chunk. */
  private static PackedBatch chunk(int write, int number, int from, int to) {
    BytesVector keys = new BytesVector(KEYS);
    IntStream.range(from, to).forEach(row -> keys.append(key(write, row)));
    Vector[] columns = {keys, LongVector.filled(number, keys.size())};
    Batch batch = new Batch(keys.size(), new int[] {ColumnIds.KEY, ColumnIds.OP}, columns);
    return PackedBatch.wrap(new ByteSource(PackedBatch.pack(batch)));
  }

  private Runnable addFilter(int write) {
    List<PackedBatch> newestFirst =
        List.of(chunk(write, 1, NEWER_FROM, KEYS), chunk(write, 0, 0, 300));
    return writer.addFilter(write, SHARD, change(write, 7).manifest(), newestFirst);
  }

  private long count(NoRow finding, CopyId shard, Change change, int keysOfWrite) {
    return IntStream.range(0, KEYS)
        .filter(row -> reader.find(shard, change, key(keysOfWrite, row)) == finding)
        .count();
  }

  /** Returns how many of a write's own keys were found. */
  private int checkKeysOf(int write) {
    int found = 0;
    for (int row = 0; row < KEYS; row++) {
      SharedStages.Finding finding = reader.find(SHARD, change(write, 7), key(write, row));
      if (finding != NoRow.UNKNOWN) {
        Batch change = ((SharedStages.Changed) finding).change();
        assertThat(change.keys().get(0)).isEqualTo(key(write, row));
        assertThat(change.longs(ColumnIds.OP).get(0)).isEqualTo(row < NEWER_FROM ? 0 : 1);
        found++;
      }
    }
    return found;
  }

  @Test
  void aFilterRulesOutMostOtherKeysAndTheChunksGiveEachKeysLastChange() {
    for (int write = 1; write < 20; write++) {
      Runnable addChunks = addFilter(write);
      assertThat(checkKeysOf(write)).isZero();
      assertThat(count(NoRow.UNCHANGED, SHARD, change(write, 7), write + 2))
          .isGreaterThan(KEYS * 95 / 100);

      addChunks.run();
      assertThat(checkKeysOf(write)).isEqualTo(KEYS);
      assertThat(count(NoRow.UNCHANGED, SHARD, change(write, 7), write + 2)).isEqualTo(KEYS);
    }
  }

  @Test
  void nothingIsKnownOfAnotherStageOrOfOneThatWasOverwritten() {
    addFilter(1).run();
    assertThat(count(NoRow.UNKNOWN, SHARD, change(1, 8), 9)).isEqualTo(KEYS);
    assertThat(count(NoRow.UNKNOWN, SHARD, change(2, 7), 9)).isEqualTo(KEYS);
    assertThat(count(NoRow.UNKNOWN, new CopyId(3, 6), change(1, 7), 9)).isEqualTo(KEYS);
    IntStream.range(2, 12).forEach(write -> addFilter(write).run());
    assertThat(count(NoRow.UNKNOWN, SHARD, change(1, 7), 19)).isEqualTo(KEYS);
  }

  @Test
  void aStageThatIsOverwrittenWhileItIsReadGivesNoWrongFinding() {
    AtomicInteger added = new AtomicInteger();
    CompletableFuture<Void> writing =
        CompletableFuture.runAsync(
            () -> {
              for (int write = 1; write <= 20_000; write++) {
                addFilter(write).run();
                added.set(write);
              }
            });
    while (!writing.isDone()) {
      checkKeysOf(Math.max(1, added.get() - 1));
    }
    writing.join();
  }
}
