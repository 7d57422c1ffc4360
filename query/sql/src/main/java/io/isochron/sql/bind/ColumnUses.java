package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Token;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which columns of its tables a statement names. A view depends on those, needed or not. */
public final class ColumnUses {
  private record Origin(String table, int id) {}

  /** The columns that have not been named so far. */
  private final Map<Expr.Input, Origin> watched = new HashMap<>();

  private final Map<Expr.Input, String> missing = new HashMap<>();
  private final List<Origin> named = new ArrayList<>();
  private final BitSet places = new BitSet();

  /** Each column that is the {@code sys_from} of a table's current rows, with the table's id. */
  private final Map<Expr.Input, Integer> sysFroms = new HashMap<>();

  private final Map<Integer, Boolean> currentReads = new TreeMap<>();

  void watchSysFrom(Expr.Input column, int table) {
    sysFroms.put(column, table);
    currentReads.putIfAbsent(table, false);
  }

  Map<Integer, Boolean> currentReads() {
    return Collections.unmodifiableMap(currentReads);
  }

  /** The fields begin with the table's columns, in their order. */
  void watch(Tables.Stored table, List<Scope.Field> fields) {
    for (int i = 0; i < table.schema().visibleColumns().size(); i++) {
      watched.put(
          fields.get(i).column(), new Origin(table.name(), table.schema().columns().get(i).id()));
    }
  }

  /** Marks a stand-in for a column that a view's table does not have at the delta that is read. */
  Expr.Input missing(Expr.Input column, String name) {
    missing.put(column, name);
    return column;
  }

  /** The same as {@link #note(Expr.Input)}, for a name that begins at a token. */
  Expr.Input note(Expr.Input column, Token name) {
    places.set(name.start());
    return note(column);
  }

  /** Whether the name of a column begins at an offset, in a statement that is one text. */
  boolean isNamedAt(int offset) {
    return places.get(offset);
  }

  /** Notes that the statement names a column, and returns it. */
  Expr.Input note(Expr.Input column) {
    if (missing.containsKey(column)) {
      throw SqlState.UNDEFINED_COLUMN.error(
          "a view needs the column \"%s\", which its table did not have at this delta"
              .formatted(missing.get(column)));
    }
    Integer table = sysFroms.get(column);
    if (table != null) {
      currentReads.put(table, true);
    }
    Origin origin = watched.remove(column);
    if (origin != null) {
      named.add(origin);
    }
    return column;
  }

  /** The ids of the columns that were named, by the name of their table. */
  public Map<String, List<Integer>> byTable() {
    Map<String, List<Integer>> ids = new TreeMap<>();
    named.stream()
        .distinct()
        .forEach(it -> ids.computeIfAbsent(it.table, _ -> new ArrayList<>()).add(it.id));
    return ids;
  }
}
