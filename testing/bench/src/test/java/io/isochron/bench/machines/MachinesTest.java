package io.isochron.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MachinesTest {
  @Test
  void noCoreIsGivenTwiceAndTheClientsGetWhatIsLeft() {
    CoreShares shares = CoreShares.of("0-3,8,10-15", 3);
    assertThat(shares.ofMachine(0)).isEqualTo("0,1");
    assertThat(shares.ofMachine(2)).isEqualTo("8,10");
    assertThat(shares.ofClients()).isEqualTo("11,12,13,14,15");
  }

  @Test
  void whatIsMissingIsNamed() {
    assertThatThrownBy(() -> CoreShares.of("0-3", 4)).hasMessageContaining("lower --machines");
    assertThatThrownBy(() -> Programs.find("no-such-program", "iproute2"))
        .hasMessageContaining("install the package iproute2");
  }
}
