package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.Doubles;
import io.isochron.pgvalues.Json;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The functions that make JSON of SQL's values. Each is planned as text that is joined and then
 * read as JSON or JSONB.
 */
final class JsonBuilders {
  // Only the planner calls these. Each gives the text of one argument.
  private static final String VALUE = "json.value";
  private static final String KEY = "json.key";

  private JsonBuilders() {}

  static void addTo(Overloads table) {
    for (Kind kind : Kind.values()) {
      table.add(VALUE, List.of(kind), Kind.TEXT, in -> print(in, false));
      table.add(KEY, List.of(kind), Kind.TEXT, in -> print(in, true));
    }
  }

  /** Null if the call is of none of these. */
  static @Nullable Expr call(String name, List<Expr> given) {
    return switch (name.replace("jsonb", "json")) {
      case "to_json", "array_to_json" ->
          given.size() == 1 ? Exprs.coerce(printed(VALUE, given.getFirst()), typeOf(name)) : null;
      case "json_build_array" ->
          enclosed("[", ExprTrees.map(given, JsonBuilders::value), "]", name);
      case "json_build_object" -> {
        if (given.size() % 2 != 0) {
          throw SqlState.INVALID_PARAMETER.error("argument list must have even number of elements");
        }
        yield enclosed(
            "{",
            given.stream().gather(Gatherers.windowFixed(2)).map(JsonBuilders::member).toList(),
            "}",
            name);
      }
      case "json_extract_path", "json_extract_path_text" ->
          given.size() < 2
              ? null
              : Functions.call(
                  name.endsWith("text") ? "#>>" : "#>",
                  Exprs.assign(given.getFirst(), typeOf(name), "argument of " + name),
                  Functions.call("array", given.subList(1, given.size())));
      default -> null;
    };
  }

  /** The type that a function gives, by its name. */
  static DataType typeOf(String name) {
    return name.contains("jsonb") ? DataType.JSONB : DataType.JSON;
  }

  static boolean isAggregate(String name) {
    return Set.of("json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg").contains(name);
  }

  /** The text that one row adds to such an aggregate, and what goes before it. */
  static List<Expr> itemAndSeparator(String name, List<Expr> given) {
    if (given.size() != (name.contains("object") ? 2 : 1)) {
      throw Signature.undefined(name, given);
    }
    return List.of(
        given.size() == 2 ? member(given) : value(given.getFirst()),
        Expr.Literal.text(given.getFirst().type().isArray() ? ", \n " : ", "));
  }

  private static Expr printed(String function, Expr value) {
    return new Expr.Call(function, List.of(Exprs.coerce(value, value.type())), DataType.TEXT);
  }

  private static Expr value(Expr value) {
    return Exprs.coalesce(List.of(printed(VALUE, value), Expr.Literal.text("null")));
  }

  private static Expr member(List<Expr> pair) {
    DataType type = pair.getFirst().type();
    if (type.isArray() || Types.isJson(type.kind())) {
      throw SqlState.INVALID_PARAMETER.error("key value must be scalar, not array or json");
    }
    Expr ofNull =
        new Expr.Raise(
            SqlState.NULL_NOT_ALLOWED, "null value not allowed for object key", DataType.TEXT);
    Expr key = Exprs.coalesce(List.of(printed(KEY, pair.getFirst()), ofNull));
    return Functions.call("concat", key, Expr.Literal.text(" : "), value(pair.getLast()));
  }

  private static Expr enclosed(String open, List<Expr> items, String close, String name) {
    List<Expr> parts = new ArrayList<>(List.of(Expr.Literal.text(open)));
    for (Expr item : items) {
      parts.addAll(parts.size() == 1 ? List.of(item) : List.of(Expr.Literal.text(", "), item));
    }
    parts.add(Expr.Literal.text(close));
    return Exprs.coerce(Functions.call("concat", parts), typeOf(name));
  }

  private static Vector print(Arguments in, boolean asKey) {
    DataType type = in.types().getFirst();
    ValueFormat format = ValueFormats.text(type.scalar(), in.zone());
    return in.toBytes(
        row -> {
          ByteSink out = new ByteSink();
          if (!type.isArray()) {
            print(type.kind(), format, in.vector(0), row, asKey, out);
            return out.toArray();
          }
          Vector elements = in.elements(0, row);
          out.writeByte('[');
          for (int i = 0; i < elements.size(); i++) {
            if (i > 0) {
              out.writeByte(',');
            }
            print(type.element().kind(), format, elements, i, false, out);
            in.grow(out.size());
          }
          out.writeByte(']');
          return out.toArray();
        });
  }

  private static void print(
      Kind kind, ValueFormat format, Vector values, int row, boolean asKey, ByteSink out) {
    if (values.isNull(row)) {
      out.write("null".getBytes(UTF_8));
      return;
    }
    ByteSink printed = new ByteSink();
    format.write(values, row, printed);
    byte[] text =
        switch (kind) {
          case BOOLEAN -> Boolean.toString(printed.array()[0] == 't').getBytes(UTF_8);
          case TIMESTAMP, TIMESTAMPTZ ->
              asIso(new String(printed.toArray(), UTF_8)).getBytes(UTF_8);
          default -> printed.toArray();
        };
    boolean isBare =
        kind == Kind.BOOLEAN
            || Types.isExact(kind)
            || Types.isJson(kind)
            || kind == Kind.DOUBLE && Double.isFinite(Doubles.get(values, row));
    if (isBare && !asKey) {
      out.write(text);
    } else {
      Json.quote(text, out);
    }
  }

  /** A timestamp gets a T before its time, and its offset gets minutes. */
  private static String asIso(String timestamp) {
    StringBuilder iso = new StringBuilder(timestamp);
    iso.setCharAt(timestamp.indexOf(' '), 'T');
    int end = timestamp.length() - (timestamp.endsWith(" BC") ? " BC".length() : 0);
    char sign = timestamp.charAt(end - "+00".length());
    return (sign == '+' || sign == '-' ? iso.insert(end, ":00") : iso).toString();
  }
}
