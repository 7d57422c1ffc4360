package io.isochron.feeds.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** An ingest that runs, but lags by more than a tombstone stays, passes no old gap. */
class BacklogTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final List<Gap> GAP = List.of(new Gap(0, 4, 6));

  private long now = HOUR;
  private long end = 10;

  @Test
  void progressDoesNotHideHowOldTheUnappliedRecordsMayBe() {
    Backlog backlog = new Backlog(0, () -> now, () -> List.of(0L, end));
    assertThat(backlog.since()).isEqualTo(now);
    now = 2 * HOUR;
    end = 20;
    backlog.applied(List.of(0L, 9L), DAY);
    assertThat(backlog.since()).isEqualTo(HOUR);
    backlog.applied(List.of(0L, 10L), DAY);
    now = 3 * HOUR;
    end = 30;
    backlog.applied(List.of(0L, 20L), DAY);
    assertThat(backlog.since()).isEqualTo(2 * HOUR);
    now = 4 * HOUR;
    backlog.applied(List.of(0L, 30L), DAY);
    assertThat(backlog.since()).isEqualTo(now);
  }

  @Test
  void aRestartKeepsTheLagUntilItHasCaughtUp() {
    Backlog backlog = new Backlog(5, () -> now, () -> List.of(end));
    backlog.applied(List.of(9L), DAY);
    assertThat(backlog.since()).isEqualTo(5);
    backlog.applied(List.of(10L), DAY);
    assertThat(backlog.since()).isEqualTo(now);
  }

  @Test
  void aLagOfSecondsCountsAndIsStoredWhereTombstonesGoThatSoon() {
    Backlog backlog = new Backlog(0, () -> now, () -> List.of(end));
    now += 2000;
    backlog.applied(List.of(10L), 8000);
    now += 9000;
    assertThat(backlog.since()).isEqualTo(HOUR + 2000);
    assertThat(backlog.toStore(HOUR, 8000)).isEqualTo(HOUR + 2000);
    assertThat(backlog.toStore(HOUR, DAY)).isEqualTo(HOUR);
    assertThat(backlog.toStore(0, DAY)).isEqualTo(HOUR + 2000);
    assertThat(backlog.toStore(0, Long.MAX_VALUE)).isZero();
  }

  @Test
  void onlyAnOldGapStopsItAndOnlyAfterSuchALag() {
    ExpiredDeletes expired = new ExpiredDeletes("t", List.of(), () -> OptionalLong.of(DAY));
    long lastWeek = System.currentTimeMillis() - 7 * DAY;
    expired.requireNoneIn(List.of(), lastWeek, _ -> List.of(9L));
    expired.requireNoneIn(GAP, System.currentTimeMillis() - HOUR, _ -> List.of(9L));
    expired.requireNoneIn(GAP, lastWeek, _ -> List.of(3L));
    assertThatThrownBy(() -> expired.requireNoneIn(GAP, lastWeek, _ -> List.of(9L)))
        .hasMessageContainingAll("delete.retention.ms", "--skip 0:4-6");
  }

  @Test
  void anyGapStopsAUserWhoMayNotSeeHowLongTombstonesStay() {
    ExpiredDeletes expired = new ExpiredDeletes("t", List.of(), OptionalLong::empty);
    assertThatThrownBy(
            () -> expired.requireNoneIn(GAP, System.currentTimeMillis(), _ -> List.of(9L)))
        .hasMessageContainingAll("DescribeConfigs", "--skip 0:4-6");
  }
}
