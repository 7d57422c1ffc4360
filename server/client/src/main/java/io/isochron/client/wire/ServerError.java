package io.isochron.client.wire;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;

/** An error that a gateway sent, with the place in a COPY's data that it names, if any. */
public final class ServerError extends SQLException {
  private static final long serialVersionUID = 1;

  private final String context;
  private final String table;
  private final String column;
  private final String constraint;

  /** All but the first two are empty where there is none. */
  public ServerError(
      String state,
      String message,
      String context,
      String table,
      String column,
      String constraint) {
    super(message, state);
    this.context = context;
    this.table = table;
    this.column = column;
    this.constraint = constraint;
  }

  /** The error that a gateway would have sent for this failure. */
  public ServerError(IsochronException failure) {
    this(
        failure.state().code(),
        failure.getMessage(),
        failure.fields().getOrDefault(IsochronException.Field.CONTEXT, ""),
        failure.fields().getOrDefault(IsochronException.Field.TABLE, ""),
        failure.fields().getOrDefault(IsochronException.Field.COLUMN, ""),
        failure.fields().getOrDefault(IsochronException.Field.CONSTRAINT, ""));
  }

  /** Whether another try may go better. */
  public static boolean isPassing(SQLException failure) {
    return Gateways.isGatewayTrouble(failure)
        || is(failure, SqlState.ROLLED_BACK)
        || is(failure, SqlState.OUTCOME_UNKNOWN)
        || is(failure, SqlState.TABLE_BUSY);
  }

  public static boolean is(SQLException failure, SqlState state) {
    return state.code().equals(failure.getSQLState());
  }

  /** The line of a COPY into this table that was refused, or 0 if the error is not of a line. */
  public long line(String table) {
    String prefix = "COPY " + Sql.bareName(table) + ", line ";
    String digits =
        context.startsWith(prefix) ? context.substring(prefix.length()).split("\\D", 2)[0] : "";
    return digits.matches("\\d{1,18}") ? Long.parseLong(digits) : 0;
  }

  public String table() {
    return table;
  }

  public String constraint() {
    return constraint;
  }

  public String column() {
    return column;
  }
}
