package io.isochron.core.error;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/**
 * A failure that the system expects and survives: bad input, a refusal, a dead peer, a damaged
 * file. Any other exception is a bug.
 */
public final class IsochronException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The optional parts of a PostgreSQL error message. */
  public enum Field {
    DETAIL,
    HINT,
    POSITION,
    CONTEXT,
    TABLE,
    COLUMN,
    CONSTRAINT,
    ROUTINE
  }

  private final SqlState state;
  private final EnumMap<Field, String> fields = new EnumMap<>(Field.class);

  IsochronException(SqlState state, String message) {
    super(message);
    this.state = state;
  }

  public SqlState state() {
    return state;
  }

  public Map<Field, String> fields() {
    return Collections.unmodifiableMap(fields);
  }

  /** Sets a field and returns this error. */
  public IsochronException with(Field field, String value) {
    fields.put(field, value);
    return this;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
