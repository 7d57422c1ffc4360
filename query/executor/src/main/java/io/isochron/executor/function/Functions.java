package io.isochron.executor.function;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.ObjectIdCasts;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.Types;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves calls as PostgreSQL does: picks the overload, casts the arguments and decides the type
 * of the result. An unknown name or unfit arguments give 42883.
 */
public final class Functions {
  private static final Overloads OVERLOADS = new Overloads();

  /** What PostgreSQL computes in single precision. A double's result, rounded, is the same. */
  private static final Set<String> OF_REALS = Set.of("+", "-", "*", "/", "abs");

  /** To these, the blanks at the end of a CHAR are part of it. */
  private static final Set<String> SEE_PADDING =
      Set.of("like", "ilike", "~", "~*", "!~", "!~*", "octet_length");

  /** These take a value of any type by its text. */
  private static final Set<String> PRINT = Set.of("concat", "concat_ws", "array_to_string");

  static {
    IntegerFunctions.addTo(OVERLOADS);
    DecimalFunctions.addTo(OVERLOADS);
    DoubleFunctions.addTo(OVERLOADS);
    Buckets.addTo(OVERLOADS);
    Samples.addTo(OVERLOADS);
    TextFunctions.addTo(OVERLOADS);
    PatternFunctions.addTo(OVERLOADS);
    TimeFunctions.addTo(OVERLOADS);
    NumberTemplate.addTo(OVERLOADS);
    TimeReader.addTo(OVERLOADS);
    Casts.addTo(OVERLOADS);
    JsonReads.addTo(OVERLOADS);
    JsonEdits.addTo(OVERLOADS);
    JsonBuilders.addTo(OVERLOADS);
    ArraySearches.addTo(OVERLOADS);
  }

  private Functions() {}

  /**
   * A call of a scalar function, by its lower-case name in PostgreSQL, or of an operator, by its
   * symbol: {@code + - * / % ^ || & | # << >> ~ ~* !~ !~*}, with one argument or two.
   *
   * <p>Syntax maps to these names: {@code like} and {@code ilike} (text, pattern[, escape]); {@code
   * extract} (field as text, value); {@code btrim}, {@code ltrim} and {@code rtrim} (text[,
   * characters]); {@code strpos} (text, sought) for POSITION; {@code substring} (text, from[,
   * count]); {@code timezone} (zone, value) for AT TIME ZONE; {@code nullif}, {@code greatest} and
   * {@code least}. Comparisons, logic, IN, CASE, COALESCE and casts are in {@link Exprs}.
   */
  public static Expr call(String name, List<Expr> arguments) {
    return resolve(
        name,
        arguments.stream().anyMatch(it -> it.type().scalar().isObjectId())
            ? withObjectIds(name, arguments)
            : arguments);
  }

  /** A {@code regclass} or its like stays one, or is taken by its name or by its number. */
  private static List<Expr> withObjectIds(String name, List<Expr> arguments) {
    boolean takesArray = arguments.stream().anyMatch(it -> it.type().isArray());
    if (name.contains("json") || PRINT.contains(name) || name.equals("||") && !takesArray) {
      return ExprTrees.map(arguments, ObjectIdCasts::names);
    } else if (takesArray || generic(name) != null && !name.equals("nullif")) {
      return arguments;
    }
    List<Expr> oids = ExprTrees.map(arguments, ObjectIdCasts::oids);
    return name.equals("nullif")
            || OVERLOADS.signatures(name).stream().anyMatch(it -> it.fits(oids))
        ? oids
        : ExprTrees.map(arguments, ObjectIdCasts::names);
  }

  private static Expr resolve(String name, List<Expr> arguments) {
    MissingFunctions.refuseForm(name, arguments);
    Expr composed =
        name.contains("json")
            ? JsonBuilders.call(name, arguments)
            : ArraySearches.call(name, arguments);
    if (composed != null) {
      return composed;
    }
    boolean joinsArrays =
        name.equals("||") && arguments.stream().anyMatch(it -> it.type().isArray());
    ArrayFunctions ofArrays = joinsArrays ? ArrayFunctions.ARRAY_CAT : ArrayFunctions.named(name);
    if (ofArrays != null) {
      return ofArrays.call(arguments);
    }
    GenericFunction generic = GenericFunction.named(name);
    if (generic != null) {
      List<Expr> coerced = generic.coerce(arguments);
      Expr call = new Expr.Call(name, coerced, coerced.getFirst().type());
      // PostgreSQL compares integers of two widths as they are, so NULLIF keeps that of the first.
      DataType first = arguments.getFirst().type();
      boolean narrower =
          generic == GenericFunction.NULLIF
              && Types.isInteger(first.kind())
              && Types.isInteger(call.type().kind());
      // And it compares VARCHAR as TEXT.
      boolean text =
          generic == GenericFunction.NULLIF && call.type().kind() == DataType.Kind.VARCHAR;
      if (generic == GenericFunction.NULLIF && first.equals(DataType.TIMESTAMP)) {
        return new Expr.Call(name, List.of(arguments.getFirst(), coerced.getLast()), first);
      }
      if (generic == GenericFunction.NULLIF
          && (first.equals(DataType.DATE) || first.equals(DataType.REAL))) {
        return Exprs.cast(call, first);
      }

      return Exprs.coerce(call, narrower ? first : text ? DataType.TEXT : call.type());
    }
    List<Expr> given = name.equals("||") ? TextFunctions.joinable(arguments) : arguments;
    if (SEE_PADDING.contains(name) && !given.isEmpty()) {
      given = new ArrayList<>(given);
      given.set(0, Casts.padded(given.getFirst()));
    }
    if (OVERLOADS.signatures(name).isEmpty()) {
      MissingFunctions.refuse(name);
    }
    if (name.equals("timezone")
        && given.size() == 2
        && given.getFirst().type().equals(DataType.INTERVAL)) {
      throw SqlState.NOT_SUPPORTED.error(
          "an interval as a time zone is not supported; give the zone's name, or add the interval");
    }
    Signature signature = Signature.best(name, OVERLOADS.signatures(name), given);
    List<Expr> coerced = signature.coerce(given);
    Expr call = new Expr.Call(name, coerced, signature.result().apply(coerced));
    boolean staysReal =
        OF_REALS.contains(name)
            && given.stream().anyMatch(it -> it.type().equals(DataType.REAL))
            && given.stream()
                .allMatch(it -> it instanceof Expr.Untyped || it.type().equals(DataType.REAL));
    return staysReal ? Exprs.coerce(call, DataType.REAL) : call;
  }

