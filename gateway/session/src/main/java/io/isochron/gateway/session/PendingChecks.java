package io.isochron.gateway.session;

import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Constraint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has yet to check of its tables' constraints, and when. One thread at a time.
 */
public final class PendingChecks {
  /** Why a constraint may no longer hold for some values. */
  public enum Cause {
    /** Rows of its table have been given them. */
    WRITTEN,
    /** Rows of a foreign key's parent have lost them. */
    REMOVED,
    /** The same under RESTRICT. */
    RESTRICTED
  }

  /** A constraint of a table, to be checked for the values of a cause. */
  public record Item(int table, Constraint constraint, Cause cause) {}

  /** A constraint, by its table's stored name, which unlike its id outlasts a rebuild. */
  public record Named(String table, String constraint) {}

  /** What SET CONSTRAINTS has said: whether all are deferred, and whether some are. */
  record Modes(@Nullable Boolean all, Map<Named, Boolean> named) {}

  /** How it stood at a savepoint, with the size of each set of values. */
  record Mark(Modes modes, Map<ValueSet, Integer> sizes) {}

  private final Map<Item, ValueSet> unchecked = new LinkedHashMap<>();

  /** For unique constraints, the values of every row that the transaction has staged. */
  private final Map<Item, ValueSet> staged = new HashMap<>();

  private Modes modes = new Modes(null, Map.of());

  /** Takes over the values. */
  public void add(Item item, ValueSet values) {
    ValueSet earlier = unchecked.get(item);
    if (values.isEmpty()) {
      values.close();
    } else if (earlier == null) {
      unchecked.put(item, values);
    } else {
      earlier.addAll(values);
      values.close();
    }
  }

  public boolean isEmpty() {
    return unchecked.isEmpty();
  }

  /** Whether any is of a table, or of values that its rows have lost. */
  public boolean concern(int table) {
    return unchecked.keySet().stream()
        .anyMatch(
            it ->
                it.table == table
                    || it.cause != Cause.WRITTEN
                        && it.constraint instanceof Constraint.ForeignKey key
                        && key.parent() == table);
  }

  /**
   * Runs the checks that are due.
   *
   * @param keeps whether a ROLLBACK TO could undo what makes a deferrable one pass
   */
  public void run(Predicate<Item> isDue, boolean keeps, BiConsumer<Item, ValueSet> check) {
    for (var rest = unchecked.entrySet().iterator(); rest.hasNext(); ) {
      var next = rest.next();
      if (isDue.test(next.getKey())) {
        check.accept(next.getKey(), next.getValue());
        if (!keeps || next.getKey().constraint.timing() == Constraint.Timing.NOT_DEFERRABLE) {
          next.getValue().close();
          rest.remove();
        }
      }
    }
  }

  /** The table is null if it has gone. */
  public boolean isDeferred(@Nullable Table table, Constraint constraint) {
    Boolean set =
        table == null
            ? modes.all
            : modes.named.getOrDefault(new Named(table.name(), constraint.name()), modes.all);
    return constraint.timing() != Constraint.Timing.NOT_DEFERRABLE
        && (set == null ? constraint.timing() == Constraint.Timing.INITIALLY_DEFERRED : set);
  }

  /** For the constraints of some names, or for all if there is none. */
  public void setDeferred(List<Named> names, boolean deferred) {
    Map<Named, Boolean> named = new HashMap<>(modes.named);
    names.forEach(name -> named.put(name, deferred));
    modes = names.isEmpty() ? new Modes(deferred, Map.of()) : new Modes(modes.all, named);
  }

  /** A constraint has got a name, from another or as a new one. Its items keep the former. */
  public void noteNamed(Named name, @Nullable Named former) {
    Map<Named, Boolean> named = new HashMap<>(modes.named);
    Boolean mode = named.get(former);
    named.compute(name, (_, _) -> mode);
    modes = new Modes(modes.all, named);
  }

  Mark mark() {
    return new Mark(
        modes, unchecked.values().stream().collect(Collectors.toMap(it -> it, ValueSet::size)));
  }

  /** Forgets what the statements since a savepoint have left to check. */
  void restore(Mark mark) {
    modes = mark.modes;
    for (var rest = unchecked.values().iterator(); rest.hasNext(); ) {
      ValueSet values = rest.next();
      Integer size = mark.sizes.get(values);
      if (size == null) {
        values.close();
        rest.remove();
      } else {
        values.keepFirst(size);
      }
    }
  }

  /** The values that earlier statements have staged in a unique constraint's columns. */
  public ValueSet staged(Item item, Supplier<ValueSet> ifUnknown) {
    return staged.computeIfAbsent(item, _ -> ifUnknown.get());
  }

  /** A definition may take a constraint away for a while, and rows would then go unnoted. */
  public void forgetStaged() {
    staged.values().forEach(ValueSet::close);
    staged.clear();
  }

  /** The write has ended. */
  void clear() {
    forgetStaged();
    unchecked.values().forEach(ValueSet::close);
    unchecked.clear();
  }
}
