package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.ARRAY;
import static io.isochron.core.schema.DataType.Kind.BOOLEAN;
import static io.isochron.core.schema.DataType.Kind.INTEGER;
import static io.isochron.core.schema.DataType.Kind.JSONB;
import static io.isochron.core.schema.DataType.Kind.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The functions and operators that make one JSONB value of another. */
final class JsonEdits {
  /** What happens at the end of a path. */
  private enum Action {
    DELETE,
    REPLACE,
    REPLACE_OR_ADD,
    INSERT_BEFORE,
    INSERT_AFTER
  }

  /** An action with the value that it puts in, and the path that leads to its place. */
  private record Edit(Arguments in, Action action, Json value, BytesVector path) {
    Json applyTo(Json whole, int step) {
      if (step == path.size()) {
        return whole;
      } else if (path.isNull(step)) {
        throw SqlState.NULL_NOT_ALLOWED.error(
            "path element at position " + (step + 1) + " is null");
      }
      in.allowance().spend(whole.byteSize());
      return whole.isScalar()
          ? whole
          : whole.kind() == Json.Kind.ARRAY ? inArray(whole, step) : inObject(whole, step);
    }

    private Json inObject(Json object, int step) {
      byte[] key = path.get(step);
      Json old = object.field(key);
      if (step + 1 < path.size()) {
        return old == null ? object : with(object, key, applyTo(old, step + 1));
      } else if (old != null && inserts()) {
        throw SqlState.INVALID_PARAMETER.error("cannot replace existing key; use jsonb_set");
      }
      return action == Action.DELETE
          ? without(object, List.of(key))
          : old == null && action == Action.REPLACE ? object : with(object, key, value);
    }

    private boolean inserts() {
      return action == Action.INSERT_BEFORE || action == Action.INSERT_AFTER;
    }

    private Json inArray(Json array, int step) {
      Integer given = JsonReads.index(path.get(step));
      if (given == null) {
        throw SqlState.INVALID_TEXT.error(
            "path element at position " + (step + 1) + " is not an integer");
      }
      List<Json> elements = array.elements();
      int index = given < 0 ? given + elements.size() : given;
      boolean isLast = step + 1 == path.size();
      if (index < 0 || index >= elements.size()) {
        if (isLast && (inserts() || action == Action.REPLACE_OR_ADD)) {
          elements.add(index < 0 ? 0 : elements.size(), value);
        }
      } else if (!isLast) {
        elements.set(index, applyTo(elements.get(index), step + 1));
      } else if (inserts()) {
        elements.add(action == Action.INSERT_AFTER ? index + 1 : index, value);
      } else if (action == Action.DELETE) {
        elements.remove(index);
      } else {
        elements.set(index, value);
      }
      return Json.array(elements);
    }
  }

  private JsonEdits() {}

  static void addTo(Overloads table) {
    table.add(
        "|| jsonb_concat",
        List.of(JSONB, JSONB),
        JSONB,
        in -> each(in, row -> joined(in.json(0, row), in.json(1, row))));
    table.add(
        "-",
        List.of(JSONB, TEXT),
        JSONB,
        in -> each(in, row -> without(container(in, row), List.of(in.bytes(1).get(row)))));
    table.add(
        "-",
        List.of(JSONB, ARRAY),
        JSONB,
        in -> each(in, row -> without(container(in, row), JsonReads.keys(in, row).toList())));
    table.add("-", List.of(JSONB, INTEGER), JSONB, in -> each(in, row -> withoutElement(in, row)));
    table.add("#-", List.of(JSONB, ARRAY), JSONB, in -> edit(in, _ -> Action.DELETE));
    table.add(
        "jsonb_set",
        List.of(JSONB, ARRAY, JSONB),
        JSONB,
        in -> edit(in, _ -> Action.REPLACE_OR_ADD));
    table.add(
        "jsonb_set",
        List.of(JSONB, ARRAY, JSONB, BOOLEAN),
        JSONB,
        in -> edit(in, row -> in.integer(3, row) != 0 ? Action.REPLACE_OR_ADD : Action.REPLACE));
    table.add(
        "jsonb_insert",
        List.of(JSONB, ARRAY, JSONB),
        JSONB,
        in -> edit(in, _ -> Action.INSERT_BEFORE));
    table.add(
        "jsonb_insert",
        List.of(JSONB, ARRAY, JSONB, BOOLEAN),
        JSONB,
        in ->
            edit(in, row -> in.integer(3, row) != 0 ? Action.INSERT_AFTER : Action.INSERT_BEFORE));
    table.add(
        "jsonb_strip_nulls",
        List.of(JSONB),
        JSONB,
        in -> each(in, row -> withoutNulls(in, in.json(0, row))));
    table.add(
        "jsonb_pretty",
        List.of(JSONB),
        TEXT,
        in ->
            in.toTexts(
                row -> {
                  StringBuilder out = new StringBuilder();
                  indent(in, in.json(0, row), "\n", out);
                  return out.toString();
                }));
  }

