package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import java.util.ArrayList;
import java.util.List;

/** Takes apart lines of CSV, each of which has its line end. */
final class CsvFields {
  private CsvFields() {}

  /** Unquoted. NULL is empty. */
  static List<String> texts(byte[] csv) {
    List<String> fields = new ArrayList<>();
    ByteSink field = new ByteSink();
    boolean quoted = false;
    for (int at = 0; at < csv.length; at++) {
      quoted ^= csv[at] == '"';
      if (!quoted && (csv[at] == ',' || csv[at] == '\n')) {
        fields.add(new String(field.array(), 0, field.size(), UTF_8));
        field.truncate(0);
      } else if (csv[at] != '"' || quoted && at > 0 && csv[at - 1] == '"') {
        field.writeByte(csv[at]);
      }
    }
    return fields;
  }
}
