package io.isochron.feeds.ingest;

import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import java.sql.SQLException;
import java.util.List;

/** Writes lines, but may keep some back until the other half of a change of key has been read. */
interface LineWriter {
  /** All that Kafka held at {@code readUpToNanos} is among the lines so far. */
  Outcome write(List<Line> more, long readUpToNanos) throws SQLException;

  /** For the lines before a bad record, after which no more come. */
  Outcome writeLast(List<Line> more) throws SQLException;

  boolean hasWrittenAll();
}
