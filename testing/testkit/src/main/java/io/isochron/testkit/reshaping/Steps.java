package io.isochron.testkit.reshaping;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Draws the statements of one transaction. Others may have overtaken the names that it knows. */
final class Steps {
  static final List<String> NAMES = List.of("one", "two", "three", "aside.one", "aside.two");
  static final String COLUMNS = "(k INT PRIMARY KEY, n BIGINT) WITH (shards = 2)";
  static final int RETAINED = 12;

  private final RandomGenerator random;
  private final LongSupplier pastDelta;
  private final List<String> living;

  Steps(RandomGenerator random, LongSupplier pastDelta, List<String> living) {
    this.random = random;
    this.pastDelta = pastDelta;
    this.living = new ArrayList<>(living);
  }

  /** A few statements that belong together. */
  List<Step> next() {
    String name = any(NAMES);
    if (!living.contains(name)) {
      return random.nextInt(6) == 0 ? List.of(purge(name)) : List.of(create(name), upsert(name));
    }
    String other =
        any(
            NAMES.stream()
                .filter(it -> !it.equals(name) && schemaOf(it).equals(schemaOf(name)))
                .toList());
    String passing = schemaOf(name) + "passing";
    long delta = pastDelta.getAsLong();
    return switch (random.nextInt(24)) {
      case 0, 1, 2 -> List.of(rebuild(name));
      case 3, 4, 5 ->
          living.contains(other)
              ? List.of(rename(name, passing), rename(other, name), rename(passing, other))
              : List.of(rename(name, other));
      case 6 ->
          List.of(
              Step.of("LOCK TABLE " + name),
              create(passing),
              Step.ofDelta(
                  "INSERT INTO %s SELECT * FROM %s".formatted(passing, name),
                  it -> it.rows(passing).putAll(it.rows(name))),
              drop(name),
              rename(passing, name));
      case 7 -> List.of(drop(name));
      case 8, 9 ->
          List.of(
              Step.ofDelta(
                  "RESTORE TABLE %s TO DELTA %d".formatted(name, delta),
                  it -> it.restore(name, delta)));
      case 10, 11 -> List.of(Step.ofDelta("REVERT DELTA " + delta, it -> it.revert(delta)));
      case 12 -> List.of(read(name), upsert(name));
      case 13 -> List.of(read(name), rebuild(name), upsert(name));
      case 14 -> List.of(ofHistory(name, delta));
      case 15, 16, 17 -> List.of(dependent(name, delta));
      case 18, 19 -> List.of(requireNonNull(dependent(name, delta).opposite()));
      case 20 -> List.of(increase("UPDATE %s SET n = n + %d", name));
      case 21 -> List.of(delete(name));
      default -> List.of(upsert(name));
    };
  }

  private Step create(String name) {
    living.add(name);
    return Step.ofDelta(
        "CREATE TABLE %s %s"
            .formatted(name, COLUMNS.replace("k INT", any(List.of("k INT", "k SERIAL")))),
        it -> it.create(name));
  }

  private Step rename(String from, String to) {
    living.remove(from);
    living.add(to);
    return Step.ofDelta(
        "ALTER TABLE %s RENAME TO %s".formatted(from, to.substring(schemaOf(to).length())),
        it -> it.rename(from, to));
  }

  private Step drop(String name) {
    living.remove(name);
    return random.nextBoolean()
        ? purge(name)
        : Step.ofDelta("DROP TABLE %s CASCADE".formatted(name), it -> it.drop(name));
  }

  private static Step purge(String name) {
    return Step.ofDelta("DROP TABLE %s CASCADE PURGE".formatted(name), it -> it.purge(name));
  }

  Step rebuild(String name) {
    if (random.nextInt(4) == 0) {
      Step step = increase("ALTER TABLE %s ALTER n TYPE BIGINT USING n + %d", name);
      return Step.ofDelta(
          step.sql(),
          it -> {
            step.effect().accept(it, List.of());
            it.named(name).conversions.add(it.now);
          });
    } else if (random.nextInt(4) == 0) {
      // The change of type makes it a delta even if the table has that many shards.
      return Step.ofDelta(
          "ALTER TABLE %s SET (shards = %d), ALTER n TYPE BIGINT"
              .formatted(name, 1 << random.nextInt(3)),
          it -> it.named(name));
    }
    return Step.ofDelta(
        "ALTER TABLE %s ALTER %s"
            .formatted(
                name,
                any(
                    List.of(
                        "n TYPE NUMERIC(30,1)",
                        "n TYPE NUMERIC(30,2)",
                        "n TYPE BIGINT",
                        "k TYPE BIGINT",
                        "k TYPE SMALLINT"))),
        it -> it.named(name));
  }

