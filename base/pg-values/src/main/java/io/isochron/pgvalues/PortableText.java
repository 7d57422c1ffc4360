package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import java.time.ZoneOffset;

/**
 * Values that neither Parquet nor ClickHouse has a type for, and that lie in a vector in a form of
 * our own. They are given to those as PostgreSQL's text, which anyone can read.
 */
public final class PortableText {
  private PortableText() {}

  public static boolean isNeeded(DataType type) {
    return type.isArray() || type.equals(DataType.NUMERIC) || type.equals(DataType.INTERVAL);
  }

  public static BytesVector print(DataType type, Vector values) {
    ValueFormat format = ValueFormats.text(type, ZoneOffset.UTC);
    BytesVector texts = new BytesVector(values.size());
    ByteSink text = new ByteSink();
    for (int row = 0; row < values.size(); row++) {
      if (values.isNull(row)) {
        texts.appendNull();
      } else {
        text.truncate(0);
        format.write(values, row, text);
        texts.append(text.array(), 0, text.size());
      }
    }
    return texts;
  }

  /** Appends the values that {@link #print} was given. */
  public static void parse(DataType type, BytesVector texts, Vector out) {
    ValueFormat format = ValueFormats.text(type, ZoneOffset.UTC);
    for (int row = 0; row < texts.size(); row++) {
      if (texts.isNull(row)) {
        out.appendNull();
      } else {
        format.parse(texts.data(), texts.start(row), texts.end(row), out);
      }
    }
  }
}
