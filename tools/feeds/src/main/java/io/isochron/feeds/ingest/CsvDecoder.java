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

  private final String columns;
  private final boolean hasSeveralColumns;

  CsvDecoder(TargetTable table, List<String> named) {
    hasSeveralColumns = (named.isEmpty() ? table.columns() : named).size() > 1;
    columns =
        Sql.identifiers(
                named.isEmpty()
                    ? table.columns().stream().map(Field::name).toList()
                    : named.stream().map(Sql::name).toList())
            .intern();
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
    return new Line(
        record.partition(),
        record.offset(),
        columns,
        size == csv.length ? csv : Arrays.copyOf(csv, size),
        0);
  }
}