  public static Expr call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  /** Whether it has a function or an aggregate of this name. */
  public static boolean has(String name) {
    return !OVERLOADS.signatures(name).isEmpty() || generic(name) != null || isAggregate(name);
  }

  /** How a resolved call is computed. */
  public static Kernel kernel(Expr.Call call) {
    Kernel generic = generic(call.name());
    return generic != null ? generic : OVERLOADS.kernel(call);
  }

  private static @Nullable Kernel generic(String name) {
    Kernel generic = GenericFunction.named(name);
    return generic != null ? generic : ArrayFunctions.named(name);
  }

  /** Whether the call gives NULL if any argument is NULL, so that its kernel never sees one. */
  public static boolean isStrict(Expr.Call call) {
    return generic(call.name()) == null && ArrayFunctions.comparisonOf(call) == null;
  }

  /**
   * Whether this names an aggregate: {@code count sum avg min max bool_and bool_or every string_agg
   * array_agg percentile_cont percentile_disc variance var_samp var_pop stddev stddev_samp
   * stddev_pop}, {@code sys_checksum}, or {@code single_value}, which gives the value of a group's
   * only row and fails if it has two.
   */
  public static boolean isAggregate(String name) {
    return GroupSignatures.isAggregate(name);
  }

  /** A call of an aggregate. Without a FILTER clause, {@code filter} is TRUE. */
  public static AggregateCall aggregate(
      String name, List<Expr> arguments, boolean distinct, Expr filter) {
    return aggregate(name, arguments, distinct, filter, List.of());
  }

  /**
   * The same with an ORDER BY. A percentile takes the value that it sorts by, and then its
   * fraction.
   */
  public static AggregateCall aggregate(
      String name, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> order) {
    boolean seesNulls =
        name.equals("sys_checksum") || name.equals("single_value") || name.equals("array_agg");
    if (distinct && !order.stream().allMatch(key -> arguments.contains(key.value()))) {
      throw SqlState.INVALID_COLUMN_REFERENCE.error(
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (seesNulls && !filter.equals(Expr.Literal.TRUE)) {
      throw SqlState.NOT_SUPPORTED.error("FILTER is not supported for " + name + "; use WHERE");
    }
    if (distinct) {
      arguments.forEach(it -> Types.requireEquality(it.type()));
    }
    boolean json = JsonBuilders.isAggregate(name);
    List<Expr> taken =
        seesNulls
            ? arguments
            : ExprTrees.map(
                arguments,
                json || name.equals("string_agg") ? ObjectIdCasts::names : ObjectIdCasts::oids);
    List<Expr> given = json ? JsonBuilders.itemAndSeparator(name, taken) : taken;
    Signature signature = GroupSignatures.aggregate(name, given);
    List<Expr> coerced = signature.coerce(given);
    if (name.equals("array_agg")) {
      coerced = ExprTrees.map(coerced, it -> Exprs.coerce(it, it.type().unlimited()));
    }
    List<SortKey> keys = new ArrayList<>();
    if (json
        || Set.of("array_agg", "string_agg", "percentile_cont", "percentile_disc").contains(name)) {
      keys.addAll(order);
      if (distinct) { // PostgreSQL finds the distinct values by sorting them.
        (json ? arguments : coerced).forEach(it -> keys.add(SortKey.ascending(it)));
      }
    }
    return new AggregateCall(
        name,
        coerced,
        distinct,
        Exprs.condition(filter, "FILTER"),
        List.copyOf(keys),
        signature.result().apply(coerced));
  }

  /**
   * A call over a window of an aggregate, or of {@code row_number rank dense_rank percent_rank
   * cume_dist ntile lag lead first_value last_value nth_value}.
   */
  public static WindowCall window(
      String name, List<Expr> arguments, Expr filter, WindowCall.Frame frame) {
    if (isAggregate(name)) {
      return new WindowCall.Aggregated(aggregate(name, arguments, false, filter), frame);
    }
    if (!filter.equals(Expr.Literal.TRUE)) {
      throw SqlState.NOT_SUPPORTED.error(
          "FILTER is not implemented for non-aggregate window functions");
    }
    List<Expr> given = arguments;
    if (arguments.size() == 3) {
      List<Expr> values = Exprs.unify(List.of(arguments.getFirst(), arguments.getLast()), name);
      given = List.of(values.getFirst(), arguments.get(1), values.getLast());
    }
    Signature signature = GroupSignatures.positional(name, given);
    List<Expr> coerced = signature.coerce(given);
    return new WindowCall.Positional(name, coerced, frame, signature.result().apply(coerced));
  }
}
