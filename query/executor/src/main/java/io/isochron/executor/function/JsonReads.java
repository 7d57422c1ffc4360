package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.ARRAY;
import static io.isochron.core.schema.DataType.Kind.BOOLEAN;
import static io.isochron.core.schema.DataType.Kind.INTEGER;
import static io.isochron.core.schema.DataType.Kind.JSON;
import static io.isochron.core.schema.DataType.Kind.JSONB;
import static io.isochron.core.schema.DataType.Kind.TEXT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Elements;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Types;
import io.isochron.pgvalues.Json;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions and operators that look into JSON and JSONB. */
public final class JsonReads {
  /** Finds a part of one row's first argument. */
  @FunctionalInterface
  private interface Finder {
    @Nullable Json find(Arguments in, int row);
  }

  private static final Pattern SET_RETURNING =
      Pattern.compile("jsonb?_((array_elements|each)(_text)?|object_keys)");

  private JsonReads() {}

  static void addTo(Overloads table) {
    for (Kind kind : List.of(JSONB, JSON)) {
      String prefix = Types.unlimited(kind) + "_";
      addFinder(
          table,
          "->",
          kind,
          TEXT,
          (in, row) -> Json.at(in.vector(0), row).field(in.bytes(1).get(row)));
      addFinder(table, "->", kind, INTEGER, JsonReads::element);
      addFinder(table, "#>", kind, ARRAY, JsonReads::atPath);
      table.add(
          prefix + "typeof",
          List.of(kind),
          TEXT,
          in -> in.toTexts(row -> name(in.json(0, row).kind())));
      table.add(
          prefix + "array_length",
          List.of(kind),
          INTEGER,
          in -> in.toLongs(row -> elements(in.json(0, row)).size()));
      addColumn(
          table,
          prefix + "object_keys.key " + prefix + "each.key " + prefix + "each_text.key",
          kind,
          TEXT,
          it -> members(it).map(Json.Member::key).toList());
      for (Kind result : List.of(kind, TEXT)) {
        String suffix = result == TEXT ? "_text.value" : ".value";
        addColumn(table, prefix + "array_elements" + suffix, kind, result, JsonReads::elements);
        addColumn(
            table,
            prefix + "each" + suffix,
            kind,
            result,
            it -> members(it).map(Json.Member::value).toList());
      }
    }
    table.add(
        "@> jsonb_contains",
        List.of(JSONB, JSONB),
        BOOLEAN,
        in -> in.toBooleans(row -> containsAtTop(in, in.json(0, row), in.json(1, row))));
    table.add(
        "<@ jsonb_contained",
        List.of(JSONB, JSONB),
        BOOLEAN,
        in -> in.toBooleans(row -> containsAtTop(in, in.json(1, row), in.json(0, row))));
    table.add(
        "? jsonb_exists",
        List.of(JSONB, TEXT),
        BOOLEAN,
        in -> in.toBooleans(row -> has(in, in.json(0, row), in.bytes(1).get(row))));
    table.add(
        "?| jsonb_exists_any",
        List.of(JSONB, ARRAY),
        BOOLEAN,
        in -> in.toBooleans(row -> keys(in, row).anyMatch(key -> has(in, in.json(0, row), key))));
    table.add(
        "?& jsonb_exists_all",
        List.of(JSONB, ARRAY),
        BOOLEAN,
        in -> in.toBooleans(row -> keys(in, row).allMatch(key -> has(in, in.json(0, row), key))));
  }

  /** Whether a function gives a row for each element or member. */
  public static boolean returnsSet(String name) {
    return SET_RETURNING.matcher(name).matches();
  }

  /** The columns of such a function, in order and by name, each as an array. */
  public static SequencedMap<String, Expr> columns(String name, List<Expr> arguments) {
    SequencedMap<String, Expr> columns = new LinkedHashMap<>();
    if (!name.contains("elements")) {
      columns.put(name.contains("each") ? "key" : name, Functions.call(name + ".key", arguments));
    }
    if (!name.endsWith("keys")) {
      columns.put("value", Functions.call(name + ".value", arguments));
    }
    return columns;
  }

  /** Adds an operator, and the one with another {@code >} that gives text. */
  private static void addFinder(
      Overloads table, String name, Kind kind, Kind argument, Finder finder) {
    Kernel kernel =
        in -> in.build((row, out) -> append(finder.find(in, row), in.result().kind(), out));
    table.add(name, List.of(kind, argument), kind, kernel);
    table.add(name + ">", List.of(kind, argument), TEXT, kernel);
  }

