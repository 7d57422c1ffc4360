package io.isochron.sql;

import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The functions that may give another value at each call. The gateway answers them, for each row,
 * as {@link Expr.SessionCall}s. A last argument tells a statement's calls apart, so that no two are
 * taken for one.
 */
@SuppressWarnings("ImmutableEnumChecker") // Types and the lists of them are immutable.
public enum VolatileFunction {
  /** These three take a sequence's name, or its id after {@link #BY_ID}. */
  NEXTVAL(DataType.BIGINT, DataType.TEXT),
  CURRVAL(DataType.BIGINT, DataType.TEXT),
  SETVAL(DataType.BIGINT, DataType.TEXT, DataType.BIGINT, DataType.BOOLEAN),
  LASTVAL(DataType.BIGINT),
  GEN_RANDOM_UUID(DataType.UUID),
  RANDOM(DataType.DOUBLE),
  CLOCK_TIMESTAMP(DataType.TIMESTAMPTZ),
  /** The default of a hidden key. */
  SYS_NEW_ROW(DataType.UUID);

  /** No name that is written without quotes begins so. */
  public static final String BY_ID = "#";

  /** Those that change a session's current number of a sequence, and those that read it. */
  public static final Set<VolatileFunction> DRAWING = Set.of(NEXTVAL, SETVAL);

  public static final Set<VolatileFunction> READING = Set.of(CURRVAL, LASTVAL);

  private static final Map<String, VolatileFunction> BY_NAME =
      Stream.of(values()).collect(Collectors.toMap(VolatileFunction::sqlName, it -> it));

  private final DataType type;
  private final List<DataType> arguments;

  VolatileFunction(DataType type, DataType... arguments) {
    this.type = type;
    this.arguments = List.of(arguments);
  }

  public static Optional<VolatileFunction> named(String name) {
    return Optional.ofNullable(BY_NAME.get(name));
  }

  public static boolean isCalledBy(Expr expr) {
    return ExprTrees.walk(expr)
        .anyMatch(it -> it instanceof Expr.SessionCall call && BY_NAME.containsKey(call.name()));
  }

  /** Whether a default's text has the name of any of some functions. */
  public static boolean mayBeCalledBy(Set<VolatileFunction> functions, ComputedDefault computed) {
    return mayBeCalledBy(functions, computed.expression());
  }

  public static boolean mayUseSequence(StoredExpression stored) {
    return mayBeCalledBy(DRAWING, stored) || mayBeCalledBy(READING, stored);
  }

  private static boolean mayBeCalledBy(Set<VolatileFunction> functions, StoredExpression stored) {
    String text = stored.text().toLowerCase(Locale.ROOT);
    return functions.stream().anyMatch(it -> text.contains(it.sqlName()));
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
