package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.executor.plan.Expr;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * The columns that the expressions of one SELECT can name.
 *
 * @param outer that of the enclosing query
 * @param columns what {@code *} gives, and what a name without a table means
 * @param queries the WITH queries that were defined at this level
 */
record Scope(
    @Nullable Scope outer, List<Range> ranges, List<Field> columns, Map<String, With> queries) {
  static final Scope EMPTY = new Scope(null, List.of(), List.of(), Map.of());

  record Field(String name, Expr.Input column) {}

  /**
   * An item of a FROM clause.
   *
   * @param schema that of a table or view which has no alias, and may be named with it
   * @param hidden the columns that {@code *} leaves out
   * @param key the columns that determine the others; empty if none are known to
   */
  record Range(
      @Nullable String schema,
      String name,
      List<Field> columns,
      List<Field> hidden,
      List<Expr.Input> key) {
    Range(String name, List<Field> columns, List<Field> hidden, List<Expr.Input> key) {
      this(null, name, columns, hidden, key);
    }

    /** Tables of one name can be told apart by their schemas. */
    boolean clashesWith(Range other) {
      return name.equals(other.name)
          && (schema == null || other.schema == null || schema.equals(other.schema));
    }

    Stream<Field> all() {
      return Stream.concat(columns.stream(), hidden.stream());
    }
  }

  /** A WITH query, which is bound anew for each use so that each has columns of its own. */
  static final class With {
    /** That of the text which defines it. A use may stand in another, as after LIMIT. */
    final QueryBinder binder;

    final SqlWithItem item;
    final Scope scope;
    boolean used;

    /** Set while it is being bound after WITH RECURSIVE, where its own name is in scope. */
    @Nullable Recursion recursion;

    boolean mayRecur;

    /**
     * Whether a FROM has read it, and it calls a function that may give another value next time.
     */
    boolean hasDrawn;

    With(QueryBinder binder, SqlWithItem item, Scope scope) {
      this.binder = binder;
      this.item = item;
      this.scope = scope;
    }
  }

  /** The scope of a query inside this one. */
  Scope inner(List<Range> innerRanges, List<Field> innerColumns) {
    return new Scope(this, innerRanges, innerColumns, Map.of());
  }

  @Nullable With query(String name) {
    With query = queries.get(name);
    return query != null || outer == null ? query : outer.query(name);
  }

  /** Whether a query here may run several times in one run of an enclosing scope's. */
  @SuppressWarnings("ReferenceEquality") // Scopes of two levels may have the same contents.
  boolean mayRunAgainWithin(Scope enclosing) {
    return queries.values().stream().anyMatch(it -> it.recursion != null)
        || this != enclosing
            && (!ranges.isEmpty() || outer != null && outer.mayRunAgainWithin(enclosing));
  }

  /** The item that a column's or a star's path of two parts or more names. */
  Range range(List<String> path) {
    if (path.size() > 3) {
      throw SqlState.NOT_SUPPORTED.error("a database's name before a column is not supported");
    }
    String name = path.get(path.size() - 2);
    for (Scope scope = this; scope != null; scope = scope.outer) {
      List<Range> named =
          scope.ranges.stream()
              .filter(it -> it.name().equals(name))
              .filter(it -> path.size() == 2 || path.getFirst().equals(it.schema()))
              .toList();
      if (named.size() > 1) {
        throw SqlState.AMBIGUOUS_ALIAS.error("table reference \"" + name + "\" is ambiguous");
      } else if (!named.isEmpty()) {
        return named.getFirst();
      }
    }
    throw SqlState.UNDEFINED_TABLE.error("missing FROM-clause entry for table \"" + name + '"');
  }

  /** The column that a name of one part or more means. */
  Expr.Input column(List<String> path) {
    String name = path.getLast();
    Expr.Input column = null;
    if (path.size() > 1) {
      column = only(range(path).all(), name);
    } else {
      for (Scope scope = this; scope != null && column == null; scope = scope.outer) {
        column = scope.ownColumn(name);
      }
    }
    if (column == null
        && path.size() == 1
        && ranges.stream().anyMatch(it -> it.name().equals(name))) {
      throw SqlState.NOT_SUPPORTED.error("a whole row as a value is not supported");
    }
    if (column == null) {
      String shown = path.size() == 1 ? '"' + name + '"' : String.join(".", path);
      throw SqlState.UNDEFINED_COLUMN.error("column " + shown + " does not exist");
    }
    return column;
  }

  /** The ids of the columns of this level. */
  BitSet ownColumns() {
    BitSet ids = new BitSet();
    Stream.concat(columns.stream(), ranges.stream().flatMap(Range::all))
        .forEach(it -> ids.set(it.column().index()));
    return ids;
  }

  Expr.@Nullable Input ownColumn(String name) {
    return only(
        Stream.concat(columns.stream(), ranges.stream().flatMap(it -> it.hidden().stream())), name);
  }

  static Expr.@Nullable Input only(Stream<Field> fields, String name) {
    List<Field> named = fields.filter(it -> it.name().equals(name)).toList();
    if (named.size() > 1) {
      throw SqlState.AMBIGUOUS_COLUMN.error("column reference \"" + name + "\" is ambiguous");
    }
    return named.isEmpty() ? null : named.getFirst().column();
  }
}
