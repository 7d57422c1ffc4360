package io.isochron.sql;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.BOOLEAN;
import static io.isochron.core.schema.DataType.INTEGER;
import static io.isochron.core.schema.DataType.TEXT;
import static io.isochron.core.schema.DataType.TIMESTAMPTZ;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The functions that a plan leaves to the gateway, as {@link Expr.SessionCall}s. */
@SuppressWarnings("ImmutableEnumChecker") // Types and the lists of them are immutable.
public enum SessionFunction {
  READ_DELTA(BIGINT),
  LAST_READ_DELTA(BIGINT),
  LAST_COMMIT_DELTA(BIGINT),
  WRITE_ID(BIGINT),
  /** Returns how many changes the write has. */
  PREPARE_WRITE(BIGINT),
  TAGGED_DELTA(BIGINT, TEXT),
  /** Returns its argument. */
  AWAIT_APPLIED(BIGINT, BIGINT),
  /** Returns the latest delta, once it is later than the argument or else after max_wait. */
  AWAIT_DELTA_AFTER(BIGINT, BIGINT),
  /** What tells the table of a name from all others. It outlasts renames and rebuilds. */
  TABLE_ORIGIN(TEXT, TEXT),
  /** Returns whether the write was open. */
  CANCEL_WRITE(BOOLEAN, BIGINT),
  /** Returns its argument. */
  RESUME_WRITE(BIGINT, BIGINT),
  /** Takes a table, and what keeps this client from loading it. Returns whether anything does. */
  REPORT_FEED(BOOLEAN, TEXT, TEXT),
  VERSION(TEXT),
  /** The second argument, false if it was left out, asks for NULL in place of an error. */
  CURRENT_SETTING(TEXT, TEXT, BOOLEAN),
  SET_CONFIG(TEXT, TEXT, TEXT, BOOLEAN),
  /** When the transaction began. */
  NOW(TIMESTAMPTZ),
  CURRENT_USER(TEXT),
  CURRENT_DATABASE(TEXT),
  CURRENT_SCHEMA(TEXT),
  /** The text of an array. */
  CURRENT_SCHEMAS(TEXT, BOOLEAN),
  PG_BACKEND_PID(INTEGER),
  SESSION_USER(TEXT),
  PG_CANCEL_BACKEND(BOOLEAN, INTEGER),
  PG_TERMINATE_BACKEND(BOOLEAN, INTEGER),
  PG_BLOCKING_PIDS(DataType.arrayOf(INTEGER), INTEGER),
  PG_IS_IN_RECOVERY(BOOLEAN),
  PG_MY_TEMP_SCHEMA(INTEGER),
  /** Always false, as no session sees the temporary schema of another. */
  PG_IS_OTHER_TEMP_SCHEMA(BOOLEAN, BIGINT),
  PG_SLEEP(TEXT, DataType.DOUBLE),
  PG_ADVISORY_UNLOCK_ALL(TEXT);

  private final DataType type;
  private final List<DataType> arguments;

  SessionFunction(DataType type, DataType... arguments) {
    this.type = type;
    this.arguments = List.of(arguments);
  }

  /** The function that a plan calls. */
  public static SessionFunction of(Expr.SessionCall call) {
    return valueOf(call.name().toUpperCase(Locale.ROOT));
  }

  public static Optional<SessionFunction> named(String name) {
    return Arrays.stream(values()).filter(it -> it.sqlName().equals(name)).findFirst();
  }

  /** Whether it changes the session or the cluster, in a write that has been prepared. */
  public boolean acts() {
    return switch (this) {
      case CANCEL_WRITE,
          RESUME_WRITE,
          REPORT_FEED,
          SET_CONFIG,
          PG_CANCEL_BACKEND,
          PG_TERMINATE_BACKEND,
          PG_ADVISORY_UNLOCK_ALL ->
          true;
      case READ_DELTA,
          LAST_READ_DELTA,
          LAST_COMMIT_DELTA,
          WRITE_ID,
          PREPARE_WRITE,
          TAGGED_DELTA,
          AWAIT_APPLIED,
          AWAIT_DELTA_AFTER,
          TABLE_ORIGIN,
          VERSION,
          CURRENT_SETTING,
          NOW,
          CURRENT_USER,
          CURRENT_DATABASE,
          CURRENT_SCHEMA,
          CURRENT_SCHEMAS,
          PG_BACKEND_PID,
          SESSION_USER,
          PG_BLOCKING_PIDS,
          PG_IS_IN_RECOVERY,
          PG_MY_TEMP_SCHEMA,
          PG_IS_OTHER_TEMP_SCHEMA,
          PG_SLEEP ->
          false;
    };
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public DataType type() {
    return type;
  }

  public List<DataType> arguments() {
    return arguments;
  }
}
