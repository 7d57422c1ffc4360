package io.isochron.feeds.ingest;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.KafkaTopic;
import java.sql.SQLException;

/** A record that cannot be applied. */
record BadRecord(int partition, long offset, String sqlState, String cause) {
  /** One that is well formed, but whose effect on the table is not certain. */
  static BadRecord unfit(Line line, String cause) {
    return new BadRecord(line.partition(), line.offset(), SqlState.NOT_SUPPORTED.code(), cause);
  }

  SQLException error(KafkaTopic topic) {
    return new SQLException(
        "topic %s, partition %d, offset %d: %s. The records before it are saved; change the table to take it, or run again with --skip %2$d:%3$d"
            .formatted(topic.name(), partition, offset, cause.replaceAll("\\p{Cntrl}+", " ")),
        sqlState);
  }
}
