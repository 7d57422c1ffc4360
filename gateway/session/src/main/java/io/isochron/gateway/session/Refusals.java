package io.isochron.gateway.session;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.regex.Pattern;

/**
 * Tells the errors of statements that PostgreSQL might have run. A client that is written for
 * PostgreSQL may not look for those, least of all after a statement that its driver sends by
 * itself.
 */
final class Refusals {
  private static final Pattern SYSTEM_NAME = Pattern.compile("\\bpg_|information_schema");

  /** What users make, and so is missing in PostgreSQL too, unlike a setting or a type. */
  private static final Pattern USERS_OBJECT = Pattern.compile("^(index|role|window|constraint) ");

  private Refusals() {}

  static boolean isUnlikePostgres(IsochronException error) {
    SqlState state = error.state();
    return switch (state) {
      case NOT_SUPPORTED, ACTIVE_TRANSACTION, UNDEFINED_FUNCTION, HISTORY_GONE -> true;
      case UNDEFINED_OBJECT -> !USERS_OBJECT.matcher(String.valueOf(error.getMessage())).find();
      case UNDEFINED_TABLE -> SYSTEM_NAME.matcher(String.valueOf(error.getMessage())).find();
      // Rollbacks, resources, limits, locks and faults.
      default -> state.code().matches("(08|40|53|54|55|58|XX).*");
    };
  }
}
