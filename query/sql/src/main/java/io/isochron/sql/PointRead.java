package io.isochron.sql;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.pgvalues.Utf8;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A query for some columns of the one row that has a given key. Thread-safe. */
public final class PointRead {
  /** What a column of the result holds. */
  public sealed interface Output {}

  /** A column outside the key. */
  public record Value(int id, DataType type) implements Output {}

  /** A column of the key, counting in the key's order from 0. */
  public record KeyPart(int position, DataType type) implements Output {}

  /** The BIGINT outputs that are not the table's own columns. */
  public enum Delta implements Output {
    READ_DELTA,
    SYS_FROM
  }

  private final TableRef table;
  private final @Nullable Expr delta;
  private final List<Expr> key;
  private final List<Output> outputs;
  private final List<Column> keyColumns;
  private final KeyCodec codec;
  private final int[] valueIds;

  /**
   * The delta, if one is named, and each part of the key are literals or parameters whose values
   * lie in a vector as those of the column do.
   */
  public PointRead(TableRef table, @Nullable Expr delta, List<Expr> key, List<Output> outputs) {
    this.table = table;
    this.delta = delta;
    this.key = key;
    this.outputs = outputs;
    keyColumns = table.schema().keyColumns();
    codec = table.schema().keyCodec();
    valueIds =
        outputs.stream()
            .filter(Value.class::isInstance)
            .mapToInt(output -> ((Value) output).id())
            .sorted()
            .distinct()
            .toArray();
  }

  /** Its period is CURRENT, or AS_OF_DELTA with an argument that {@link #delta} evaluates. */
  public TableRef table() {
    return table;
  }

  public List<Output> outputs() {
    return outputs;
  }

  /** The ids of the {@link Value} outputs, ascending. */
  public int[] valueIds() {
    return valueIds;
  }

  /** The delta that the query names, or nothing if it reads at the statement's. */
  public OptionalLong delta(IntFunction<Vector> parameters) {
    if (delta == null) {
      return OptionalLong.empty();
    }
    LongVector named = (LongVector) value(delta, parameters);
    if (named.isNull(0)) {
      throw SqlState.INVALID_PARAMETER.error("the delta to read at must not be NULL");
    }
    return OptionalLong.of(named.get(0));
  }

  /**
   * The key's columns as vectors of one row, or null if no row can have that key.
   *
   * @param parameters gives each parameter as a vector of one row
   */
  public Vector @Nullable [] keyParts(IntFunction<Vector> parameters) {
    Vector[] parts = new Vector[key.size()];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = value(key.get(i), parameters);
      if (parts[i].isNull(0) || !fits(parts[i], keyColumns.get(i).type())) {
        return null;
      }
    }
    return parts;
  }

  /** Encodes what {@link #keyParts} gave. */
  public byte[] encode(Vector[] keyParts) {
    return codec.encode(keyParts).get(0);
  }

  private static Vector value(Expr operand, IntFunction<Vector> parameters) {
    if (!(operand instanceof Expr.Parameter(int index, DataType type))) {
      return ((Expr.Literal) operand).toVector();
    }
    Vector given = parameters.apply(index);
    return type.kind() == DataType.Kind.CHAR && !given.isNull(0)
        ? BytesVector.of(Utf8.withoutPadding(((BytesVector) given).get(0)))
        : given;
  }

  private static boolean fits(Vector part, DataType type) {
    long value = part instanceof LongVector longs ? longs.get(0) : 0;
    return switch (type.kind()) {
      case SMALLINT -> value == (short) value;
      case INTEGER -> value == (int) value;
      default -> true;
    };
  }
}
