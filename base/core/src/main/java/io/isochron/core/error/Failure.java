package io.isochron.core.error;

import java.util.Map;

/** An {@link IsochronException} as a value, to be stored or sent to another node. */
public record Failure(SqlState state, String message, Map<IsochronException.Field, String> fields) {
  public static Failure of(IsochronException error) {
    return new Failure(error.state(), error.getMessage(), error.fields());
  }

  public IsochronException toException() {
    IsochronException error = state.error(message);
    fields.forEach(error::with);
    return error;
  }
}
