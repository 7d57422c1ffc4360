package io.isochron.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Tables that refer to each other, and changes over so few values that they often collide. */
final class RandomReferences {
  private final Random random;

  RandomReferences(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  List<String> tables() {
    return List.of(
        "CREATE TABLE a (id INT PRIMARY KEY, x INT UNIQUE, y INT CHECK (y <> x))",
        "CREATE TABLE b (id BIGINT PRIMARY KEY, x BIGINT UNIQUE REFERENCES a (x) %s, y INT REFERENCES a %s)"
            .formatted(actions(), actions()),
        "CREATE TABLE c (id INT UNIQUE, x INT UNIQUE, y INT REFERENCES b %s)".formatted(actions()),
        "CREATE UNIQUE INDEX ON c (y) WHERE x > 3");
  }

  private String actions() {
    return "ON DELETE %s ON UPDATE %s %s"
        .formatted(action(), action(), pick("", "DEFERRABLE INITIALLY DEFERRED"));
  }

  private String action() {
    return pick("NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL");
  }

  /** Its statements, and then a query of a table. */
  List<String> transaction() {
    List<String> statements = new ArrayList<>();
    if (random.nextBoolean()) {
      statements.add(change());
    } else {
      statements.addAll(List.of("BEGIN", "SAVEPOINT p"));
      for (int left = random.nextInt(8); left > 0; left--) {
        // After an error the new savepoint is refused, and so the change is undone.
        statements.addAll(
            List.of(
                change(), random.nextInt(6) == 0 ? "SELECT 1" : "SAVEPOINT p", "ROLLBACK TO p"));
      }
      statements.add("COMMIT");
    }
    statements.add("SELECT * FROM " + pick("a", "b", "c"));
    return statements;
  }

  private String change() {
    String table = pick("a", "b", "c");
    String insert = "INSERT INTO %s VALUES %s".formatted(table, row());
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> insert;
      case 3 -> "%s, %s, %s ON CONFLICT DO NOTHING RETURNING *".formatted(insert, row(), row());
      case 4 -> insert + " ON CONFLICT (x) DO UPDATE SET y = excluded.y RETURNING *";
      case 5 -> insert + ", " + row();
      case 6, 7 ->
          "UPDATE %s SET %s = %s WHERE %s = %s"
              .formatted(table, column(), value(), column(), value());
      case 8 -> "DELETE FROM %s WHERE id = %s".formatted(table, value());
      default -> "DELETE FROM %s WHERE %s %% 5 = %s".formatted(table, column(), value());
    };
  }

  private String row() {
    return "(%d, %s, %s)".formatted(random.nextInt(8), value(), value());
  }

  private String column() {
    return pick("id", "x", "y");
  }

  private String value() {
    return random.nextInt(6) == 0 ? "NULL" : Integer.toString(random.nextInt(8));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
