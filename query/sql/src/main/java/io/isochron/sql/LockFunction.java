package io.isochron.sql;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the functions for advisory locks, which take a bigint or two integers.
 *
 * @param forTransaction whether the lock ends with the transaction, and not with the session
 */
public record LockFunction(Action action, boolean forTransaction, boolean shared) {
  private static final Pattern NAME =
      Pattern.compile("pg_(?:(try_)?advisory_(xact_)?lock|advisory_(unlock))(_shared)?");

  /** What it does with the lock. */
  public enum Action {
    WAIT,
    TRY,
    UNLOCK
  }

  public static Optional<LockFunction> named(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    Action action =
        parts.group(3) != null ? Action.UNLOCK : parts.group(1) != null ? Action.TRY : Action.WAIT;
    return Optional.of(new LockFunction(action, parts.group(2) != null, parts.group(4) != null));
  }

  /** The empty text stands for PostgreSQL's void. */
  public DataType type() {
    return action == Action.WAIT ? DataType.TEXT : DataType.BOOLEAN;
  }

  /** The types that it takes when it is given so many arguments. */
  public static List<DataType> arguments(int count) {
    return count == 2 ? List.of(DataType.INTEGER, DataType.INTEGER) : List.of(DataType.BIGINT);
  }
}
