package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** All that a table's deltas say of a topic. {@link DeltaWriter} keeps it current. */
final class Position {
  /**
   * A number for each partition, with series of labels of its own. The others are stored ahead of
   * the offsets, in deltas with no rows: they seldom change, and do no harm if they are early.
   */
  enum Fact {
    OFFSETS(""),
    /** As in {@link TopicReader#epochs}. */
    EPOCHS("/epochs"),
    /** As in {@link Compaction#doubtedBefore}. */
    DOUBTS("/doubts"),
    /** As in {@link Backlog#toStore}, and alike for all partitions. */
    BEHIND("/behind");

    private final String mark;

    Fact(String mark) {
      this.mark = mark;
    }
  }

  private final Map<Fact, List<Offsets>> facts = new EnumMap<>(Fact.class);

  /** {@code earliest} is where the partitions begin if nothing has been applied. */
  Position(WireConnection connection, String topic, TargetTable table, List<Long> earliest)
      throws SQLException {
    for (Fact fact : Fact.values()) {
      List<Offsets> all = new ArrayList<>();
      for (List<Long> some :
          earliest.stream().gather(Gatherers.windowFixed(Offsets.PARTITIONS)).toList()) {
        all.add(
            Offsets.read(
                connection,
                topic + fact.mark + " into " + table.origin(),
                all.size() * Offsets.PARTITIONS,
                fact == Fact.OFFSETS ? some : Collections.nCopies(some.size(), 0L)));
      }
      facts.put(fact, all);
    }
  }

  List<Offsets> series(Fact fact) {
    return requireNonNull(facts.get(fact));
  }

  List<Long> of(Fact fact) {
    return series(fact).stream().flatMap(it -> it.next().stream()).toList();
  }

  boolean isStored(WireConnection connection) throws SQLException {
    for (Offsets offsets : facts.values().stream().flatMap(List::stream).toList()) {
      if (!offsets.areStored(connection)) {
        return false;
      }
    }
    return true;
  }

  /** When the last records were applied, or 0 if none has been. */
  long appliedMillis(WireConnection connection) throws SQLException {
    long last = 0;
    for (Offsets offsets : series(Fact.OFFSETS)) {
      for (String millis :
          Offsets.ofLabel(
              connection, "(extract(epoch FROM committed_at) * 1000)::bigint", offsets.label())) {
        last = Math.max(last, Long.parseLong(millis));
      }
    }
    return last;
  }

  boolean hasApplied(Line line) {
    return line.offset()
        < series(Fact.OFFSETS)
            .get(Offsets.seriesOf(line))
            .next()
            .get(line.partition() % Offsets.PARTITIONS);
  }

  /** Whether Kafka may have compacted away a change of the line's row that was never read. */
  boolean doubts(Line line) {
    return line.offset() < of(Fact.DOUBTS).get(line.partition());
  }

  long deltaThatApplied(WireConnection connection, Line line) throws SQLException {
    return series(Fact.OFFSETS).get(Offsets.seriesOf(line)).deltaThatApplied(connection, line);
  }
}
