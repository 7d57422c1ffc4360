package io.isochron.host.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MergedScanTest {
  @Test
  void aScanThatFailsToOpenLeavesNoneOfItsPartsOpen() {
    AtomicBoolean closed = new AtomicBoolean();
    List<Supplier<BatchCursor>> parts =
        List.of(
            () -> BatchCursor.of(List.of()).onClose(() -> closed.set(true)),
            () -> {
              throw SqlState.UNAVAILABLE.error("the history has just been dropped");
            });
    assertThatThrownBy(() -> ColdHistory.merged(parts)).hasMessageContaining("dropped");
    assertThat(closed).isTrue();
  }
}