  private static void addColumn(
      Overloads table, String names, Kind kind, Kind result, Function<Json, List<Json>> parts) {
    table.add(
        names,
        Signature.of(Types.unlimited(result).array(), kind),
        in ->
            in.toBytes(
                row -> {
                  Vector values = new BytesVector(0);
                  parts.apply(in.json(0, row)).forEach(part -> append(part, result, values));
                  return Elements.pack(values);
                }));
  }

  private static void append(@Nullable Json value, Kind result, Vector out) {
    if (value == null || result == TEXT && value.kind() == Json.Kind.NULL) {
      out.appendNull();
    } else if (result == TEXT && value.kind() == Json.Kind.STRING) {
      ((BytesVector) out).append(value.asText());
    } else {
      value.appendTo(out);
    }
  }

  private static String name(Json.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static Json require(Json.Kind wanted, Json value) {
    if (value.kind() != wanted) {
      throw SqlState.INVALID_PARAMETER.error(
          "a JSON %s is needed here, but the value's type is %s"
              .formatted(name(wanted), name(value.kind())));
    }
    return value;
  }

  private static List<Json> elements(Json array) {
    return require(Json.Kind.ARRAY, array).elements();
  }

  private static Stream<Json.Member> members(Json object) {
    return require(Json.Kind.OBJECT, object).members().stream();
  }

  /** The elements of the second argument, which must be an array of text. */
  static BytesVector texts(Arguments in, int row) {
    if (!Types.isText(in.types().get(1).element().kind())) {
      throw SqlState.UNDEFINED_FUNCTION.error(
          "keys and paths are given as text[], not as " + in.types().get(1));
    }
    return (BytesVector) in.elements(1, row);
  }

  /** The same, less NULLs. */
  static Stream<byte[]> keys(Arguments in, int row) {
    BytesVector keys = texts(in, row);
    return IntStream.range(0, keys.size()).filter(i -> !keys.isNull(i)).mapToObj(keys::get);
  }

  /** A JSONB scalar is its own only element. */
  private static @Nullable Json element(Arguments in, int row) {
    Json value = in.json(0, row);
    boolean isAlone = value.isScalar() && in.types().getFirst().kind() == JSONB;
    return (isAlone ? Json.array(List.of(value)) : value).element(in.integer(1, row));
  }

  private static @Nullable Json atPath(Arguments in, int row) {
    Json value = in.json(0, row);
    BytesVector path = texts(in, row);
    for (int i = 0; i < path.size() && value != null; i++) {
      if (path.isNull(i)) {
        return null;
      }
      in.allowance().spend(value.byteSize());
      Integer index = value.kind() == Json.Kind.ARRAY ? index(path.get(i)) : null;
      value = index == null ? value.field(path.get(i)) : value.element(index);
    }
    return value;
  }

  /** A step of a path as the index of an element, if it is one. */
  static @Nullable Integer index(byte[] step) {
    try {
      return Integer.valueOf(new String(step, ISO_8859_1).stripLeading());
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private static boolean has(Arguments in, Json value, byte[] key) {
    in.allowance().spend(value.byteSize());
    return switch (value.kind()) {
      case OBJECT -> value.field(key) != null;
      case ARRAY -> value.elements().stream().anyMatch(it -> isString(it, key));
      default -> isString(value, key);
    };
  }

  private static boolean isString(Json value, byte[] content) {
    return value.kind() == Json.Kind.STRING && Arrays.equals(value.asText(), content);
  }

  /** Only at the top does an array contain a bare scalar. */
  private static boolean containsAtTop(Arguments in, Json whole, Json part) {
    return contains(
        in,
        whole,
        whole.kind() == Json.Kind.ARRAY && part.isScalar() ? Json.array(List.of(part)) : part);
  }

  private static boolean contains(Arguments in, @Nullable Json whole, Json part) {
    if (whole == null || whole.kind() != part.kind()) {
      return false;
    }
    if (part.isScalar()) {
      return part.isSpeltAs(whole)
          || part.kind() == Json.Kind.NUMBER && whole.number().compareTo(part.number()) == 0;
    }
    for (Json.Member member : part.members()) {
      in.allowance().spend(whole.byteSize());
      if (!contains(in, whole.field(member.key().asText()), member.value())) {
        return false;
      }
    }
    List<Json> held = whole.elements();
    for (Json element : part.elements()) {
      in.allowance().spend(whole.byteSize());
      int place = 0;
      while (place < held.size() && !contains(in, held.get(place), element)) {
        place++;
      }
      if (place == held.size()) {
        return false;
      }
    }
    return true;
  }
}
