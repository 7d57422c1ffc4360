package io.isochron.executor.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression over the columns of one row.
 *
 * <p>Make leaves directly, and everything else with {@link Exprs} and {@code Functions}, which add
 * the casts and decide the types as PostgreSQL does. The executor trusts those types.
 */
public sealed interface Expr {
  DataType type();

  /** An expression whose type is always BOOLEAN. */
  sealed interface Condition extends Expr {
    @Override
    default DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** A column of the input, counting from 0. */
  record Input(int index, DataType type) implements Expr {}

  /** A constant: the bytes of a value, or the eight little-endian bytes of a long; null is NULL. */
  record Literal(DataType type, byte @Nullable [] value) implements Expr {
    public static final Literal TRUE = of(DataType.BOOLEAN, 1);
    public static final Literal FALSE = of(DataType.BOOLEAN, 0);

    /** A value of a type that lies in a long. */
    public static Literal of(DataType type, long value) {
      byte[] bytes = new byte[Long.BYTES];
      Bytes.setLong(bytes, 0, value);
      return new Literal(type, bytes);
    }

    public static Literal of(DataType type, Vector vector, int row) {
      if (vector.isNull(row)) {
        return new Literal(type, null);
      }
      return switch (vector) {
        case LongVector longs -> of(type, longs.get(row));
        case BytesVector strings -> new Literal(type, strings.get(row));
      };
    }

    public static Literal text(String text) {
      return new Literal(DataType.TEXT, text.getBytes(UTF_8));
    }

    /** A DECIMAL with just the digits that the value has. */
    public static Literal decimal(BigDecimal value) {
      int scale = Math.max(value.scale(), 0);
      DataType type = Types.decimal(Math.max(value.precision() - value.scale(), 0), scale);
      Vector vector = type.newVector(1);
      Decimals.append(type, value, vector);
      return of(type, vector, 0);
    }

    /** The value as a vector of one row. */
    public Vector toVector() {
      if (value == null) {
        Vector vector = type.newVector(1);
        vector.appendNull();
        return vector;
      }
      return type.holdsBytes()
          ? BytesVector.of(value)
          : LongVector.filled(Bytes.getLong(value, 0), 1);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Literal that
          && type.equals(that.type)
          && Arrays.equals(value, that.value);
    }

    @Override
    public int hashCode() {
      return 31 * type.hashCode() + Arrays.hashCode(value);
    }
  }

  /** A parameter of the statement, counting from 0. Its value must have exactly this type. */
  record Parameter(int index, DataType type) implements Expr {}

  /**
   * A quoted string, a bare NULL or a parameter that takes its type from where it is used, like
   * PostgreSQL's {@code unknown}. It stays TEXT if nothing decides.
   *
   * @param text a {@link Literal} or a {@link Parameter}, of type TEXT. Once a type is decided, a
   *     literal is cast to it, and a parameter is replaced by one of that type.
   * @param zone the id of the time zone in which a literal was written, if that is known
   * @param zoneInDoubt the writer's zone was not stored, so only a literal with an offset has a
   *     meaning
   */
  record Untyped(Expr text, @Nullable String zone, boolean zoneInDoubt) implements Expr {
    public Untyped(Expr text) {
      this(text, null, false);
    }

    @Override
    public DataType type() {
      return DataType.TEXT;
    }
  }

  /** A conversion. An explicit one cuts text that is too long; any other refuses it. */
  record Cast(Expr operand, DataType type, boolean explicit) implements Expr {}

  /** A function or operator of the function table. */
  record Call(String name, List<Expr> arguments, DataType type) implements Expr {}

  /** Compares two values of one type. */
  record Compare(Comparison comparison, Expr left, Expr right) implements Condition {}

  /** Whether a value equals one of the candidates, which have its type. */
  record In(Expr operand, List<Expr> candidates) implements Condition {}

  /** True for each value in a Bloom filter, and for a few others. Only the executor makes it. */
  record MayBeIn(Expr operand, byte[] filter) implements Condition {}

  /**
   * The value that a small table has for some keys, or NULL. Only the executor makes it.
   *
   * @param entries a packed batch of the keys, distinct and not NULL, and then the values
   */
  record Mapped(List<Expr> keys, byte[] entries, DataType type) implements Expr {}

  record IsNull(Expr operand) implements Condition {}

  /** Whether computing a value raises an error about the row's data. Only the planner makes it. */
  record Fails(Expr operand) implements Condition {}

  /** Raises an error for any row that reaches it. It stands for a subquery that has failed. */
  record Raise(SqlState state, String message, DataType type) implements Expr {}

  record Not(Expr operand) implements Condition {}

  /** Evaluates its operands in order, each only for the rows that are not yet false. */
  record And(List<Expr> operands) implements Condition {}

  /** Evaluates its operands in order, each only for the rows that are not yet true. */
  record Or(List<Expr> operands) implements Condition {}

  /** Gives each row the result of its first true condition, and evaluates no other result. */
  record Case(List<Expr> conditions, List<Expr> results, Expr otherwise) implements Expr {
    @Override
    public DataType type() {
      return otherwise.type();
    }
  }

  /** Gives each row its first operand that is not NULL, and evaluates no later one. */
  record Coalesce(List<Expr> operands) implements Expr {
    @Override
    public DataType type() {
      return operands.getFirst().type();
    }
  }

  /**
   * A function that the gateway answers, such as {@code read_delta()} or {@code now()}. One without
   * arguments is asked once for each statement; any other is asked for every row.
   */
  record SessionCall(String name, List<Expr> arguments, DataType type) implements Expr {}

  /**
   * The only value of a plan of one column: NULL if it has no row, and an error if it has two.
   *
   * <p>It runs once for each distinct row of arguments, so a join is far faster where one will do.
   * For EXISTS, see {@link Exprs#exists}.
   *
   * @param arguments what the plan's {@link Outer} expressions stand for
   */
  record Subquery(Plan plan, List<Expr> arguments) implements Expr {
    @Override
    public DataType type() {
      return plan.types().getFirst();
    }
  }

  /** An argument of the nearest enclosing {@link Subquery}. */
  record Outer(int index, DataType type) implements Expr {}

  /**
   * Whether a value, NULL included, hashes into a range of buckets. Only the executor makes it.
   *
   * @param asKey whether its bucket is the shard that it would have as the key of a table
   */
  record InBuckets(Expr operand, boolean asKey, int from, int to) implements Condition {
    public static final int COUNT = 64;
  }
}
