package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Elements;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.SortBytes;
import io.isochron.executor.value.ValueOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that look for elements in arrays, and the one that splits text into an array. */
final class ArraySearches {
  private static final List<Kind> TWO_ARRAYS = List.of(Kind.ARRAY, Kind.ARRAY);
  private static final Expr ONE = Expr.Literal.of(DataType.INTEGER, 1);

  private ArraySearches() {}

  /** An element is passed as an array of one, so that it may be NULL. */
  static void addTo(Overloads table) {
    table.add("@>", TWO_ARRAYS, Kind.BOOLEAN, in -> holds(in, 0, true));
    table.add("<@", TWO_ARRAYS, Kind.BOOLEAN, in -> holds(in, 1, true));
    table.add("&&", TWO_ARRAYS, Kind.BOOLEAN, in -> holds(in, 0, false));
    table.add("array_position", TWO_ARRAYS, Kind.INTEGER, ArraySearches::position);
    table.add("array_remove", TWO_ARRAYS, Kind.ARRAY, ArraySearches::replace);
    table.add(
        "array_replace", Collections.nCopies(3, Kind.ARRAY), Kind.ARRAY, ArraySearches::replace);
    table.add("string_to_array", List.of(Kind.TEXT, Kind.ARRAY), Kind.ARRAY, ArraySearches::split);
  }

  /** Null if the call is of none of these. */
  static @Nullable Expr call(String name, List<Expr> given) {
    int count = given.size();
    if (name.equals("string_to_array") && count == 2) {
      return new Expr.Call(
          name, List.of(text(name, given, 0), alone(text(name, given, 1))), DataType.TEXT.array());
    } else if (given.stream().noneMatch(it -> it.type().isArray())) {
      return null;
    }
    Expr first = given.getFirst();
    return switch (name + "/" + count) {
      case "@>/2", "<@/2", "&&/2" -> new Expr.Call(name, alike(name, given), DataType.BOOLEAN);
      case "array_append/2" -> Functions.call("array_cat", first, alone(given.getLast(), first));
      case "array_prepend/2" ->
          Functions.call("array_cat", alone(first, given.getLast()), given.getLast());
      case "array_lower/2", "array_ndims/1" -> {
        Expr length = Functions.call("array_length", first, count == 2 ? given.getLast() : ONE);
        yield Exprs.when(List.of(new Expr.IsNull(length)), List.of(Exprs.untyped(null)), ONE);
      }
      case "array_position/2", "array_remove/2", "array_replace/3" -> {
        List<Expr> arrays = new ArrayList<>(List.of(first));
        given.subList(1, count).forEach(it -> arrays.add(alone(it, first)));
        List<Expr> alike = alike(name, arrays);
        yield new Expr.Call(
            name,
            alike,
            name.equals("array_position") ? DataType.INTEGER : alike.getFirst().type());
      }
      default -> null;
    };
  }

  private static Expr text(String name, List<Expr> given, int index) {
    if (!Types.isText(given.get(index).type().kind())) {
      throw Signature.undefined(name, given);
    }
    return Exprs.coerce(given.get(index), DataType.TEXT);
  }

  private static Expr alone(Expr element) {
    return Functions.call("array", element);
  }

  private static Expr alone(Expr element, Expr array) {
    return alone(
        element instanceof Expr.Untyped
            ? Exprs.coerce(element, array.type().scalar().unlimited())
            : element);
  }

  private static List<Expr> alike(String name, List<Expr> arrays) {
    List<Expr> alike = Exprs.unify(arrays, name);
    Types.requireEquality(alike.getFirst().type());
    return alike;
  }

  /** Whether one argument has all, or else any, of the other's elements. It has no NULL. */
  private static Vector holds(Arguments in, int holder, boolean all) {
    SortBytes bytes = SortBytes.of(in.types().getFirst().element());
    return in.toBooleans(
        row -> {
          Set<ByteBuffer> held = new HashSet<>(keys(in.elements(holder, row), bytes));
          held.remove(ByteBuffer.allocate(0));
          List<ByteBuffer> sought = keys(in.elements(1 - holder, row), bytes);
          return all ? held.containsAll(sought) : !Collections.disjoint(held, sought);
        });
  }

  /** For each element, bytes that are equal only if the elements are. NULL has none. */
  private static List<ByteBuffer> keys(Vector elements, SortBytes bytes) {
    List<ByteBuffer> keys = new ArrayList<>(elements.size());
    ByteSink all = new ByteSink();
    for (int i = 0; i < elements.size(); i++) {
      int start = all.size();
      if (!elements.isNull(i)) {
        bytes.write(elements, i, all);
      }
      keys.add(ByteBuffer.wrap(all.array(), start, all.size() - start));
    }
    return keys;
  }

  private static boolean isSought(Vector elements, int index, Vector sought, ValueOrder order) {
    return elements.isNull(index) || sought.isNull(0)
        ? elements.isNull(index) && sought.isNull(0)
        : order.compare(elements, index, sought, 0) == 0;
  }

  private static Vector position(Arguments in) {
    ValueOrder order = ValueOrder.of(in.types().getFirst().element());
    return in.build(
        (row, out) -> {
          Vector elements = in.elements(0, row);
          Vector sought = in.elements(1, row);
          IntStream.range(0, elements.size())
              .filter(i -> isSought(elements, i, sought, order))
              .findFirst()
              .ifPresentOrElse(i -> ((LongVector) out).append(i + 1L), out::appendNull);
        });
  }

  private static Vector replace(Arguments in) {
    ValueOrder order = ValueOrder.of(in.result().element());
    return in.toBytes(
        row -> {
          Vector elements = in.elements(0, row);
          Vector sought = in.elements(1, row);
          ByteSink out = new ByteSink();
          for (int i = 0; i < elements.size(); i++) {
            if (!isSought(elements, i, sought, order)) {
              Elements.write(elements, i, out);
            } else if (in.arity() == 3) {
              out.write(in.bytes(2).get(row));
              in.grow(out.size());
            }
          }
          return out.toArray();
        });
  }

  /** A NULL separator splits between all characters, and an empty one nowhere. */
  private static Vector split(Arguments in) {
    return in.toBytes(
        row -> {
          String text = in.text(0, row);
          BytesVector given = (BytesVector) in.elements(1, row);
          String separator = new String(given.get(0), UTF_8);
          in.grow((long) ArrayFunctions.UNPACKED_COPIES * text.length());
          Stream<String> parts =
              text.isEmpty() || given.isNull(0)
                  ? text.codePoints().mapToObj(Character::toString)
                  : separator.isEmpty()
                      ? Stream.of(text)
                      : Stream.of(text.split(Pattern.quote(separator), -1));
          BytesVector elements = new BytesVector(0);
          parts.forEach(part -> elements.append(part.getBytes(UTF_8)));
          return Elements.pack(elements);
        });
  }
}