  private static Vector each(Arguments in, IntFunction<Json> value) {
    return in.build((row, out) -> value.apply(row).appendTo(out));
  }

  /** A value put into another may nest too deeply, which reading the result again finds. */
  private static Vector edit(Arguments in, IntFunction<Action> action) {
    Vector edited =
        each(
            in,
            row ->
                new Edit(
                        in,
                        action.apply(row),
                        in.json(in.arity() > 2 ? 2 : 0, row),
                        JsonReads.texts(in, row))
                    .applyTo(container(in, row), 0));
    return Casts.convert(in, edited, DataType.TEXT, DataType.JSON, false);
  }

  private static Json container(Arguments in, int row) {
    Json value = in.json(0, row);
    if (value.isScalar()) {
      throw SqlState.INVALID_PARAMETER.error("cannot change a part of a scalar");
    }
    return value;
  }

  private static Json joined(Json one, Json other) {
    return one.kind() == Json.Kind.OBJECT && other.kind() == Json.Kind.OBJECT
        ? Json.object(Stream.of(one, other).flatMap(it -> it.members().stream()).toList())
        : Json.array(
            Stream.of(one, other)
                .flatMap(
                    it -> it.kind() == Json.Kind.ARRAY ? it.elements().stream() : Stream.of(it))
                .toList());
  }

  private static Json with(Json object, byte[] key, Json value) {
    List<Json.Member> members = object.members();
    members.add(new Json.Member(Json.string(key), value));
    return Json.object(members);
  }

  private static Json without(Json whole, List<byte[]> keys) {
    Set<byte[]> unwanted = new TreeSet<>(Arrays::compare);
    unwanted.addAll(keys);
    return whole.kind() == Json.Kind.OBJECT
        ? Json.object(
            whole.members().stream().filter(it -> !unwanted.contains(it.key().asText())).toList())
        : Json.array(
            whole.elements().stream()
                .filter(it -> it.kind() != Json.Kind.STRING || !unwanted.contains(it.asText()))
                .toList());
  }

  private static Json withoutElement(Arguments in, int row) {
    Json array = container(in, row);
    if (array.kind() == Json.Kind.OBJECT) {
      throw SqlState.INVALID_PARAMETER.error("cannot delete from object using integer index");
    }
    BytesVector path = BytesVector.of(Long.toString(in.integer(1, row)).getBytes(UTF_8));
    return new Edit(in, Action.DELETE, array, path).applyTo(array, 0);
  }

  private static Json withoutNulls(Arguments in, Json value) {
    in.allowance().spend(value.byteSize());
    if (value.kind() == Json.Kind.OBJECT) {
      List<Json.Member> members = value.members();
      members.removeIf(it -> it.value().kind() == Json.Kind.NULL);
      members.replaceAll(it -> new Json.Member(it.key(), withoutNulls(in, it.value())));
      return Json.object(members);
    }
    List<Json> elements = value.elements();
    elements.replaceAll(it -> withoutNulls(in, it));
    return value.isScalar() ? value : Json.array(elements);
  }

  /** The line break has the blanks of the value's own level after it. */
  private static void indent(Arguments in, Json value, String lineBreak, StringBuilder out) {
    in.grow(out.length());
    in.allowance().spend(value.byteSize());
    if (value.isScalar()) {
      out.append(value);
      return;
    }
    String inner = lineBreak + "    ";
    out.append(value.kind() == Json.Kind.ARRAY ? '[' : '{');
    int first = out.length();
    for (Json element : value.elements()) {
      indent(in, element, inner, out.append(out.length() > first ? "," : "").append(inner));
    }
    for (Json.Member member : value.members()) {
      out.append(out.length() > first ? "," : "").append(inner).append(member.key()).append(": ");
      indent(in, member.value(), inner, out);
    }
    out.append(lineBreak).append(value.kind() == Json.Kind.ARRAY ? ']' : '}');
  }
}
