package io.isochron.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostSettingsTest {
  @ParameterizedTest
  @CsvSource({"32, 100, 1", "32, 400, 2", "32, 64000, 16", "1, 64000, 1"})
  void aNodeRebuildsNoMoreCopiesAtOnceThanItsHeapHolds(int cores, long heapMb, int copies) {
    assertThat(HostSettings.standard(0, cores, heapMb << 20).rebuildsAtOnce()).isEqualTo(copies);
  }
}
