package io.isochron.core.schema;

/** A default that a gateway computes for each new row, before the row is staged. */
public record ComputedDefault(StoredExpression expression, Identity identity) {
  /** Whether the column is an identity column, and then whether a statement may give its value. */
  public enum Identity {
    NONE,
    BY_DEFAULT,
    ALWAYS
  }

  public boolean isIdentity() {
    return identity != Identity.NONE;
  }

  public boolean uses(int sequence) {
    return expression.sequences().containsValue(sequence);
  }
}
