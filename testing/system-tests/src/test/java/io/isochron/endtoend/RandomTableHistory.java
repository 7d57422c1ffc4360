package io.isochron.endtoend;

import static io.isochron.endtoend.RandomColumns.any;

import io.isochron.endtoend.RandomColumns.Family;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Statements that change one table's rows, columns and name, and that PostgreSQL takes too. */
final class RandomTableHistory {
  private record Column(String name, Family family, int width) {}

  private final Random random;
  private final String firstName;
  private final List<Column> columns = new ArrayList<>();
  private String table;
  private int names;

  RandomTableHistory(Random random, String table) {
    this.random = random;
    this.table = table;
    firstName = table;
  }

  String table() {
    return table;
  }

  String create() {
    List<String> all = new ArrayList<>();
    while (all.size() < 8) {
      all.add(addColumn());
    }
    return "CREATE TABLE %s (id INT PRIMARY KEY, %s)".formatted(table, String.join(", ", all));
  }

  private String addColumn() {
    Family family = RandomColumns.family(random);
    columns.add(new Column("c" + ++names, family, 0));
    return "c%d %s%s"
        .formatted(
            names,
            family.types().getFirst(),
            random.nextBoolean() ? "" : " DEFAULT " + family.literal(random));
  }

  String next() {
    Column column = any(random, columns);
    int place = columns.indexOf(column);
    String alter = "ALTER TABLE " + table;
    String some = " WHERE id % 3 = " + random.nextInt(3);
    return switch (random.nextInt(20)) {
      case 0, 1 -> alter + " ADD " + addColumn();
      case 2 -> columns.size() == 1 ? next() : alter + " DROP COLUMN " + columns.remove(place).name;
      case 3 -> {
        columns.set(place, new Column("c" + ++names, column.family, column.width));
        yield alter + " RENAME " + column.name + " TO c" + names;
      }
      case 4 -> {
        table = firstName + "_" + ++names;
        yield alter + " RENAME TO " + table;
      }
      case 5, 6, 7, 8, 9, 10 -> {
        if (column.width + 1 == column.family.types().size()) {
          yield next();
        }
        columns.set(place, new Column(column.name, column.family, column.width + 1));
        yield alter
            + " ALTER "
            + column.name
            + " TYPE "
            + column.family.types().get(column.width + 1);
      }
      case 11 -> random.nextBoolean() ? "TRUNCATE " + table : next();
      case 12 -> "DELETE FROM " + table + some;
      case 13, 14 ->
          "UPDATE %s SET %s = %s%s"
              .formatted(table, column.name, column.family.literal(random), some);
      default -> insert();
    };
  }

  String insert() {
    String rows =
        random
            .ints(0, 60)
            .distinct()
            .limit(6)
            .mapToObj(this::row)
            .collect(Collectors.joining(", "));
    return "INSERT INTO %s VALUES %s ON CONFLICT DO NOTHING".formatted(table, rows);
  }

  private String row(int id) {
    return columns.stream()
        .map(it -> random.nextInt(5) == 0 ? "NULL" : it.family.literal(random))
        .collect(Collectors.joining(", ", "(" + id + ", ", ")"));
  }
}
