package io.isochron.catalog.state;

import io.isochron.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A sequence's definition. How far it has got is kept apart, in {@link Sequences}, since no
 * rollback takes that back.
 *
 * @param id never used again
 * @param counter the id of its counter. A restart or new options give it a new one, which a
 *     rollback can undo.
 * @param ownedBy the column with which it is dropped, if any
 */
public record Sequence(int id, String name, Options options, int counter, @Nullable Owner ownedBy) {
  /** A column, by the ids of its table and itself. */
  public record Owner(int table, int column) {}

  /** Which numbers a sequence gives. A session may take {@code cache} of them ahead. */
  public record Options(
      DataType type, long start, long increment, long min, long max, long cache, boolean cycles) {
    /** The bound that it moves towards. */
    public long end() {
      return increment > 0 ? max : min;
    }

    /** How many of so many wanted numbers, from one within the bounds on, come before the end. */
    public long available(long first, long wanted) {
      long steps = stepsBetween(first, end());
      return steps < wanted ? steps + 1 : wanted;
    }

    /** How often the increment fits between a number and a bound, up to the greatest long. */
    public long stepsBetween(long from, long bound) {
      if (increment > 0 ? from >= bound : from <= bound) {
        return 0;
      }
      long steps =
          increment > 0
              ? Long.divideUnsigned(bound - from, increment)
              : Long.divideUnsigned(from - bound, -increment);
      return steps < 0 ? Long.MAX_VALUE : steps;
    }
  }

  public Securable securable() {
    return new Securable(Securable.Kind.SEQUENCE, id);
  }

  public Sequence withOwner(@Nullable Owner owner) {
    return new Sequence(id, name, options, counter, owner);
  }

  public boolean belongsTo(int table) {
    return ownedBy != null && ownedBy.table() == table;
  }
}
