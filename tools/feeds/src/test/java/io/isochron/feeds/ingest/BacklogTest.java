package io.isochron.feeds.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** An ingest that runs, but lags by more than a tombstone stays, passes no old gap. */
class BacklogTest {
  private static final long HOUR = 3_600_000;

  private long now = HOUR;
  private long end = 10;

  @Test
  void progressDoesNotHideHowOldTheUnappliedRecordsMayBe() {
    Backlog backlog = new Backlog(0, () -> now, () -> List.of(0L, end));
    assertThat(backlog.behindSince()).isZero();
    now = 2 * HOUR;
    end = 20;
    backlog.applied(List.of(0L, 9L));
    assertThat(backlog.behindSince()).isEqualTo(HOUR);
    backlog.applied(List.of(0L, 10L));
    now = 3 * HOUR;
    end = 30;
    backlog.applied(List.of(0L, 20L));
    assertThat(backlog.behindSince()).isEqualTo(2 * HOUR);
    now = 4 * HOUR;
    backlog.applied(List.of(0L, 30L));
    assertThat(backlog.behindSince()).isZero();
  }

  @Test
  void aRestartKeepsTheLagUntilItHasCaughtUp() {
    Backlog backlog = new Backlog(5, () -> now, () -> List.of(end));
    backlog.applied(List.of(9L));
    assertThat(backlog.behindSince()).isEqualTo(5);
    backlog.applied(List.of(10L));
    assertThat(backlog.behindSince()).isZero();
  }

  @Test
  void onlyAnOldGapStopsItAndOnlyAfterSuchALag() {
    ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>("t", 0, 7, null, null);
    List<ConsumerRecord<byte[], byte[]>> fetched = List.of(record);
    ExpiredDeletes expired = new ExpiredDeletes("t", List.of(), 24 * HOUR);
    long lastWeek = System.currentTimeMillis() - 7 * 24 * HOUR;
    expired.requireNoneBefore(fetched, lastWeek, _ -> List.of(9L));
    record.headers().add(TopicReader.AFTER_GAP, ByteBuffer.allocate(8).putLong(4).array());
    expired.requireNoneBefore(fetched, 0, _ -> List.of(9L));
    expired.requireNoneBefore(fetched, System.currentTimeMillis() - HOUR, _ -> List.of(9L));
    expired.requireNoneBefore(fetched, lastWeek, _ -> List.of(3L));
    assertThatThrownBy(() -> expired.requireNoneBefore(fetched, lastWeek, _ -> List.of(9L)))
        .hasMessageContainingAll("delete.retention.ms", "--skip 0:4-6");
  }
}
