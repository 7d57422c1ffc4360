package io.isochron.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.SystemScheduler;
import io.isochron.executor.exchange.ReportPool;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An INSERT can add more keys than fit in its memory, and still refuses one that comes twice. */
class NewKeysTest {
  private static final int KEYS = 50_000;
  private static final int MAX_BYTES = 256 << 10;
  private static final SystemScheduler SCHEDULER = new SystemScheduler(1, _ -> {});

  @Test
  void distinctKeysPass(@TempDir Path folder) {
    assertThat(repeatedIfTheLastIs(KEYS, folder)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9_000, 25_000, KEYS - 1})
  void aKeyThatComesAgainIsFound(int last, @TempDir Path folder) {
    assertThat(repeatedIfTheLastIs(last, folder)).isEqualTo(key(last));
  }

  private static byte @Nullable [] repeatedIfTheLastIs(int last, Path folder) {
    ReportPool pool = ReportPool.of(SCHEDULER, new LocalDisk(folder, UUID.randomUUID()), MAX_BYTES);
    try (Hold memory = MemoryBudget.unlimited().hold("keys");
        NewKeys keys = new NewKeys(MAX_BYTES, memory, pool::lease)) {
      for (int first = 0; first < KEYS; first += 500) {
        BytesVector batch = new BytesVector(500);
        for (int i = 0; i < 500; i++) {
          batch.append(key(first + i));
        }
        assertThat(keys.add(batch)).isEqualTo(500);
      }
      return keys.add(BytesVector.of(key(last))) == 0
          ? key(last)
          : keys.finish(() -> assertThat(memory.bytes()).isLessThanOrEqualTo(MAX_BYTES));
    }
  }

  private static byte[] key(int number) {
    return ("key " + number).getBytes(UTF_8);
  }
}
