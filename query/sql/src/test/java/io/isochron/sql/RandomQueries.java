package io.isochron.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Makes queries over three tables of small integers with many NULLs. The values are dull on
 * purpose: these test what the planner moves and rewrites, and no query can fail.
 */
final class RandomQueries {
  private static final List<String> TABLES = List.of("r1", "r2", "r3");

  private final Random random;
  private int aliases;

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  String tables() {
    StringBuilder sql = new StringBuilder();
    for (String table : TABLES) {
      sql.append("create table %s (k int primary key, a int, b bigint);".formatted(table));
      for (int k = 0; k < 7; k++) {
        if (k == 0 || chance(5, 6)) {
          sql.append(
              "insert into %s values (%d, %s, %s);".formatted(table, k, constant(), constant()));
        }
      }
    }
    return sql.toString();
  }

  String next() {
    aliases = 0;
    return query(List.of(), 2 + random.nextInt(2));
  }

  private boolean chance(int times, int in) {
    return random.nextInt(in) < times;
  }

  private String any(String... choices) {
    return any(List.of(choices));
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String constant() {
    return chance(1, 6) ? "null::int" : Integer.toString(random.nextInt(5));
  }

  /** A query with the columns k, a and b. */
  private String query(List<String> outer, int depth) {
    if (depth > 0 && chance(1, 8)) {
      String operator = any("union", "union all", "union all", "intersect", "except", "except all");
      return "(%s) %s (%s)".formatted(query(outer, depth - 1), operator, query(outer, depth - 1));
    }
    if (depth > 0 && chance(1, 12)) {
      String uses =
          any(
              "select x.k, y.a, x.b from w x %s w y on x.%s = y.%s"
                  .formatted(any("join", "left join", "full join"), any("k", "a"), any("k", "b")),
              "select * from w union all select * from w where " + any("k", "a", "b") + " > 1",
              "select * from w where a >= (select min(a) from w) or b in (select k from w)");
      return "with w as (%s) %s".formatted(query(outer, depth - 1), uses);
    }
    List<String> own = new ArrayList<>();
    String source = " from " + from(own, outer, depth) + where(own, outer, depth);
    List<String> values = own;
    String ending = "";
    if (chance(1, 4)) {
      String key = any(own);
      values = List.of(key, key, aggregate(own), aggregate(own));
      if (depth > 0 && chance(1, 3)) {
        // The sum reads a column of its own query, or it would belong to an enclosing one.
        String sum =
            "sum(%s + %s) filter (where %s)"
                .formatted(
                    any(own), value(own, List.of(), depth), condition(own, List.of(), depth));
        values = List.of(key, key, sum, aggregate(own));
      }
      String sets = key;
      if (chance(1, 3)) {
        String other = any(own);
        values = List.of(key, other, values.get(2), values.get(3));
        sets = any("rollup (%s, %s)", "cube (%s, %s)", "%s, rollup (%s)").formatted(key, other);
      }
      ending =
          " group by " + sets + (chance(1, 2) ? " having " + condition(values, List.of(), 0) : "");
    }
    int inner = ending.isEmpty() ? depth - 1 : 0;
    String last =
        chance(1, 8)
            ? "%s over (partition by %s order by %s)"
                .formatted(
                    any("rank()", "count(*)", "max(" + any(values) + ")"), any(values), any(values))
            : value(values, outer, inner);
    if (chance(1, 6)) {
      ending +=
          " order by 1 %s, 2, 3 limit %d offset %d"
              .formatted(any("", "desc"), random.nextInt(6), random.nextInt(2));
    }
    return "select %s%s as k, %s as a, %s as b%s%s"
        .formatted(
            chance(1, 6) ? "distinct " : "",
            any(values),
            value(values, outer, inner),
            last,
            source,
            ending);
  }

  private String where(List<String> own, List<String> outer, int depth) {
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty() && chance(3, 4)) {
      conditions.add(any(own) + any(" = ", " = ", " = ", " < ") + any(outer));
    }
    while (conditions.size() < 3 && chance(1, 2)) {
      conditions.add(condition(own, outer, depth));
    }
    return conditions.isEmpty() ? "" : " where " + String.join(" and ", conditions);
  }