  private Step increase(String statement, String name) {
    long more = newValue();
    return Step.ofDelta(
        statement.formatted(name, more), it -> it.rows(name).replaceAll((_, n) -> n + more));
  }

  Step upsert(String name) {
    int key = random.nextInt(Lives.KEYS - 1);
    long n = newValue();
    return Step.ofDelta(
        "UPSERT INTO %s VALUES (%d, %d), (%d, %d)".formatted(name, key, n, key + 1, n),
        it -> List.of(key, key + 1).forEach(each -> it.rows(name).put(each, n)));
  }

  private Step delete(String name) {
    int key = random.nextInt(Lives.KEYS);
    return Step.ofDelta(
        "DELETE FROM %s WHERE k = %d".formatted(name, key), it -> it.rows(name).remove(key));
  }

  /** A transaction that goes on to change the table must have read its latest rows. */
  static Step read(String name) {
    return new Step(
        Reading.query(name),
        (it, rows) -> Reading.requireRows(rows, it.named(name).rowsAt(it.now), name),
        true,
        null);
  }

  private Step ofHistory(String name, long delta) {
    String alter = "ALTER TABLE " + name;
    return switch (random.nextInt(4)) {
      case 0 ->
          Step.of(
              alter + " TRUNCATE HISTORY BEFORE DELTA " + delta,
              it -> it.named(name).floor = Math.max(it.named(name).floor, delta));
      case 1 ->
          Step.of(
              alter
                  + " SET (engines = '%s')"
                      .formatted(
                          any(List.of("row,column", "row,analytic", "column,memory,analytic"))));
      default ->
          Step.of(
              alter + " SET (retain_history = '%d deltas')".formatted(RETAINED),
              it -> it.named(name).hasRetention = true);
    };
  }

  /** Makes something that names a table, or that takes an id. */
  private Step dependent(String name, long delta) {
    int nth = random.nextInt(3);
    String tag = "tag" + nth;
    String view = "view" + nth;
    return switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          Step.of(
                  "CREATE TAG %s AS OF DELTA %d FOR TABLE %s".formatted(tag, delta, name),
                  it -> it.tag(tag, delta, name))
              .undoneBy(Step.of("DROP TAG IF EXISTS " + tag, it -> it.tags.remove(tag)));
      case 3, 4, 5 ->
          Step.of(
                  "CREATE VIEW %s AS SELECT k FROM %s".formatted(view, name),
                  it -> it.views.put(view, it.named(name)))
              .undoneBy(Step.of("DROP VIEW IF EXISTS " + view, it -> it.views.remove(view)));
      case 6 ->
          Step.of(
                  "CREATE VIEW past%d AS SELECT k FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
                      .formatted(nth, name, delta))
              .undoneBy(Step.of("DROP VIEW IF EXISTS past" + nth));
      case 7 ->
          Step.of("CREATE TYPE type%d AS ENUM ('x')".formatted(nth))
              .undoneBy(Step.of("DROP TYPE IF EXISTS type" + nth));
      case 8 ->
          Step.of(
                  "CREATE TABLE child%d %s"
                      .formatted(
                          nth,
                          COLUMNS.replace(
                              "KEY",
                              "KEY REFERENCES " + name + (nth % 2 == 0 ? "" : " NOT ENFORCED"))))
              .undoneBy(Step.of("DROP TABLE IF EXISTS child%d PURGE".formatted(nth)));
      default ->
          Step.of("GRANT SELECT ON %s TO PUBLIC".formatted(name))
              .undoneBy(Step.of("REVOKE SELECT ON %s FROM PUBLIC".formatted(name)));
    };
  }

  /** No row ever gets a value that it has, so the model sees every change. */
  private long newValue() {
    return random.nextLong(1, 1L << 48);
  }

  private static String schemaOf(String name) {
    return name.substring(0, name.indexOf('.') + 1);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
