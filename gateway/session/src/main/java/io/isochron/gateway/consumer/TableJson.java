package io.isochron.gateway.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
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
import java.util.Iterator;
import java.util.List;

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
      Iterator<String> first = firstKeyNames(state, table).iterator();
      for (Column column : schema.columns()) {
        json.writeString(schema.isKey(column) ? first.next() : column.name());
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

  /** The names that the key had when it last got another width, or ceased or began to be hidden. */
  private static List<String> firstKeyNames(CatalogState state, Table table) {
    List<String> first = List.of();
    for (Table generation : LogicalTable.of(state, table).generations()) {
      Schema schema = generation.schemaAt(generation.createdAt());
      List<String> names =
          schema.columns().stream().filter(schema::isKey).map(Column::name).toList();
      if (names.size() != first.size()
          || names.contains(Schema.HIDDEN_KEY) != first.contains(Schema.HIDDEN_KEY)) {
        first = names;
      }
      if (generation.id() == table.id()) {
        break;
      }
    }
    return first;
  }

  private static String text(Column column, Backfill backfill) {
    ByteSink text = new ByteSink();
    ValueFormats.text(column.type(), ZoneOffset.UTC).write(backfill.vector(), 0, text);
    return new String(text.toArray(), UTF_8);
  }
}
