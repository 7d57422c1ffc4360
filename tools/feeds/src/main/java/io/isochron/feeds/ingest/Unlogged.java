package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import java.util.List;

/**
 * The columns whose large values an event lacks, since its source did not log them again.
 *
 * @param key of its row, as {@link LineBuilder#keyValues} gives it
 */
record Unlogged(String key, List<String> columns) {
  static final String COMPACTED = "Kafka may have compacted their last change away";

  String refusal(String reason) {
    return "it lacks the large values of %s, which the source logs again only under REPLICA IDENTITY FULL, and %s; copy the row yourself"
        .formatted(Sql.identifiers(columns), reason);
  }
}
