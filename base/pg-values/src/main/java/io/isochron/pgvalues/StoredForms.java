package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import java.time.ZoneOffset;
import java.util.BitSet;

/**
 * Finds the values that their text does not tell from others, such as a boolean that is stored as
 * 2, or a CHAR that is stored with its blanks. Isochron never writes one.
 */
public final class StoredForms {
  private StoredForms() {}

  /** The rows whose text would be stored otherwise than they are. */
  public static BitSet irregular(DataType type, Vector column) {
    BitSet rows = new BitSet();
    if (printsEveryBit(type)) {
      return rows;
    }
    ValueBounds bounds = ValueBounds.of(type);
    if (bounds != null && bounds.firstOutside(column) < 0) {
      return rows;
    }
    ValueFormat format = ValueFormats.text(type, ZoneOffset.UTC);
    ByteSink text = new ByteSink();
    Vector parsed = type.newVector(1);
    for (int row = 0; row < column.size(); row++) {
      if (!column.isNull(row)) {
        text.truncate(0);
        parsed.truncate(0);
        format.write(column, row, text);
        rows.set(row, !parses(format, text, parsed) || !isFirstOf(parsed, column, row));
      }
    }
    return rows;
  }

  private static boolean printsEveryBit(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case VARCHAR, TEXT, BYTEA, JSON, JSONB, ENUM -> true;
      case BOOLEAN, DOUBLE, TIME, CHAR, UUID, INTERVAL, ARRAY -> false;
      case DECIMAL -> !type.holdsBytes();
    };
  }

  private static boolean parses(ValueFormat format, ByteSink text, Vector out) {
    try {
      format.parse(text.array(), 0, text.size(), out);
      return true;
    } catch (IsochronException e) {
      return false;
    }
  }

  private static boolean isFirstOf(Vector parsed, Vector column, int row) {
    return switch (column) {
      case LongVector longs -> longs.get(row) == ((LongVector) parsed).get(0);
      case BytesVector strings -> strings.compare(row, (BytesVector) parsed, 0) == 0;
    };
  }
}
