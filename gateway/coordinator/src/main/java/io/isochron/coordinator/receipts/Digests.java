package io.isochron.coordinator.receipts;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.TEXT;
import static io.isochron.core.schema.DataType.TIMESTAMPTZ;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The digests above those of rows. Receipts are kept for decades, so none of this may ever change.
 * One thread at a time.
 */
public final class Digests {
  /** What precedes a table's first span. */
  static final Octets BEGINNING = new Octets(new byte[32]);

  private static final String KIND = "isochron receipt 1";

  private final Lines heads = new Lines(List.of(TEXT, BIGINT, BIGINT, TEXT));
  private final Lines links =
      new Lines(List.of(BIGINT, TEXT, TEXT, TEXT, BIGINT, TIMESTAMPTZ, TEXT, TEXT, TEXT, TEXT));
  private final Lines ends = new Lines(List.of(TEXT, BIGINT, TEXT, TEXT));

  Digests() {}

  /** A table's columns and key, as a span's head has them. */
  public static String columns(Schema schema) {
    return schema.columns().stream()
            .map(column -> quoted(column) + " " + column.type() + ", ")
            .collect(Collectors.joining())
        + schema.keyColumns().stream()
            .map(Digests::quoted)
            .collect(Collectors.joining(", ", "PRIMARY KEY (", ")"));
  }

  private static String quoted(Column column) {
    return '"' + column.name().replace("\"", "\"\"") + '"';
  }

  /** Where the chain of a span's deltas begins. */
  TagSeal.Mark head(Octets previous, long after, long through, Schema schema) {
    return new TagSeal.Mark(after, 0, heads.digest(previous, after, through, columns(schema)));
  }

  TagSeal.Mark link(TagSeal.Mark previous, SpanWalk.Change change, DeltaRecord record) {
    return new TagSeal.Mark(
        record.delta(),
        previous.changes() + change.versions(),
        links.digest(
            previous.delta(),
            previous.digest(),
            change.written(),
            change.ended(),
            record.delta(),
            record.committedAt(),
            record.user(),
            Actor.listed(record.actors(), Actor::login),
            Actor.listed(record.actors(), Actor::address),
            Actor.listed(record.actors(), Actor::application)));
  }

  Octets span(TagSeal.Mark head, TagSeal.Span span) {
    TagSeal.Mark last = span.marks().isEmpty() ? head : span.marks().getLast();
    return ends.digest(head.digest(), last.delta(), last.digest(), span.rows());
  }

  /** Of a delta, given the digest of each table's last span by the table's name then. */
  static Octets receipt(long delta, Map<String, Octets> tables) {
    ByteSink text = new ByteSink();
    new Lines(List.of(TEXT, BIGINT)).write(text, KIND, delta);
    Lines lines = new Lines(List.of(TEXT, TEXT));
    tables.keySet().stream()
        .sorted(Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned))
        .forEach(name -> lines.write(text, name, tables.get(name)));
    return Octets.digestOf(text.toArray());
  }
}
