package io.isochron.loader.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackingChoiceTest {
  private final PackingChoice choice = new PackingChoice(Load.Packing.AUTO, 1 << 30);

  @Test
  void nothingIsPackedForThisMachineOrInASmallLoadUnlessThatIsAskedFor() {
    assertThat(choice.packsNext(true)).isFalse();
    assertThat(new PackingChoice(Load.Packing.AUTO, 1000).packsNext(false)).isFalse();
    assertThat(new PackingChoice(Load.Packing.ALWAYS, 1000).packsNext(true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1000})
  void theFirstPiecesArePackedUnlessTheLinkIsFast(int nanosAByte) throws SQLException {
    AtomicLong sent = new AtomicLong();
    choice.measure(
        bytes -> {
          sent.addAndGet(bytes);
          return 2_000_000 + (long) nanosAByte * bytes;
        });
    assertThat(choice.packsNext(false)).isEqualTo(nanosAByte > 1);
    assertThat(sent.get() * nanosAByte).isLessThan(300_000_000);
  }

  @Test
  void aGatewayThatIsBusyForAMomentDoesNotMakeAFastLinkLookSlow() throws SQLException {
    AtomicLong probes = new AtomicLong();
    choice.measure(bytes -> bytes + (probes.incrementAndGet() <= 2 ? 50_000_000L : 0));
    assertThat(choice.packsNext(false)).isFalse();
  }

  @Test
  void aLoadThatWaitsForTheWireKeepsPacking() {
    assertThat(choice.packsNext(false)).isTrue();
    choice.sent(true, 100, 1000, 800);
    assertThat(choice.packsNext(false)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3000})
  void aLoadThatWaitsForItsOwnCoresTriesTextOnceAndKeepsTheFaster(int nanosAsText) {
    choice.sent(true, 100, 1000, 10);
    assertThat(choice.packsNext(false)).isFalse();
    assertThat(choice.packsNext(false)).isTrue();
    choice.sent(false, 100, nanosAsText, nanosAsText);
    assertThat(choice.packsNext(false)).isEqualTo(nanosAsText > 1000);
  }
}
