package io.isochron.catalog.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.wire.Followed;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessesTest {
  private static final long KEPT = 6;

  @ParameterizedTest
  @ValueSource(longs = {4, KEPT})
  void aNodeThatHasDeltasFromARecoveryConfirmsNoMoreThanThatDid(long confirmed) {
    CatalogState none = CatalogState.UNFORMED;
    CatalogState oldFolder = none.withDefinitions(KEPT, Map.of(), Map.of(), Map.of(), none);
    Lineage recovered =
        Lineage.NONE
            .plus(new Lineage.Stretch(100, 71, Instant.EPOCH, 0, KEPT, true))
            .plus(new DeltaGaps.Gap(confirmed, KEPT, 1000, Instant.EPOCH, null));
    Witnesses witnesses =
        new Witnesses(
            List.of(), List.of(new Witnesses.Witness("row", Followed.of(recovered))), Set.of());

    assertThat(witnesses.lastConfirmed(oldFolder)).isEqualTo(confirmed);
  }
}
