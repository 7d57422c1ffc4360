package io.isochron.host.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.cold.ColdWriter;
import io.isochron.core.bytes.Bytes;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubRoundTest {
  private static final int FILES = 512;
  private static final ColdFile FILE =
      new ColdFile(
          "f",
          0,
          1,
          ColdWriter.FILE_BYTES,
          0,
          new ColdFile.Extent(0, 0, 0),
          Bytes.EMPTY,
          Bytes.EMPTY,
          1,
          false);

  /** An eighth of 500 TB. */
  private static final List<KnownFile> SHARE =
      IntStream.range(0, 10_000)
          .mapToObj(
              n -> ColdListing.of("l" + n, 0, new byte[1], 0, Collections.nCopies(FILES, FILE)))
          .<KnownFile>map(listing -> new KnownFile.Listing(1, listing))
          .toList();

  @ParameterizedTest(name = "restarting every {0} days")
  @ValueSource(ints = {1, 30})
  void aNodeReadsItsShareOfSevenYearsInAMonth(int daysBetweenRestarts) {
    Instant start = Instant.parse("2034-01-01T00:00:00Z");
    Instant end = start.plus(Duration.ofDays(30));
    Set<String> read = new HashSet<>();
    for (Instant now = start; now.isBefore(end); ) {
      ScrubRound round = new ScrubRound(SHARE, 8, now);
      Instant restart = now.plus(Duration.ofDays(daysBetweenRestarts));
      while (!round.isOver() && now.isBefore(restart) && now.isBefore(end)) {
        ColdFile listing = round.next().file();
        read.add(listing.name());
        now = now.plus(round.timeFor(listing)).plus(round.timeFor(FILE).multipliedBy(FILES));
      }
    }
    assertThat(read.size()).isEqualTo(SHARE.size());
  }

  @Test
  void aSmallShareIsReadAtAboutTwoMebibytesASecond() {
    ScrubRound round = new ScrubRound(SHARE.subList(0, 10), 8, Instant.EPOCH);
    assertThat(round.timeFor(FILE)).isBetween(Duration.ofSeconds(6), Duration.ofSeconds(7));
  }
}
