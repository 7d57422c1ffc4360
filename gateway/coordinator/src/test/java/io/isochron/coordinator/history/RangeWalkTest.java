package io.isochron.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RangeWalkTest {
  private static final int RANGES = 200;
  private static final int FILES = 64;

  private final List<ColdRange> table = new ArrayList<>();

  /** Eight deltas' files are as much as is ever joined. */
  private static ColdRange range(long after, long through) {
    int bytes = (int) ((through - after) * Rewrites.FULL_BYTES / 8 / FILES);
    return new ColdRange(after, through, Collections.nCopies(FILES, file(bytes)));
  }

  private static ColdFile file(int bytes) {
    ColdFile.Extent index = new ColdFile.Extent(0, 0, 0);
    return new ColdFile("f", 0, 1, bytes, 0, index, Bytes.EMPTY, Bytes.EMPTY, 1, false);
  }

  private List<ColdFile> read(ColdRange range) {
    if (!table.contains(range)) {
      throw SqlState.ROLLED_BACK.error("rewritten");
    }
    return range.files();
  }

  @ParameterizedTest(name = "after {0} ranges")
  @ValueSource(ints = {0, 1, 7, 8, 100, 129, 199})
  void eachDeltaIsGivenOnceThoughAllRangesAreJoinedMeanwhile(int before) {
    LongStream.range(0, RANGES).forEach(after -> table.add(range(after, after + 1)));
    RangeWalk walk = new RangeWalk(List.copyOf(table), this::read, () -> List.copyOf(table));
    List<ColdRange> given = new ArrayList<>();
    while (given.size() < before) {
      given.add(walk.next());
    }

    table.clear();
    LongStream.range(0, RANGES / 8).forEach(nth -> table.add(range(8 * nth, 8 * nth + 8)));
    for (ColdRange next; (next = walk.next()) != null; ) {
      given.add(next);
    }

    assertThat(given.stream().flatMapToLong(it -> LongStream.range(it.after(), it.through())))
        .isEqualTo(LongStream.range(0, RANGES).boxed().toList());
    assertThat(given).allMatch(it -> it.files().size() == FILES);
  }

  @Test
  @ExpectedToFail("only so many files are read ahead")
  void aWalkGoesOnThoughThousandsOfSmallRangesAreJoinedMeanwhile() {
    List<ColdFile> small = Collections.nCopies(FILES, file(1));
    LongStream.range(0, 2000).forEach(after -> table.add(new ColdRange(after, after + 1, small)));
    RangeWalk walk = new RangeWalk(List.copyOf(table), this::read, () -> List.copyOf(table));
    ColdRange last = walk.next();

    table.clear();
    table.add(new ColdRange(0, 2000, small));
    for (ColdRange next; (next = walk.next()) != null; ) {
      last = next;
    }

    assertThat(last).extracting(ColdRange::through).isEqualTo(2000L);
  }
}
