package io.isochron.sql.bind;

import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.bind.Scope.Field;
import io.isochron.sql.bind.Scope.Range;
import io.isochron.sql.syntax.Syntax;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSnapshot;

/** What the binder found at each offset of a view's query that names a relation or its columns. */
final class NamePlaces {
  /**
   * What a relation's name means today.
   *
   * @param columns all that it has now, under their present names
   */
  record Found(Tables.Reference reference, Tables.Relation relation, List<Field> columns) {}

  /**
   * A relation in a FROM clause.
   *
   * @param range what the rest of the query sees of it
   */
  record Item(Found found, Range range, boolean hasAlias) {}

  /** A relation's name before a column or a star, with the offset of the item that it means. */
  record Qualifier(int item, int parts) {}

  /** The columns that a star gives, out of those of some ranges. */
  record Star(List<Range> ranges, List<Field> columns) {}

  /**
   * A column that USING has computed from two, by a cast of one or as the first that is not NULL.
   */
  record Merged(Plan.JoinKind kind, Expr.Input left, Expr.Input right) {}

  final Map<Expr.Input, Merged> merged = new HashMap<>();

  /** For each subquery without an alias, the offset of a token in it. */
  final IdentityHashMap<Range, Integer> unnamed = new IdentityHashMap<>();

  final Map<Integer, Item> items = new TreeMap<>();
  final Map<Integer, Qualifier> qualifiers = new TreeMap<>();
  final Map<Integer, Star> stars = new TreeMap<>();

  /** The offset of each range's item. One in a WITH query has a range for each use. */
  final IdentityHashMap<Range, Integer> offsets = new IdentityHashMap<>();

  private final IdentityHashMap<Range, Found> unplaced = new IdentityHashMap<>();

  void found(From source, Found found) {
    unplaced.put(source.ranges().getFirst(), found);
  }

  /** Notes an item of a FROM clause, unless it is a query or a function. */
  void item(Syntax syntax, SqlNode node, From source, From item, boolean hasAlias) {
    if (item.ranges().getFirst().name().isEmpty()) {
      SqlNode query = node.getKind() == SqlKind.LATERAL ? ((SqlCall) node).operand(0) : node;
      unnamed.put(item.ranges().getFirst(), syntax.startOf(query));
    }
    Found found = unplaced.remove(source.ranges().getFirst());
    SqlNode name = node instanceof SqlSnapshot at ? at.getTableRef() : node;
    if (found != null && found.reference.period().isChanges()) {
      name = ((SqlCall) node).<SqlCall>operand(0).operand(0);
    }
    if (found != null && !(name instanceof SqlCall)) {
      Range range = item.ranges().getFirst();
      items.put(syntax.offsetOf(name), new Item(found, range, hasAlias));
      offsets.put(range, syntax.offsetOf(name));
    }
  }

  /** Notes the name of a column, or a star. */
  void name(Syntax syntax, SqlIdentifier name, Scope scope) {
    Range range = name.names.size() > 1 ? scope.range(name.names) : null;
    Integer item = offsets.get(range);
    if (item != null) {
      qualifiers.put(syntax.offsetOf(name), new Qualifier(item, name.names.size() - 1));
    }
    if (name.isStar()) {
      stars.put(
          syntax.offsetOf(name),
          range == null
              ? new Star(scope.ranges(), scope.columns())
              : new Star(List.of(range), range.columns()));
    }
  }
}
