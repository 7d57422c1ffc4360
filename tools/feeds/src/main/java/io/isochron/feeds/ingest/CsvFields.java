package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Sql;
import io.isochron.core.bytes.ByteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Takes apart lines of CSV, each of which has its line end. */
final class CsvFields {
  private CsvFields() {}

  /** Unquoted. NULL is empty. */
  static List<String> texts(byte[] csv) {
    return of(csv, (text, _) -> text);
  }

  /** As SQL spells them. */
  static List<String> literals(byte[] csv) {
    return of(csv, (text, isNull) -> isNull ? "NULL" : Sql.literal(text));
  }

  private static List<String> of(byte[] csv, BiFunction<String, Boolean, String> spelling) {
    List<String> fields = new ArrayList<>();
    ByteSink field = new ByteSink();
    boolean quoted = false;
    for (int at = 0, start = 0; at < csv.length; at++) {
      quoted ^= csv[at] == '"';
      if (!quoted && (csv[at] == ',' || csv[at] == '\n')) {
        fields.add(spelling.apply(new String(field.array(), 0, field.size(), UTF_8), at == start));
        field.truncate(0);
        start = at + 1;
      } else if (csv[at] != '"' || quoted && at > 0 && csv[at - 1] == '"') {
        field.writeByte(csv[at]);
      }
    }
    return fields;
  }
}
