package io.isochron.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes queries that have exactly one right answer. {@code t@2} stands for a table at an older
 * version.
 */
final class RandomSelects {
  /** A query, which is ordered if its rows can come in only one order. */
  record Query(String sql, List<Term> columns, boolean ordered) {}

  /** A FROM clause. Rows that agree in {@code identity} agree in all columns. */
  private record From(String sql, List<Term> columns, List<Term> identity) {}

  private final Dice dice;
  private final List<RandomTable> tables;
  private final RandomTable large;
  private final int versions;
  private final List<Query> withQueries = new ArrayList<>();
  private int aliases;

  /** The large table is only read alone or joined on its key. */
  RandomSelects(Dice dice, List<RandomTable> tables, RandomTable large, int versions) {
    this.dice = dice;
    this.tables = tables;
    this.large = large;
    this.versions = versions;
  }

  Query next() {
    aliases = 0;
    withQueries.clear();
    return switch (dice.below(10)) {
      case 0, 1 -> risky();
      case 2, 3 -> select(largeTable(), List.of(), List.of(), 0);
      case 4 -> with(List.of(), List.of(), 1);
      default -> query(List.of(), List.of(), dice.below(3));
    };
  }

  /** A query under a WITH, whose rows and whose count any clause inside it may read. */
  private Query with(List<Family> wanted, List<Term> outer, int depth) {
    Query inner = query(List.of(), List.of(), depth);
    String name = "w" + aliases++;
    withQueries.add(new Query(name, inner.columns, false));
    Query body = query(wanted, outer, depth);
    withQueries.removeLast();
    String sql =
        "with %1$s as (%2$s), %1$s_page as (select %3$d as size, 'x' as tag) "
            .formatted(name, inner.sql, dice.below(4));
    return new Query(
        sql + (body.sql.startsWith("with") ? "select * from (" + body.sql + ") b" : body.sql),
        body.columns,
        body.ordered && !body.sql.startsWith("with"));
  }

  /** What may follow LIMIT or OFFSET. */
  private String count() {
    String source = withQueries.isEmpty() ? dice.any(tables).name() : dice.any(withQueries).sql;
    return dice.choose(
        switch (dice.below(withQueries.isEmpty() ? 3 : 5)) {
          case 0 -> "(select count(*) % [[3;5]] + [[0;1]] from " + source + ")";
          case 1 -> "(with own as (select [[1;2;3]] as n) select n + [[0;4]] from own)";
          case 2 -> "[[1;2]] + [[0;3]]";
          default -> "(select size * [[1;2]] from " + source + "_page where tag <> 'y')";
        });
  }

  /** Both databases compute a last select list for just the rows of the answer, so it may fail. */
  private Query risky() {
    From from = table(dice.any(tables));
    Expressions over = new Expressions(dice, from.columns);
    Term value =
        dice.oneIn(5) ? riskyCount(from.columns) : over.risky(Family.any(dice), 1 + dice.below(2));
    String sql =
        "select %s from %s where %s"
            .formatted(value.sql(), from.sql, over.restriction(dice.any(from.columns)));
    return new Query(sql, List.of(value), false);
  }

  /** A correlated aggregate, which must fail only for the groups that an outer row asks for. */
  private Term riskyCount(List<Term> outer) {
    From from = table(dice.any(tables));
    Term value = new Expressions(dice, from.columns).risky(Family.any(dice), 1);
    return Term.of(
        "(select count(%s) from %s where %s)"
            .formatted(value.sql(), from.sql, equality(from.columns, outer)),
        Family.BIG);
  }

  /** A query with columns of the wanted families, or of any if none is wanted. */
  private Query query(List<Family> wanted, List<Term> outer, int depth) {
    if (depth > 0 && dice.oneIn(10)) {
      return with(wanted, outer, depth - 1);
    }
    if (depth == 0 || !dice.oneIn(6)) {
      return select(from(depth), wanted, outer, depth);
    }
    List<Family> families = wanted.isEmpty() ? dice.some(3, () -> Family.any(dice)) : wanted;
    String operator = dice.choose("[[union;union;intersect;except]][[; all]]");
    List<Term> columns = new ArrayList<>();
    families.forEach(family -> columns.add(Term.of("c" + columns.size(), family)));
    String items =
        columns.stream()
            .map(it -> (operator.equals("union all") ? it : it.plainly()).sql() + " as " + it.sql())
            .collect(Collectors.joining(", "));
    Supplier<String> side =
        () -> "select %s from (%s) s".formatted(items, query(families, outer, depth - 1).sql);
    return new Query(side.get() + " " + operator + " " + side.get(), columns, false);
  }

