package io.isochron.engine.memory;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.keys;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.MappedCopy;
import io.isochron.testkit.sim.SimDisk;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A copy as it is read through a second mapping of its engine's memory. */
@EnabledOnOs(OS.LINUX)
class MappedRunsTest {
  private record Seen(MappedCopy copy, long delta) {}

  private final MemoryEngine.Provider provider = new MemoryEngine.Provider();
  private final Engine engine = provider.openShared(new SimDisk(1).mount(), 64 << 20);
  private final Copy copy = engine.open(new CopyId(1, 0));
  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory = copy.layout(new long[0]).memory().map(arena).orElseThrow();

  @AfterEach
  void close() {
    copy.close();
    engine.close();
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private Seen look(Seen earlier) {
    MappedCopy.Layout layout = copy.layout(earlier == null ? new long[0] : earlier.copy.partIds());
    return new Seen(
        provider.map(memory, layout, earlier == null ? null : earlier.copy), layout.delta());
  }

  private void assertAgrees(Seen seen) {
    for (long key = 0; key < 600_000; key += 1 + key / 1000) {
      StoredRow own = copy.lookup(seen.delta, keys(key)).getFirst();
      StoredRow mapped = seen.copy.find(keys(key).get(0));
      assertThat(mapped.sysFrom()).isEqualTo(own.sysFrom());
      assertThat(mapped.values()).isEqualTo(own.values());
    }
  }

  @Test
  void givesTheRowsOfItsDeltaFromRunsOfEverySize() {
    assertAgrees(look(null));
    apply(copy, upserts(range(0, 500_000)));
    Seen first = look(null);
    apply(copy, deletes(range(100, 20_000)));
    apply(copy, upserts(range(98, 103)));

    assertAgrees(first);
    assertAgrees(look(first));
  }

  @Test
  void givesUpOnceItsRunsAreMergedOrItsMemoryIsUnmapped() {
    apply(copy, upserts(range(0, 2000)));
    Seen before = look(null);
    apply(copy, upserts(range(0, 2000)));
    settle(copy);
    assertThat(before.copy.find(keys(1).get(0))).isNull();

    Seen after = look(before);
    assertAgrees(after);
    arena.close();
    assertThat(after.copy.find(keys(1).get(0))).isNull();
  }

  @Test
  void neverTakesBlocksThatAreBeingUsedAgainForItsOwn() {
    int rows = 5000;
    apply(copy, upserts(range(0, rows)));
    AtomicReference<Seen> latest = new AtomicReference<>(look(null));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 300; round++) {
                apply(copy, upserts(range(0, rows)));
                latest.set(look(latest.get()));
                settle(copy);
              }
            });
    int answered = 0;
    for (long read = 0; !writer.isDone(); read++) {
      Seen seen = latest.get();
      StoredRow row = seen.copy.find(keys(read * 31 % rows).get(0));
      if (row != null) {
        assertThat(row.sysFrom()).isEqualTo(seen.delta);
        answered++;
      }
    }
    writer.join();
    assertThat(answered).isPositive();
  }
}
