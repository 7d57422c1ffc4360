package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The columns whose large values an event lacks, since its source did not log them again.
 *
 * @param key of its row, as {@link LineBuilder#keyValues} gives it
 * @param nulls those of the columns that came as NULL, which they may also have been set to
 */
record Unlogged(String key, List<String> columns, List<String> nulls) {
  static final String COMPACTED = "Kafka may have compacted their last change away";

  /** More of a WHERE clause. Only of a row that meets it are the values certain. */
  String condition() {
    return nulls.stream()
        .map(it -> " AND " + Sql.identifier(it) + " IS NULL")
        .collect(Collectors.joining());
  }

  /** For a row that is missing, or does not meet the condition. */
  String refusal() {
    return refusal(
        nulls.isEmpty()
            ? "the table does not have them"
            : "Debezium sends NULL for such an array, so it may have been kept or set to NULL");
  }

  String refusal(String reason) {
    return "it lacks the large values of %s, which the source logs again only under REPLICA IDENTITY FULL, and %s; copy the row yourself"
        .formatted(Sql.identifiers(columns), reason);
  }
}