  private String from(List<String> columns, List<String> outer, int depth) {
    String from = table(columns, outer, depth);
    for (int tables = 1; tables <= depth && chance(2, 5); tables++) {
      String left = any(columns);
      List<String> right = new ArrayList<>();
      String table = table(right, outer, depth - 1);
      columns.addAll(right);
      String kind = any("join", "join", "left join", "left join", "right join", "full join");
      String more = chance(1, 2) ? " and " + condition(columns, List.of(), depth - 2) : "";
      from += " %s %s on %s = %s%s".formatted(kind, table, left, any(right), more);
    }
    return depth > 1 && chance(1, 8) ? table(columns, outer, 0) + ", " + from : from;
  }

  private String table(List<String> columns, List<String> outer, int depth) {
    String alias = "t" + aliases++;
    columns.addAll(List.of(alias + ".k", alias + ".a", alias + ".b"));
    String source = depth > 0 && chance(1, 3) ? "(" + query(outer, depth - 1) + ")" : any(TABLES);
    return source + " " + alias;
  }

  private String aggregate(List<String> columns) {
    return any("count(*)", "count(%s)", "count(distinct %s)", "sum(%s)", "min(%s)", "max(%s)")
        .replace("%s", any(columns));
  }

  private String value(List<String> own, List<String> outer, int depth) {
    return switch (random.nextInt(depth > 0 ? 12 : 10)) {
      case 0 -> constant();
      case 1 -> "(" + any(own) + " + " + any(outer.isEmpty() ? own : outer) + ")";
      case 2 -> "coalesce(" + any(own) + ", " + constant() + ")";
      case 3 -> "case when " + condition(own, outer, depth) + " then " + any(own) + " else 1 end";
      case 9 -> {
        String alias = "t" + aliases++;
        yield depth <= 0
            ? any(own)
            : "(select %s.b from %s %s where %s.k = %s)"
                .formatted(alias, any(TABLES), alias, alias, any(own));
      }
      case 10, 11 -> {
        List<String> inner = new ArrayList<>();
        String source =
            from(inner, both(own, outer), depth - 1) + where(inner, both(own, outer), depth - 1);
        yield "(select " + aggregate(inner) + any("", " + 1") + " from " + source + ")";
      }
      default -> any(own);
    };
  }

  private static List<String> both(List<String> own, List<String> outer) {
    return Stream.concat(own.stream(), outer.stream()).toList();
  }

  private String condition(List<String> own, List<String> outer, int depth) {
    String comparison = any(" = ", " = ", " <> ", " < ", " >= ");
    List<String> visible = chance(1, 3) ? List.of() : both(own, outer);
    return switch (random.nextInt(depth > 0 ? 14 : 9)) {
      case 0 -> any(own) + any(" is null", " is not null");
      case 1 -> any(own) + any(" in (", " not in (") + constant() + ", " + constant() + ")";
      case 2 ->
          "(" + condition(own, outer, depth - 1) + " or " + condition(own, outer, depth) + ")";
      case 3 -> "(" + condition(own, outer, depth) + ") is " + any("not true", "null", "false");
      case 4 -> {
        String shared = condition(own, outer, 0);
        yield "((%s and %s) or (%s))"
            .formatted(
                shared, condition(own, outer, 0), shared + any("", " and " + any(own) + " > 1"));
      }
      case 5 ->
          "(%s and %s or %s and %s)"
              .formatted(
                  Stream.generate(() -> any(own) + comparison + constant()).limit(4).toArray());
      case 6 -> any(own) + comparison + constant();
      case 9, 10 -> any("", "not ") + "exists (" + subquery("1", visible, depth) + ")";
      case 11, 12 ->
          any(own)
              + any(" in", " not in", comparison + "any", comparison + "all")
              + " ("
              + subquery("%s", visible, depth)
              + ")";
      case 13 ->
          "(%s, %s) %s (%s)"
              .formatted(
                  any(own), any(own), any("in", "not in"), subquery("%s, 1", visible, depth));
      default -> any(own) + comparison + value(own, outer, depth);
    };
  }

  private String subquery(String items, List<String> outer, int depth) {
    List<String> own = new ArrayList<>();
    String source = from(own, outer, depth - 1) + where(own, outer, depth - 1);
    return "select " + items.replace("%s", any(own)) + " from " + source;
  }
}
