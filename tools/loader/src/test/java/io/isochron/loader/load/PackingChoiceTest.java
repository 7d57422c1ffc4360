package io.isochron.loader.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackingChoiceTest {
  private static final long GIGABYTE = 1 << 30;

  private final AtomicLong busyNanos = new AtomicLong();
  private final PackingRecord record = new PackingRecord(busyNanos::get);
  private final PackingChoice choice = auto(GIGABYTE);

  @Test
  void nothingIsPackedForThisMachineOrInASmallLoadUnlessThatIsAskedFor() {
    assertThat(choice.packsNext(true)).isFalse();
    assertThat(auto(1000).packsNext(false)).isFalse();
    assertThat(new PackingChoice(Load.Packing.ALWAYS, 1000, record).packsNext(true)).isTrue();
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

  @ParameterizedTest
  @CsvSource({"300, false", "100000, true"})
  void probingGoesOnForAWhileIfTheLinkIsNearlyFast(long coldMillis, boolean packs)
      throws SQLException {
    AtomicLong spent = new AtomicLong();
    choice.measure(
        bytes -> {
          long nanos = (spent.get() < coldMillis * 1_000_000 ? 4L : 2L) * bytes;
          spent.addAndGet(nanos);
          return nanos;
        });
    assertThat(choice.packsNext(false)).isEqualTo(packs);
    assertThat(spent.get()).isLessThan(500_000_000);
  }

  @Test
  void aColdProcessSendsAShortLoadAsTextUntilSuchLoadsHaveAddedUp() throws SQLException {
    List<Boolean> packs = new ArrayList<>();
    for (int load = 0; load < 5; load++) {
      packs.add(measured(20_000_000, 10).packsNext(false));
    }
    assertThat(packs).containsExactly(false, false, false, true, true);
  }

  @Test
  void aLoadThatWaitsForTheWireKeepsPacking() {
    assertThat(choice.packsNext(false)).isTrue();
    finish(choice, true, GIGABYTE / 2, 1000, 800);
    assertThat(packersAmong(choice, 8)).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"300, 1", "1000, 4", "3000, 6"})
  void aLoadThatWaitsForItsOwnCoresSharesItsStreamsOutByWhatEachKindCarries(
      int nanosAsText, int packers) {
    assertThat(choice.packsNext(false)).isTrue();
    assertThat(choice.packsNext(false)).isTrue();
    finish(choice, true, GIGABYTE / 4, 2000, 10);
    assertThat(choice.packsNext(false)).isFalse();
    choice.ended(true);
    finish(choice, false, GIGABYTE / 4, nanosAsText, nanosAsText);
    assertThat(packersAmong(choice, 7)).isEqualTo(packers);
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 0", "8, 900, 0", "8, 100, 1"})
  void onAFastLinkOneStreamTriesPackingIfThereIsMuchToSendAndTextLeavesCores(
      int gigabytes, int busy, int packers) throws SQLException {
    assertThat(packersAmong(afterOnePieceOfText(gigabytes, busy), 8)).isEqualTo(packers);
  }

  @Test
  void aSlowFirstTryIsFollowedByAnotherButNotNearTheEnd() throws SQLException {
    PackingChoice large = afterOnePieceOfText(8, 0);
    assertThat(large.packsNext(false)).isTrue();
    finish(large, true, 1000, 1_000_000, 0);
    assertThat(large.packsNext(false)).isTrue();
    finish(large, true, 4 * GIGABYTE, 4000 * GIGABYTE, 0);
    assertThat(packersAmong(large, 8)).isZero();
  }

  private PackingChoice afterOnePieceOfText(int gigabytes, int busy) throws SQLException {
    PackingChoice fast = measured(gigabytes * GIGABYTE, 1);
    assertThat(fast.packsNext(false)).isFalse();
    busyNanos.addAndGet(busy);
    finish(fast, false, 1000, 1000, 1000);
    return fast;
  }

  private PackingChoice auto(long bytes) {
    return new PackingChoice(Load.Packing.AUTO, bytes, record);
  }

  private PackingChoice measured(long bytes, long nanosAByte) throws SQLException {
    PackingChoice measured = auto(bytes);
    measured.measure(size -> nanosAByte * size);
    return measured;
  }

  private static long packersAmong(PackingChoice choice, int streams) {
    return IntStream.range(0, streams).filter(_ -> choice.packsNext(false)).count();
  }

  private static void finish(
      PackingChoice choice, boolean packed, long stored, long nanos, long waitingNanos) {
    choice.sent(packed, stored, nanos, waitingNanos);
    choice.ended(packed);
  }
}
