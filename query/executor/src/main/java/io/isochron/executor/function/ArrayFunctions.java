package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.rows.Selection;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that make arrays and take them apart. They all see NULLs. */
public enum ArrayFunctions implements Kernel {
  /** {@code ARRAY[...]}, of at least one element. */
  ARRAY,
  ARRAY_CAT,
  CARDINALITY,
  ARRAY_LENGTH,
  ARRAY_UPPER,
  ARRAY_TO_STRING;

  /** The name of {@code array[index]}. Like {@link #any}, it has an evaluator and no kernel. */
  public static final String SUBSCRIPT = "[]";

  /** How many times its size an array takes while it is taken apart and converted or sorted. */
  public static final int UNPACKED_COPIES = 6;

  private static final String ANY = " any";

  static @Nullable ArrayFunctions named(String name) {
    return Stream.of(values()).filter(it -> it.sqlName().equals(name)).findAny().orElse(null);
  }

  private String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** {@code value = ANY (array)}, or the like with another comparison. */
  public static Expr any(Comparison comparison, Expr value, Expr array) {
    if (!(array instanceof Expr.Untyped) && !array.type().isArray()) {
      throw SqlState.WRONG_OBJECT_TYPE.error("op ANY/ALL (array) requires array on right side");
    }
    // It stands for an element, so it must not be read as an instant, as one with a zone would be.
    Expr sample =
        array instanceof Expr.Untyped untyped
            ? new Expr.Untyped(untyped.text())
            : new Expr.Input(0, array.type().element());
    Expr left = ((Expr.Compare) Exprs.compare(comparison, value, sample)).left();
    DataType type = DataType.arrayOf(left.type());
    boolean unpadded =
        value.type().kind() == DataType.Kind.CHAR
            && (array instanceof Expr.Untyped || sample.type().kind() == DataType.Kind.VARCHAR);
    Expr elements = unpadded ? Exprs.coerce(array, DataType.BPCHAR.array()) : array;
    List<Expr> arguments =
        List.of(
            Exprs.coerce(sample.type().kind() == DataType.Kind.CHAR ? left : value, type.element()),
            Exprs.coerce(elements, type));
    return new Expr.Call(comparison.name() + ANY, arguments, DataType.BOOLEAN);
  }

  /** The comparison of a call that {@link #any} made; null for any other call. */
  public static @Nullable Comparison comparisonOf(Expr.Call call) {
    return call.name().endsWith(ANY) ? Comparison.valueOf(call.name().replace(ANY, "")) : null;
  }

  public static Expr subscript(Expr array, Expr index) {
    if (array.type().equals(DataType.INT2VECTOR)) {
      Expr zero = Expr.Literal.of(DataType.INTEGER, 0);
      Expr next = Functions.call("+", index, Expr.Literal.of(DataType.INTEGER, 1));
      Expr field = Functions.call("nullif", Functions.call("greatest", next, zero), zero);
      Expr digits = Functions.call("split_part", array, Expr.Literal.text(" "), field);
      return Exprs.cast(Functions.call("nullif", digits, Expr.Literal.text("")), DataType.SMALLINT);
    }
    if (array.type().equals(DataType.JSONB)) {
      return Functions.call("#>", array, Functions.call("array", Exprs.cast(index, DataType.TEXT)));
    }
    if (!array.type().isArray()) {
      throw SqlState.TYPE_MISMATCH.error("cannot subscript type " + array.type());
    }
    Expr position = Exprs.assign(index, DataType.INTEGER, "array subscript");
    return new Expr.Call(SUBSCRIPT, List.of(array, position), array.type().element());
  }

  Expr call(List<Expr> given) {
    if (this == ARRAY && !given.isEmpty()) {
      DataType type = DataType.arrayOf(Exprs.unify(given, name()).getFirst().type());
      return new Expr.Call(
          sqlName(), ExprTrees.map(given, it -> Exprs.coerce(it, type.element())), type);
    }
    List<Expr> arguments = this == ARRAY_CAT && given.size() == 2 ? concatenated(given) : given;
    if (arguments.size() != (this == CARDINALITY ? 1 : 2)
        || !arguments.getFirst().type().isArray()) {
      throw Signature.undefined(sqlName(), given);
    }
    Expr array = arguments.getFirst();
    Expr last = arguments.getLast();
    return switch (this) {
      case ARRAY, ARRAY_CAT -> new Expr.Call(sqlName(), arguments, array.type());
      case CARDINALITY -> new Expr.Call(sqlName(), arguments, DataType.INTEGER);
      case ARRAY_LENGTH, ARRAY_UPPER ->
          new Expr.Call(
              sqlName(),
              List.of(array, Exprs.assign(last, DataType.INTEGER, "dimension")),
              DataType.INTEGER);
      case ARRAY_TO_STRING ->
          new Expr.Call(
              sqlName(), List.of(array, Exprs.coerce(last, DataType.TEXT)), DataType.TEXT);
    };
  }

  /** One side may be an element. */
  private static List<Expr> concatenated(List<Expr> sides) {
    return Exprs.unify(
        ExprTrees.map(
            sides,
            it -> it instanceof Expr.Untyped || it.type().isArray() ? it : ARRAY.call(List.of(it))),
        "||");
  }

  @Override
  public Vector apply(Arguments in) {
    return in.build(
        (row, out) -> {
          long nulls = Stream.of(in.rows().columns()).filter(it -> it.isNull(row)).count();
          if (this != ARRAY && nulls > (this == ARRAY_CAT ? 1 : 0)) {
            out.appendNull();
          } else if (out instanceof BytesVector values) {
            ByteSink value = new ByteSink();
            write(in, row, value);
            values.append(value.array(), 0, value.size());
          } else {
            int count = in.elements(0, row).size();
            if (this == CARDINALITY || count > 0 && in.integer(1, row) == 1) {
              ((LongVector) out).append(count);
            } else {
              out.appendNull();
            }
          }
        });
  }

  private void write(Arguments in, int row, ByteSink out) {
    if (this == ARRAY_TO_STRING) {
      ValueFormat format = ValueFormats.text(in.types().getFirst().element(), in.zone());
      Vector values = in.elements(0, row);
      byte[] separator = Bytes.EMPTY;
      for (int i = 0; i < values.size(); i++) {
        if (!values.isNull(i)) {
          out.write(separator);
          format.write(values, i, out);
          in.grow(out.size());
          separator = in.bytes(1).get(row);
        }
      }
      return;
    }
    for (Vector argument : in.rows().columns()) {
      if (this == ARRAY) {
        Elements.write(argument, row, out);
      } else if (!argument.isNull(row)) {
        out.write(((BytesVector) argument).get(row));
      }
      in.grow(out.size());
    }
  }

  /** Converts the elements of one array, NULLs apart. */
  static byte[] convert(Arguments in, int row, boolean explicit) {
    DataType from = in.types().getFirst().element();
    DataType to = in.result().element();

    Vector values = in.elements(0, row);
    Selection present = new Selection(values.size());
    present.keep(i -> !values.isNull(present.get(i)));
    return Elements.pack(present.spread(Casts.convert(in, present.of(values), from, to, explicit)));
  }
}