  private Query select(From from, List<Family> wanted, List<Term> outer, int depth) {
    String rest = " from " + from.sql + where(from.columns, outer, depth);
    Expressions over = new Expressions(dice, from.columns);
    List<Term> extra = new ArrayList<>();
    switch (dice.below(7)) {
      case 0, 1 -> {
        // A literal would be taken for a position.
        List<Term> keys = dice.oneIn(3) ? List.of() : dice.some(2, () -> key(from.columns));
        Summaries summaries = new Summaries(dice, over);
        extra.addAll(keys);
        extra.addAll(dice.some(3, () -> summaries.aggregate(true)));
        over = new Expressions(dice, extra);
        boolean plain = keys.stream().allMatch(it -> it.sql().matches("[\\w.]+"));
        String sets =
            plain && dice.oneIn(3)
                ? dice.any("rollup (%s)", "cube (%s)", "grouping sets (%s, ())")
                : "%s";
        if (!sets.equals("%s") && (rest.contains(" where ") || rest.contains(" join "))) {
          // Before version 18, PostgreSQL does not sort by a key that a condition has fixed, though
          // a grouping set makes it NULL. It does sort by an expression of that key.
          extra.replaceAll(
              it -> keys.contains(it) ? it.named("coalesce(" + it.sql() + ", null)") : it);
        }
        rest += keys.isEmpty() ? "" : " group by " + sets.formatted(Term.list(keys));
        rest += dice.oneIn(4) || keys.isEmpty() ? " having count(*) >= 0" : "";
        rest +=
            dice.oneIn(4) && rest.endsWith(">= 0") ? " and " + over.safe(Family.BOOL, 1).sql() : "";
      }
      case 2 -> {
        Summaries summaries = new Summaries(dice, over);
        boolean few =
            !from.sql.contains(" join ")
                && tables.stream().anyMatch(it -> from.sql.startsWith(it.name()));
        extra.add(
            dice.oneIn(2)
                ? summaries.windowOverRows(from.identity, few)
                : summaries.windowOverPeers());
        extra.add(summaries.windowOverPeers());
      }
      case 3 ->
          extra.add(
              depth == 0
                  ? over.any(3)
                  : dice.oneIn(2)
                      ? scalar(from.columns, depth - 1)
                      : ordered(from.columns, depth - 1));
      default -> {}
    }
    List<Term> items = new ArrayList<>();
    for (Family family : wanted) {
      boolean special = extra.stream().anyMatch(it -> it.family() == family);
      items.add(
          special ? new Expressions(dice, extra).column(family) : over.safe(family, dice.below(2)));
    }
    if (wanted.isEmpty()) {
      Expressions source = over;
      items.addAll(extra);
      items.addAll(dice.some(4, () -> source.any(dice.below(4))));
    }
    return finish(items, rest);
  }

  private Term key(List<Term> columns) {
    Term column = dice.any(columns);
    Term computed = new Expressions(dice, List.of(column)).safe(column.family(), 1);
    return (computed.sql().contains(column.sql()) ? computed : column).plainly();
  }

  private Query finish(List<Term> items, String rest) {
    boolean distinct = dice.oneIn(7);
    boolean ordered = dice.oneIn(3);
    StringJoiner list = new StringJoiner(", ", distinct ? "select distinct " : "select ", rest);
    StringJoiner order = new StringJoiner(", ", " order by ", "");
    List<Term> columns = new ArrayList<>();
    for (Term item : items) {
      Term shown = distinct || ordered ? item.plainly() : item;
      String name = "c" + columns.size();
      columns.add(shown.named(name));
      list.add(shown.sql() + " as " + name);
      order.add(name + dice.choose("[[;; desc]][[;;; nulls first; nulls last]]"));
    }
    String limit =
        dice.oneIn(3)
            ? dice.any(
                " limit " + count(),
                " offset " + count(),
                " offset " + count() + " limit " + count())
            : dice.choose("[[; limit 1; limit 5; limit 20 offset 2; offset 3]]");
    return new Query(list + (ordered ? order + limit : ""), columns, ordered);
  }

  private Term scalar(List<Term> outer, int depth) {
    From from = from(depth);
    Term value = new Summaries(dice, new Expressions(dice, from.columns)).aggregate(true);
    return value.named(
        "(select %s from %s%s)"
            .formatted(value.sql(), from.sql, where(from.columns, outer, depth)));
  }

