package io.isochron.executor.fragment;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.RowErrors;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The error of a row, which travels in a page so that it keeps its place after the rows before it.
 *
 * @param key the row's, in an ordered scan
 */
public record Failure(
    SqlState state,
    String message,
    Map<IsochronException.Field, String> fields,
    byte @Nullable [] key) {

  /** Rethrows an error that is not a row's. */
  static Failure of(IsochronException error, byte @Nullable [] key) {
    if (!RowErrors.include(error)) {
      throw error;
    }
    return new Failure(error.state(), error.getMessage(), error.fields(), key);
  }

  public IsochronException error() {
    IsochronException error = state.error(message);
    fields.forEach(error::with);
    return error;
  }
}
