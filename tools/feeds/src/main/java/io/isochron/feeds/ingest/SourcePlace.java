package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonParser;
import io.isochron.core.bytes.Hash;
import java.io.IOException;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an event comes from in its source's log.
 *
 * @param name the same whenever Debezium sends the event, and for rows that were logged together
 * @param millis when its transaction committed, by the source's clock
 * @param turn grows from each transaction to the next
 * @param lsn grows within a transaction; 0 unless the source is PostgreSQL
 * @param transaction 0 unless the source is PostgreSQL
 */
record SourcePlace(String name, long millis, long turn, long lsn, long transaction) {
  static final Comparator<SourcePlace> LOG_ORDER =
      Comparator.comparingLong(SourcePlace::turn).thenComparingLong(SourcePlace::lsn);

  /** It begins with the place of the commit before, which the first transaction lacks. */
  private static final Pattern SEQUENCE = Pattern.compile("\\[(?:null|\"(\\d{1,18})\"),");

  /** Null if the event does not say when it was committed. */
  static @Nullable SourcePlace of(byte[] value, Envelope envelope) throws IOException {
    if (envelope.source < 0) {
      return null;
    }
    StringBuilder name = new StringBuilder();
    long millis = -1;
    long turn = -1;
    long lsn = 0;
    long id = -1;
    try (JsonParser json = JsonDecoder.at(value, envelope.source)) {
      for (String member = json.nextFieldName(); member != null; member = json.nextFieldName()) {
        json.nextToken();
        switch (member) {
          case "ts_ms" -> millis = json.getValueAsLong(-1);
          case "lsn" -> lsn = json.getValueAsLong();
          case "txId" -> id = json.getValueAsLong(-1);
          case "sequence" -> turn = turnOf(json.getText());
          // These may differ in a repeat.
          case "version", "xmin", "snapshot", "ts_us", "ts_ns", "origin", "origin_lsn" -> {}
          default -> name.append(json.getText()).append(' ');
        }
        json.skipChildren();
      }
    }
    return millis < 0
        ? null
        : new SourcePlace(
            name.append(millis).append(' ').append(lsn).append(' ').append(id).toString(),
            millis,
            turn < 0 ? millis : turn,
            lsn,
            id < 0 || lsn == 0 ? 0 : Hash.of(id, millis, 0));
  }

  /** A nameless place that neither is after. Commits are not stamped quite in their order. */
  SourcePlace orLater(SourcePlace other) {
    SourcePlace last = LOG_ORDER.compare(this, other) < 0 ? other : this;
    return new SourcePlace("", Math.max(millis, other.millis), last.turn, last.lsn, 0);
  }

  private static long turnOf(String sequence) {
    Matcher first = SEQUENCE.matcher(sequence);
    if (!first.lookingAt()) {
      return -1;
    }
    return first.group(1) == null ? 0 : Long.parseLong(first.group(1));
  }
}
