package io.isochron.sql.statement;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint.Timing;
import io.isochron.sql.lex.Tokens;
import org.jspecify.annotations.Nullable;

/** The words that may follow a constraint, in any order. What they leave open is null. */
record ConstraintAttributes(@Nullable Timing timing, @Nullable Boolean enforced, boolean notValid) {
  static ConstraintAttributes read(Tokens tokens) {
    Boolean deferrable = null;
    Boolean deferred = null;
    Boolean enforced = null;
    boolean notValid = false;
    while (true) {
      if (tokens.at("deferrable") || tokens.at("not", "deferrable")) {
        deferrable = agreeing(tokens, deferrable, !tokens.accept("not"));
        tokens.expect("deferrable");
      } else if (tokens.at("enforced") || tokens.at("not", "enforced")) {
        enforced = agreeing(tokens, enforced, !tokens.accept("not"));
        tokens.expect("enforced");
      } else if (tokens.accept("initially", "deferred")) {
        deferred = agreeing(tokens, deferred, true);
        deferrable = agreeing(tokens, deferrable, true);
      } else if (tokens.accept("initially", "immediate")) {
        deferred = agreeing(tokens, deferred, false);
      } else if (tokens.accept("not", "valid")) {
        notValid = true;
      } else {
        return new ConstraintAttributes(timing(deferrable, deferred), enforced, notValid);
      }
    }
  }

  private static boolean agreeing(Tokens tokens, @Nullable Boolean earlier, boolean given) {
    if (earlier != null && earlier != given) {
      throw tokens.error(SqlState.SYNTAX_ERROR, "conflicting constraint properties");
    }
    return given;
  }

  private static @Nullable Timing timing(@Nullable Boolean deferrable, @Nullable Boolean deferred) {
    if (Boolean.TRUE.equals(deferrable)) {
      return Boolean.TRUE.equals(deferred) ? Timing.INITIALLY_DEFERRED : Timing.INITIALLY_IMMEDIATE;
    }
    return deferrable == null && deferred == null ? null : Timing.NOT_DEFERRABLE;
  }

  Timing timingOrDefault() {
    return requireNonNullElse(timing, Timing.NOT_DEFERRABLE);
  }

  boolean notEnforced() {
    return Boolean.FALSE.equals(enforced);
  }

  boolean validated() {
    return !notValid && !notEnforced();
  }
}
