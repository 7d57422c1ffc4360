package io.isochron.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunMemoryTest {
  private final Section section = holding(LongVector.filled(1, 1000));
  private final RunMemory memory = new RunMemory(2 * 10 * section.memoryBytes());

  private static Section holding(LongVector hashes) {
    return new Section(
        new BlockIndex.Builder().take(), Section.filter(hashes, 12), List.of(), new int[0]);
  }

  @Test
  void theCacheKeepsToItsShareAndPrefersWhatIsUsed() {
    RunMemory.Slot busy = new RunMemory.Slot();
    memory.keep(busy, section);
    List<RunMemory.Slot> others = Stream.generate(RunMemory.Slot::new).limit(100).toList();
    for (RunMemory.Slot slot : others) {
      assertThat(busy.get()).isNotNull();
      memory.keep(slot, section);
    }
    assertThat(others).filteredOn(slot -> slot.get() != null).hasSize(9);
  }

  @Test
  void aFilterPassesEveryKeyItHoldsAndFewOthers() {
    long[] hashes = new SplittableRandom(1).longs(120_000).map(hash -> hash >>> 6).toArray();
    Section filled = holding(new LongVector(hashes, 20_000));
    assertThat(Arrays.stream(hashes, 0, 20_000).allMatch(filled::mayHold)).isTrue();
    assertThat(Arrays.stream(hashes, 20_000, 120_000).filter(filled::mayHold).count())
        .isLessThan(2000);
  }
}
