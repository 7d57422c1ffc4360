package io.isochron.cli.kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JudgeTest {
  private static final long BASE = 7;

  private final Workload workload = new Workload(1, 1000, 200, Key.BIGINT);
  private final Judge judge = new Judge(workload);
  private final long id = workload.idOnLine(1, 0);

  @BeforeEach
  void beginTheFirstDelta() {
    judge.acknowledged(BASE);
    judge.loading();
  }

  @Test
  void readsThatOvertakeTheAcknowledgementAreJudgedOnceItComes() {
    judge.check(id, BASE, BASE, workload.row(id, 0));
    judge.check(id, BASE, 8, workload.row(id, 0)); // Another table's write took delta 8.
    judge.check(id, BASE, 9, workload.row(id, 1));
    judge.acknowledged(9);
    assertThat(judge.verdict()).isEqualTo(3);
  }

  @Test
  void aStagedRowThatShowsEarlyIsCaught() {
    judge.check(id, BASE, 8, workload.row(id, 1));
    judge.acknowledged(9);
    assertThatThrownBy(judge::verdict).hasMessageContaining("at delta 8 was read as");
  }

  @Test
  void aMissingRowIsCaught() {
    judge.check(5, BASE, BASE, null);
    assertThatThrownBy(judge::verdict).hasMessageContaining("was read as null");
  }

  @Test
  void aRightRowOfAnOlderDeltaThanAnotherReaderSawIsCaught() {
    judge.check(id, judge.floor(), 8, workload.row(id, 1));
    judge.check(id, judge.floor(), BASE, workload.row(id, 0));
    assertThatThrownBy(judge::verdict).hasMessageContaining("after delta 8 had been seen");
  }

  @Test
  void aFailedReadCountsAsEndlesslySlow() {
    Latencies latencies = new Latencies();
    IntStream.range(0, 499).forEach(_ -> latencies.record(1_000_000));
    latencies.recordFailure();
    assertThat(latencies.millisAt(99)).isEqualTo(1);
    assertThat(latencies.millisAt(99.9)).isInfinite();
    assertThat(latencies.failures()).isEqualTo(1);
  }
}
