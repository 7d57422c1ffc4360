package io.isochron.pgvalues;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.IsochronException.Field;
import org.jspecify.annotations.Nullable;

/** Says where in a COPY's data an error lies, in the words of PostgreSQL's CONTEXT. */
record CopyErrorContext(String table) {
  IsochronException atLine(IsochronException error, long line) {
    return locate(error, line, "");
  }

  IsochronException atLine(IsochronException error, long line, String text) {
    return locate(error, line, ": \"" + text + '"');
  }

  IsochronException atColumn(
      IsochronException error, long line, String column, @Nullable String value) {
    return locate(error, line, ", column " + column + (value == null ? "" : ": \"" + value + '"'))
        .with(Field.COLUMN, column);
  }

  private IsochronException locate(IsochronException error, long line, String rest) {
    return error
        .with(Field.TABLE, table)
        .with(Field.CONTEXT, "COPY " + table + ", line " + line + rest);
  }
}
