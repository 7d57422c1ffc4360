package io.isochron.oracle;

import io.isochron.oracle.RandomTable.Column;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the statements that change rows. */
record RandomChanges(Dice dice, List<RandomTable> tables) {
  /** One change, in each database's words. */
  record Change(String ours, String postgres) {
    static Change of(String sql) {
      return new Change(sql, sql);
    }
  }

  Change fill(RandomTable table) {
    return upsert(table, table.columns(), table.rows());
  }

  Change patch(RandomTable table) {
    return upsert(table, someColumns(table), 1 + table.rows() / 4);
  }

  Change next(RandomTable table) {
    return switch (dice.below(16)) {
      case 0, 1, 2 -> {
        List<Column> columns = someColumns(table);
        yield Change.of(into("insert", table, columns) + " values " + row(columns, true));
      }
      case 3, 4, 5 -> patch(table);
      case 6, 7 -> insertSelect(table);
      case 8, 9, 10, 11 -> update(table);
      case 12 -> dice.oneIn(4) ? Change.of("truncate " + table.name()) : fill(table);
      default -> Change.of("delete from %s t where %s".formatted(table.name(), few(table)));
    };
  }

  private String few(RandomTable table) {
    List<Term> columns = table.terms("t");
    Expressions over = new Expressions(dice, columns);
    return over.restriction(dice.oneIn(2) ? columns.getFirst() : dice.any(columns))
        + (dice.oneIn(2) ? "" : " and " + over.safe(Family.BOOL, 2).sql());
  }

  private Change update(RandomTable table) {
    List<Term> columns = table.terms("t");
    Expressions over = new Expressions(dice, columns);
    Column column = dice.any(table.values());
    String value = dice.oneIn(8) ? "default" : assignable(over, column);
    String where =
        new RandomSelects(dice, tables, table, 0)
            .where(columns, List.of(), table.rows() > 100 ? 0 : 1);
    return Change.of(
        "update %s t set %s = %s%s".formatted(table.name(), column.name(), value, where));
  }

  /** A value that may be too large for the column, or NULL where it takes none. */
  private String assignable(Expressions over, Column column) {
    boolean number = Set.of(Family.INT, Family.BIG, Family.NUM).contains(column.family());
    Family family = number && dice.oneIn(3) ? Family.NUM : column.family();
    return over.risky(family, dice.below(2)).sql();
  }

  private Change insertSelect(RandomTable table) {
    RandomTable source = dice.any(tables);
    Expressions over = new Expressions(dice, source.terms("t"));
    List<Column> columns = someColumns(table);
    String values =
        columns.stream()
            .map(
                it ->
                    table.key().contains(it)
                            || !dice.oneIn(4) && !it.type().equals(it.family().widest())
                        ? it.value(dice) + "::" + it.type()
                        : over.column(it.family()).sql())
            .collect(Collectors.joining(", "));
    return Change.of(
        "%s select %s from (select * from %s t where %s order by %s limit %d) t"
            .formatted(
                into("insert", table, columns),
                values,
                source.name(),
                few(source),
                RandomTable.names(source.key()),
                dice.oneIn(5) ? 2 : 1));
  }

  /** The later of two rows with one key wins, which PostgreSQL does only in separate statements. */
  private Change upsert(RandomTable table, List<Column> columns, int count) {
    List<String> rows = Stream.generate(() -> row(columns, false)).limit(count).toList();
    String conflict =
        columns.stream()
            .map(it -> it.name() + " = excluded." + it.name())
            .collect(
                Collectors.joining(
                    ", ",
                    " on conflict (" + RandomTable.names(table.key()) + ") do update set ",
                    ";"));
    String each =
        rows.stream()
            .map(row -> into("insert", table, columns) + " values " + row + conflict)
            .collect(Collectors.joining());
    return new Change(
        into("upsert", table, columns) + " values " + String.join(", ", rows),
        "do $$ begin " + each + " end $$");
  }

  private List<Column> someColumns(RandomTable table) {
    return table.columns().stream()
        .filter(it -> table.key().contains(it) || !dice.oneIn(3))
        .toList();
  }

  private String row(List<Column> columns, boolean mayBeBad) {
    return columns.stream()
        .map(
            it ->
                mayBeBad && dice.oneIn(20)
                    ? dice.any("null", "default", it.family().value(dice, it.family().widest()))
                    : it.value(dice))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static String into(String verb, RandomTable table, List<Column> columns) {
    return "%s into %s (%s)".formatted(verb, table.name(), RandomTable.names(columns));
  }
}
