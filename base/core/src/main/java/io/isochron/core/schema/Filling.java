package io.isochron.core.schema;

import io.isochron.core.batch.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a table's rows got in a column as it was added. Later defaults leave it alone, and a change
 * of type converts it with the rows.
 *
 * @param value as {@link Backfill#valueOf} gives it; null for NULL, or if the rows share none
 */
public record Filling(Kind kind, byte @Nullable [] value) {
  public static final Filling DRAWN = new Filling(Kind.DRAWN, null);
  public static final Filling REPLACED = new Filling(Kind.REPLACED, null);

  /** Where the rows' values came from. */
  public enum Kind {
    /** All got one value. */
    SAME,
    /** Each drew its own, from a sequence or another volatile default. */
    DRAWN,
    /** All got one value, of which a change of type has left nothing. */
    REPLACED
  }

  /** Every row got a vector's first value. */
  public static Filling same(Vector value) {
    return new Filling(Kind.SAME, value.isNull(0) ? null : Backfill.valueOf(value));
  }

  /** The value, as a vector of one row. */
  public Vector vector(Column column) {
    if (value != null) {
      return new Backfill(column.id(), 0, value).vector();
    }
    Vector none = column.type().newVector(1);
    none.appendNull();
    return none;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Filling it && kind == it.kind && Arrays.equals(value, it.value);
  }

  @Override
  public int hashCode() {
    return 31 * kind.name().hashCode() + Arrays.hashCode(value);
  }
}
