package io.isochron.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A table's definition. Its first {@code keyWidth} columns are its key. */
record RandomTable(String name, List<Column> columns, int keyWidth, int rows) {
  /** A column, whose constraints may be empty. */
  record Column(String name, Family family, String type, String constraints) {
    String value(Dice dice) {
      return !constraints.contains("not null") && dice.oneIn(6) ? "null" : family.value(dice, type);
    }
  }

  /** A table with a column of every family, and some more. */
  static RandomTable of(Dice dice, String name, int rows) {
    List<Column> columns = new ArrayList<>();
    int keyWidth = 1 + dice.below(rows > 100 ? 3 : 2);
    while (columns.size() < keyWidth) {
      Family family = dice.oneIn(2) ? dice.any(List.of(Family.INT, Family.BIG)) : Family.any(dice);
      String type = dice.any(family.types);
      if (!Family.isLoose(type)) {
        columns.add(new Column("k" + columns.size(), family, type, "not null"));
      }
    }
    List<Family> families = new ArrayList<>(List.of(Family.values()));
    families.addAll(dice.some(4, () -> Family.any(dice)));
    for (Family family : families) {
      String type = dice.any(family.types);
      String constraints =
          dice.oneIn(4) ? dice.choose("[[not null ;]]default ") + family.value(dice, type) : "";
      String prefix = family.name().toLowerCase(Locale.ROOT);
      columns.add(new Column(prefix + "_" + columns.size(), family, type, constraints));
    }
    return new RandomTable(name, columns, keyWidth, rows);
  }

  List<Column> key() {
    return columns.subList(0, keyWidth);
  }

  List<Column> values() {
    return columns.subList(keyWidth, columns.size());
  }

  String create() {
    String definitions =
        columns.stream()
            .map(it -> it.name + " " + it.type + " " + it.constraints)
            .collect(Collectors.joining(", "));
    return "create table %s (%s, primary key (%s))".formatted(name, definitions, names(key()));
  }

  /** The columns, under an alias of the table. */
  List<Term> terms(String alias) {
    return columns.stream()
        .map(it -> new Term(alias + "." + it.name, it.family, !Family.isLoose(it.type)))
        .toList();
  }

  static String names(List<Column> columns) {
    return columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }
}
