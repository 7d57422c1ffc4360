package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A record is CSV as COPY reads it. The gateway parses it; this only sees that it stands alone. */
final class CsvDecoder implements Decoder {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final TargetTable table;
  private final LineBuilder keys;
  private final List<String> names;
  private final String columns;
  private final boolean hasSeveralColumns;

  CsvDecoder(TargetTable table, List<String> named) {
    names =
        named.isEmpty()
            ? table.columns().stream().map(Field::name).toList()
            : named.stream().map(Sql::name).toList();
    hasSeveralColumns = names.size() > 1;
    columns = Sql.identifiers(names).intern();
    this.table = table;
    keys = new LineBuilder(table, true);
  }

  @Override
  public Line decode(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null) {
      throw SqlState.BAD_COPY_FORMAT.error(
          "it has no value; a CSV record deletes by a column sys_op of 1");
    }
    int mark = BYTE_ORDER_MARK.length;
    int from =
        Arrays.equals(value, 0, Math.min(mark, value.length), BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    byte[] csv = new byte[value.length + 1];
    int size = 0;
    boolean quoted = false;
    for (int at = from; at < value.length; at++) {
      quoted ^= value[at] == '"';
      // COPY wants one kind of line end throughout.
      if (quoted || value[at] != '\r' || at + 1 < value.length && value[at + 1] != '\n') {
        csv[size++] = value[at];
      }
    }
    if (quoted) {
      throw SqlState.BAD_COPY_FORMAT.error("unterminated CSV quoted field");
    }
    // With one column, a blank line is a NULL.
    while (hasSeveralColumns && size > 1 && csv[size - 1] == '\n' && csv[size - 2] == '\n') {
      size--;
    }
    if (size == 0 || csv[size - 1] != '\n') {
      csv[size++] = '\n';
    }
    return line(record, size == csv.length ? csv : Arrays.copyOf(csv, size));
  }

  /**
   * All lines have the same columns, so only in a table with ties does it matter what each does.
   */
  private Line line(ConsumerRecord<?, ?> record, byte[] csv) {
    List<String> fields = table.ties() == RowTies.NONE ? List.of() : CsvFields.texts(csv);
    if (fields.size() != names.size()) {
      return new Line(
          record.partition(), record.offset(), columns, csv, Line.UNREAD_KEY, Line.Effect.ANY);
    }
    keys.begin();
    for (int place = 0; place < names.size(); place++) {
      if (table.key().contains(names.get(place)) && !fields.get(place).isEmpty()) {
        keys.set(keys.column(names.get(place)), fields.get(place));
      }
    }
    int operation = names.indexOf("sys_op");
    Line.Effect effect =
        switch (operation < 0 ? "0" : fields.get(operation)) {
          case "0", "" -> Line.Effect.UPSERT;
          case "1" -> Line.Effect.DELETE;
          default -> Line.Effect.ANY;
        };
    return new Line(
        record.partition(), record.offset(), columns, csv, keys.keyHash(record), effect);
  }
}
