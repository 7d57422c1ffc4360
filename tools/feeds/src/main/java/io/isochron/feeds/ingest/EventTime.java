package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** When Debezium made an event, which orders those that reach Kafka in one millisecond. */
final class EventTime {
  private static final byte[] MEMBER = "\"ts_ns\":".getBytes(UTF_8);

  /** That member is among an event's last, so the rest need not be read. */
  private static final int TAIL_BYTES = 512;

  private EventTime() {}

  /** Zero for a tombstone, or an event that does not say. */
  static long nanos(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null) {
      return 0;
    }
    for (int end = value.length; end >= Math.max(MEMBER.length, value.length - TAIL_BYTES); end--) {
      if (value[end - 1] == ':'
          && Arrays.equals(value, end - MEMBER.length, end, MEMBER, 0, MEMBER.length)) {
        long nanos = 0;
        for (int at = end; at < value.length && value[at] >= '0' && value[at] <= '9'; at++) {
          nanos = nanos * 10 + value[at] - '0';
        }
        return nanos;
      }
    }
    return 0;
  }
}
