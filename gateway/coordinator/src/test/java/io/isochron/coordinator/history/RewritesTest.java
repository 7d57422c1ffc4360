package io.isochron.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RewritesTest {
  private static ColdRange range(long after, long through, int bytes) {
    ColdFile.Extent index = new ColdFile.Extent(0, 0, 0);
    return new ColdRange(
        after,
        through,
        List.of(new ColdFile("f", 0, 1, bytes, 0, index, Bytes.EMPTY, Bytes.EMPTY, 1, false)));
  }

  private static Optional<Step> due(long floor, List<ColdRange> ranges) {
    TableHistory history =
        new TableHistory(ranges.getLast().through(), floor, 0, ranges, null, null);
    return Rewrites.trim(history).or(() -> Rewrites.join(new Period(null, ranges, null), history));
  }

  @Test
  void aRangeIsRewrittenOnceHalfOfItIsBelowTheFloor() {
    assertThat(due(14, List.of(range(10, 20, 1)))).isEmpty();
    assertThat(due(15, List.of(range(10, 20, 1)))).contains(new Step(15, 20, 1));
  }

  @Test
  void rangesThatOnlyTagsKeepShareNoPeriodWithOthersAndCloseNoneAtTheFloor() {
    List<ColdRange> ranges =
        LongStream.range(0, 4).mapToObj(n -> range(10 * n, 10 * n + 10, 1)).toList();
    TableHistory history =
        new TableHistory(40, 0, 0, ranges, null, null).raisedTo(30, 30, List.of(5L));
    assertThat(Period.allOf(history))
        .extracting(Period::ranges)
        .containsExactly(ranges.subList(0, 2), ranges.subList(3, 4));
  }

  @Test
  void rangesAreJoinedAroundOneThatHasADamagedFile() {
    List<ColdRange> ranges = new ArrayList<>();
    for (int move = 10; move < 19; move++) {
      ranges.add(range(move, move + 1, 1));
    }
    ColdRange first = ranges.getFirst();
    ranges.set(0, first.withFiles(List.of(first.files().getFirst().marked(true))));
    assertThat(due(0, ranges)).contains(new Step(11, 19, 8));
    assertThat(due(11, ranges.subList(0, 1))).isEmpty();
  }

  @Test
  void tenThousandSmallMovesLeaveFewRangesAndAreRewrittenFewTimes() {
    List<ColdRange> ranges = new ArrayList<>();
    long rewritten = 0;
    for (int move = 0; move < 10_000; move++) {
      ranges.add(range(move, move + 1, 1));
      Step span = due(0, ranges).orElse(null);
      if (span != null) {
        int bytes = (int) (span.through() - span.after());
        ranges.removeIf(it -> it.after() >= span.after() && it.through() <= span.through());
        ranges.add(range(span.after(), span.through(), bytes));
        ranges.sort(Comparator.comparingLong(ColdRange::after));
        rewritten += bytes;
      }
      assertThat(ranges).hasSizeLessThan(30);
    }
    assertThat(rewritten).isLessThan(14 * 10_000);
  }
}
