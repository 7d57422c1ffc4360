package io.isochron.engine.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  @Test
  void runsOfAnySizesStayFewAndEachRowIsRewrittenRarely() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Long> runs = new ArrayList<>();
      long added = 0;
      long rewritten = 0;
      for (int delta = 0; delta < 3000; delta++) {
        runs.add(100L << random.nextInt(1 + seed / 2));
        added += runs.getLast();
        for (List<Long> due = due(runs, seed); !due.isEmpty(); due = due(runs, seed)) {
          long rows = due.stream().mapToLong(run -> run).sum();
          rewritten += rows;
          due.clear(); // A view of the runs.
          due.add(rows);
        }
        assertThat(runs).as("seed %d", seed).hasSizeLessThanOrEqualTo(MergePolicy.CROWD);
      }
      assertThat(rewritten / added).as("seed %d", seed).isLessThan(12);
    }
  }

  @Test
  void noMergeReachesAcrossARunThatIsTaken() {
    List<Integer> runs = IntStream.range(0, 14).boxed().toList();
    assertThat(MergePolicy.inTurn(0).choose(runs, _ -> 1000, run -> run != 3))
        .doesNotContain(3)
        .hasSize(10);
    assertThat(MergePolicy.inTurn(0).choose(runs, _ -> 1000, run -> run != 7)).isEmpty();
  }

  @Test
  void copiesThatGetTheSameLargeWritesMergeAfterDifferentOnes() {
    int[] merging = new int[20];
    for (int copy = 0; copy < 64; copy++) {
      List<Long> runs = new ArrayList<>();
      while (due(runs, copy).isEmpty()) {
        runs.add(150_000L);
      }
      merging[runs.size()]++;
    }
    assertThat(IntStream.of(merging).max().orElseThrow()).isLessThanOrEqualTo(10);
  }

  private static List<Long> due(List<Long> runs, int copy) {
    return MergePolicy.inTurn(copy).choose(runs, rows -> rows, _ -> true);
  }
}
