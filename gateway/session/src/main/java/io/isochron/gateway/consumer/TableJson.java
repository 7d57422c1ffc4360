package io.isochron.gateway.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.Tables;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;

/** Describes a table as it was at a delta, for a consumer. */
final class TableJson {
  private static final JsonFactory JSON = new JsonFactory();

  private TableJson() {}

  static String of(CatalogState state, Table table, long delta) {
    String stored = table.nameAt(delta);
    String namespace = state.access().schemaOf(stored);
    Schema schema = table.schemaAt(delta);
    StringWriter text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      json.writeStartObject();
      json.writeStringField("schema", namespace);
      json.writeStringField(
          "name",
          namespace.equals(Namespace.PUBLIC) ? stored : stored.substring(namespace.length() + 1));
      json.writeArrayFieldStart("columns");
      for (Column column : schema.columns()) {
        json.writeStartObject();
        json.writeStringField("name", column.name());
        json.writeStringField("type", column.type().toString());
        json.writeBooleanField("key", schema.isKey(column));
        json.writeNumberField("id", ColumnIds.nth(column.id()) + 1);
        for (Backfill backfill : table.backfillsAt(delta)) {
          if (backfill.column() == column.id()) {
            json.writeStringField("added_with", text(column, backfill));
          }
        }
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeArrayFieldStart("first_names");
      Schema first = table.schemaAt(table.createdAt());
      for (Column column : schema.columns()) {
        json.writeString(first.columnInPlace(ColumnIds.nth(column.id())).orElse(column).name());
      }
      json.writeEndArray();
      json.writeArrayFieldStart("old_values");
      for (Column column : schema.columns()) {
        json.writeString(schema.isKey(column) ? column.name() : Tables.oldName(column));
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static String text(Column column, Backfill backfill) {
    ByteSink text = new ByteSink();
    ValueFormats.text(column.type(), ZoneOffset.UTC).write(backfill.vector(), 0, text);
    return new String(text.toArray(), UTF_8);
  }
}
