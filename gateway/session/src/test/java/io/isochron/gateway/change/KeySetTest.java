package io.isochron.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.SystemScheduler;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.rows.Rows;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A statement can meet far more keys than fit in its memory, and knows at once of each repeat. */
class KeySetTest {
  private static final int MAX_BYTES = 256 << 10;
  private static final SystemScheduler SCHEDULER = new SystemScheduler(1, _ -> {});

  @Test
  void itLeavesRoomForItsStatementsQuery(@TempDir Path folder) {
    int maxBytes = 4 << 20;
    ReportPool pool = ReportPool.of(SCHEDULER, new LocalDisk(folder, UUID.randomUUID()), maxBytes);
    try (MemoryBudget.Account client = new MemoryBudget(5 << 19).open();
        KeySet keys =
            new KeySet(
                List.of(DataType.BIGINT), maxBytes, client.hold("keys"), pool::lease, () -> {})) {
      for (long first = 0; first < 100_000; first += 1000) {
        long[] batch = LongStream.range(first, first + 1000).toArray();
        IntStream.of(keys.number(new Rows(1000, new LongVector(batch, 1000)))).forEach(keys::add);
        try (Hold query = client.hold("a join")) {
          assertThat(query.trySet(maxBytes / 4, MemoryBudget.Need.LASTING)).isTrue();
        }
      }
    }
  }

  @Test
  void itAgreesWithASetInMemory(@TempDir Path folder) {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    Set<Integer> model = new HashSet<>();
    ReportPool pool = ReportPool.of(SCHEDULER, new LocalDisk(folder, UUID.randomUUID()), MAX_BYTES);
    List<DataType> types = List.of(DataType.TEXT, DataType.DOUBLE);
    try (Hold memory = MemoryBudget.unlimited().hold("keys");
        KeySet keys = new KeySet(types, MAX_BYTES, memory, pool::lease, () -> {})) {
      for (int batch = 0; batch < 200; batch++) {
        int[] drawn = random.ints(300, 0, 80_000).toArray();
        BytesVector names = new BytesVector(0);
        LongVector zeros = new LongVector(0);
        for (int key : drawn) {
          names.append(("key " + key).getBytes(UTF_8));
          zeros.append(Double.doubleToLongBits(random.nextBoolean() ? 0.0 : -0.0));
        }
        int[] numbers = keys.number(new Rows(drawn.length, names, zeros));
        for (int row = 0; row < drawn.length; row++) {
          assertThat(keys.contains(numbers[row]))
              .as("seed %d", seed)
              .isEqualTo(model.contains(drawn[row]));
          if (random.nextInt(4) > 0) {
            keys.add(numbers[row]);
            model.add(drawn[row]);
          }
        }
        assertThat(memory.bytes()).isLessThanOrEqualTo(MAX_BYTES);
      }
    }
  }
}
