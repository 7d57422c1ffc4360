package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Moments;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.value.ValueOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that take arguments of any type, NULL included, and return that of the first. */
enum GenericFunction implements Kernel {
  NULLIF,
  GREATEST,
  LEAST,
  CONCAT,
  CONCAT_WS;

  private static final Map<String, GenericFunction> NAMED =
      Stream.of(values()).collect(Collectors.toMap(GenericFunction::sqlName, it -> it));

  static @Nullable GenericFunction named(String name) {
    return NAMED.get(name);
  }

  private String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<Expr> coerce(List<Expr> arguments) {
    if (this == NULLIF ? arguments.size() != 2 : arguments.isEmpty()) {
      throw Signature.undefined(sqlName(), arguments);
    }
    return switch (this) {
      case NULLIF -> compared(arguments);
      case GREATEST, LEAST -> Exprs.unify(arguments, name());
      case CONCAT, CONCAT_WS -> ExprTrees.map(arguments, GenericFunction::printed);
    };
  }

  /** A REAL and a number of another type are compared as doubles. */
  private List<Expr> compared(List<Expr> arguments) {
    List<Expr> unified = Exprs.unify(arguments, name());
    boolean rounded =
        unified.getFirst().type().equals(DataType.REAL)
            && !arguments.stream()
                .allMatch(it -> it instanceof Expr.Untyped || it.type().equals(DataType.REAL));
    return rounded ? ExprTrees.map(arguments, it -> Exprs.coerce(it, DataType.DOUBLE)) : unified;
  }

  /** A cast spells a BOOLEAN out, but concat prints it as a result would be. */
  private static Expr printed(Expr value) {
    Expr text = Exprs.cast(Casts.padded(value), DataType.TEXT);
    return value.type().kind() == Kind.BOOLEAN
        ? Functions.call("left", text, Expr.Literal.of(DataType.INTEGER, 1))
        : text;
  }

  @Override
  public Vector apply(Arguments in) {
    return switch (this) {
      case NULLIF -> nullIfEqual(in);
      case GREATEST -> extreme(in, 1);
      case LEAST -> extreme(in, -1);
      case CONCAT -> in.toBytes(row -> joined(in, row, 0, Bytes.EMPTY));
      case CONCAT_WS ->
          in.build(
              (row, out) -> {
                if (in.vector(0).isNull(row)) {
                  out.appendNull();
                } else {
                  ((BytesVector) out).append(joined(in, row, 1, in.bytes(0).get(row)));
                }
              });
    };
  }

  private static Vector nullIfEqual(Arguments in) {
    ValueOrder order = ValueOrder.of(in.result());
    Vector value = in.vector(0);
    Vector other = in.vector(1);
    // A timestamp is compared with an instant as one, and stays what it is.
    Vector compared =
        in.result().kind() != Kind.TIMESTAMP || in.types().getLast().kind() == Kind.TIMESTAMP
            ? value
            : in.toLongs(
                row -> value.isNull(row) ? 0 : Moments.toInstant(in.integer(0, row), in.zone()));
    return in.build(
        (row, out) -> {
          if (value.isNull(row)
              || !other.isNull(row) && order.compare(compared, row, other, row) == 0) {
            out.appendNull();
          } else {
            out.append(value, row);
          }
        });
  }

  private static Vector extreme(Arguments in, int sign) {
    ValueOrder order = ValueOrder.of(in.result());
    return in.build(
        (row, out) -> {
          Vector best = in.vector(0);
          for (Vector next : in.rows().columns()) {
            if (!next.isNull(row)
                && (best.isNull(row) || sign * order.compare(next, row, best, row) > 0)) {
              best = next;
            }
          }
          out.append(best, row);
        });
  }

  private static byte[] joined(Arguments in, int row, int first, byte[] separator) {
    ByteSink out = new ByteSink();
    boolean any = false;
    for (int i = first; i < in.arity(); i++) {
      BytesVector part = in.bytes(i);
      if (!part.isNull(row)) {
        out.write(any ? separator : Bytes.EMPTY);
        out.write(part.data(), part.start(row), part.length(row));
        in.grow(out.size());
        any = true;
      }
    }
    return out.toArray();
  }
}
