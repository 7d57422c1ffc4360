package io.isochron.cold;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A column of a cold file.
 *
 * @param id the table's permanent id for it, which is also its Parquet field id
 */
record Field(int id, String name, DataType type, boolean required) {

  static final int FIRST_KEY_PLACE = 2;

  /** The two deltas, then the key's columns in its order, then the others. */
  static List<Field> of(Schema schema) {
    List<Field> fields = new ArrayList<>();
    fields.add(new Field(ColumnIds.SYS_FROM, "sys_from", DataType.BIGINT, true));
    fields.add(new Field(ColumnIds.SYS_TO, "sys_to", DataType.BIGINT, true));
    for (Column column : schema.keyColumns()) {
      fields.add(new Field(column.id(), column.name(), column.type().withEnumAsText(), true));
    }
    for (int id : schema.valueIds()) {
      fields.add(
          new Field(
              id, schema.column(id).name(), schema.column(id).type().withEnumAsText(), false));
    }
    return fields;
  }

  /** How values lie in a page. */
  enum Form {
    BITS,
    FOUR_BYTES,
    EIGHT_BYTES,
    SIXTEEN_BYTES,
    SIZED
  }

  Form form() {
    return switch (type.kind()) {
      case BOOLEAN -> Form.BITS;
      case SMALLINT, INTEGER, DATE -> Form.FOUR_BYTES;
      case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> Form.EIGHT_BYTES;
      case DECIMAL ->
          type.equals(DataType.NUMERIC)
              ? Form.SIZED
              : type.holdsBytes() ? Form.SIXTEEN_BYTES : Form.EIGHT_BYTES;
      case UUID -> Form.SIXTEEN_BYTES;
      case VARCHAR, TEXT, BYTEA, CHAR, JSON, JSONB, ENUM, INTERVAL, ARRAY -> Form.SIZED;
    };
  }
}