  /** A correlated subquery whose value depends on the order of its rows. */
  private Term ordered(List<Term> outer, int depth) {
    From from = table(dice.any(tables));
    String rows =
        "select %s::text as v from %s%s order by %s%s, %s"
            .formatted(
                dice.any(from.columns).sql(),
                from.sql,
                where(from.columns, outer, depth),
                dice.any(from.columns).sql(),
                dice.choose("[[; desc]]"),
                Term.list(from.identity));
    return Term.of(
        dice.any(
                "array_to_string(array(%s), '/')",
                "array_to_string(array(%s limit 2), '/')",
                "(select string_agg(v, '/') from (%s) o)",
                "(%s limit 1)")
            .formatted(rows),
        Family.TEXT);
  }

  /** Empty, or a WHERE clause with a space before it. */
  String where(List<Term> own, List<Term> outer, int depth) {
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty() && !dice.oneIn(3)) {
      conditions.add(equality(own, outer));
    }
    while (conditions.size() < 2 && dice.oneIn(2 + 2 * conditions.size())) {
      conditions.add(condition(own, depth));
    }
    return conditions.isEmpty() ? "" : " where " + String.join(" and ", conditions);
  }

  private String condition(List<Term> own, int depth) {
    Expressions over = new Expressions(dice, own);
    return switch (dice.below(depth > 0 ? 8 : 4)) {
      case 0 -> over.restriction(own.getFirst());
      case 1 -> over.restriction(dice.any(own));
      case 2, 3 -> over.safe(Family.BOOL, 2).sql();
      case 4, 5 -> {
        From from = from(depth - 1);
        yield dice.choose("[[;not ]]exists (select 1 from ")
            + from.sql
            + where(from.columns, own, depth - 1)
            + ")";
      }
      case 6 -> {
        Term left = dice.any(own);
        String inner = query(List.of(left.family()), List.of(), depth - 1).sql;
        yield left.sql() + dice.choose(" [[in;in;not in;< any;>= all]] (") + inner + ")";
      }
      default -> {
        Term value = scalar(own, depth - 1);
        yield over.column(value.family()).sql() + dice.choose(" [[=;<;>=]] ") + value.sql();
      }
    };
  }

  /** Compares a column of each side, if they have any that can be compared. */
  private String equality(List<Term> one, List<Term> other) {
    Term left = dice.oneIn(3) ? one.getFirst() : dice.any(one);
    Set<Family> exact = Set.of(Family.INT, Family.BIG, Family.NUM);
    List<Term> fitting =
        other.stream()
            .filter(
                it ->
                    it.family() == left.family()
                        || exact.contains(it.family()) && exact.contains(left.family()))
            .toList();
    return fitting.isEmpty()
        ? "%s::text = %s::text".formatted(left.sql(), dice.any(other).sql())
        : left.sql() + " = " + dice.any(fitting).sql();
  }

  private From from(int depth) {
    From from = source(depth);
    for (int joins = 0; joins < depth && dice.oneIn(2 + 2 * joins); joins++) {
      From right = source(depth - 1);
      String condition = equality(from.columns, right.columns);
      From both = join(from, "cross join", right, "");
      if (dice.oneIn(3)) {
        condition += " and " + new Expressions(dice, both.columns).safe(Family.BOOL, 1).sql();
      }
      from =
          joins == 0 && dice.oneIn(12) ? both : join(from, joinKind(), right, " on " + condition);
    }
    return from;
  }

  private String joinKind() {
    return dice.choose("[[;;left;left;right;full]] join");
  }

  private static From join(From left, String kind, From right, String condition) {
    return new From(
        left.sql + " " + kind + " " + right.sql + condition,
        Stream.concat(left.columns.stream(), right.columns.stream()).toList(),
        Stream.concat(left.identity.stream(), right.identity.stream()).toList());
  }

  private From largeTable() {
    From from = table(large);
    if (!dice.oneIn(4)) {
      return from;
    }
    From again = table(large);
    String keys = " on (%s) = (%s)".formatted(Term.list(from.identity), Term.list(again.identity));
    return join(from, joinKind(), again, keys);
  }

  private From source(int depth) {
    boolean shared = !withQueries.isEmpty() && dice.oneIn(2);
    if (!shared && (depth == 0 || !dice.oneIn(3))) {
      return table(dice.any(tables));
    }
    Query query = shared ? dice.any(withQueries) : query(List.of(), List.of(), depth - 1);
    String alias = "a" + aliases++;
    List<Term> columns =
        query.columns.stream().map(it -> it.named(alias + "." + it.sql())).toList();
    return new From((shared ? query.sql : "(" + query.sql + ")") + " " + alias, columns, columns);
  }

  private From table(RandomTable table) {
    String alias = "a" + aliases++;
    String version = versions > 0 && dice.oneIn(6) ? "@" + dice.below(versions) : "";
    List<Term> columns = table.terms(alias);
    return new From(
        table.name() + version + " " + alias, columns, columns.subList(0, table.keyWidth()));
  }
}
