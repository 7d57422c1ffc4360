package io.isochron.host.stage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Hash;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StageFilters;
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
class StageFiltersTest {
  private static final CopyId SHARD = new CopyId(3, 5);
  private static final int KEYS = 500;

  private final StageFilters.Writer writer = StageFilters.Writer.create(2000).orElseThrow();
  private final StageFilters reader =
      new StageFilters(writer.name().map(Arena.ofAuto()).orElseThrow());

  /** Even writes have numbers for keys, and odd ones text. */
  private static byte[] key(int write, int row) {
    long number = (long) write * KEYS + row;
    return write % 2 == 0
        ? ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array()
        : ("shipment-" + number).getBytes(UTF_8);
  }

  private static Change change(int write, long digest) {
    return new Change(1, 0, write, new Manifest(1, KEYS, 1, digest), List.of());
  }

  private void add(int write) {
    BytesVector keys = new BytesVector(KEYS);
    IntStream.range(0, KEYS).forEach(row -> keys.append(key(write, row)));
    byte[] packed =
        PackedBatch.pack(new Batch(KEYS, new int[] {ColumnIds.KEY}, new Vector[] {keys}));
    writer.add(
        write,
        SHARD,
        change(write, 7).manifest(),
        List.of(PackedBatch.wrap(new ByteSource(packed))));
  }

  private long lacked(CopyId shard, Change change, int keysOfWrite) {
    return IntStream.range(0, KEYS)
        .filter(row -> reader.lacks(shard, change, Hash.of(key(keysOfWrite, row))))
        .count();
  }

  @Test
  void aFilterRulesOutMostOtherKeysAndNoneOfItsOwn() {
    for (int write = 1; write < 20; write++) {
      add(write);
      assertThat(lacked(SHARD, change(write, 7), write)).isZero();
      assertThat(lacked(SHARD, change(write, 7), write + 2)).isGreaterThan(KEYS * 95 / 100);
    }
  }

  @Test
  void nothingIsRuledOutForAnotherStageOrOneThatWasOverwritten() {
    add(1);
    assertThat(lacked(SHARD, change(1, 8), 9)).isZero();
    assertThat(lacked(SHARD, change(2, 7), 9)).isZero();
    assertThat(lacked(new CopyId(3, 6), change(1, 7), 9)).isZero();
    add(2);
    add(3);
    assertThat(lacked(SHARD, change(1, 7), 9)).isZero();
  }

  @Test
  void aFilterThatIsOverwrittenWhileItIsReadRulesOutNoneOfItsKeys() {
    AtomicInteger added = new AtomicInteger();
    CompletableFuture<Void> writing =
        CompletableFuture.runAsync(
            () -> {
              for (int write = 1; write <= 20_000; write++) {
                add(write);
                added.set(write);
              }
            });
    while (!writing.isDone()) {
      int oldest = Math.max(1, added.get() - 1);
      assertThat(lacked(SHARD, change(oldest, 7), oldest)).isZero();
    }
    writing.join();
  }
}
