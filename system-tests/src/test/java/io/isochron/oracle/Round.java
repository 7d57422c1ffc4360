package io.isochron.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.oracle.RandomChanges.Change;
import io.isochron.testkit.postgres.Answer;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Gives a cluster and a PostgreSQL the same tables and the same history, all made from one seed,
 * and then asks both the same queries. PostgreSQL keeps each old version in a schema of its own.
 */
public final class Round {
  private static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");
  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Europe/London", "Asia/Tokyo", "Australia/Lord_Howe");
  private static final Pattern VERSIONED = Pattern.compile("(\\w+)@(\\d)");

  /** The first is cold, the last is the latest, and the one between is old but hot. */
  private static final int VERSIONS = 3;

  private static final int CHANGES_BETWEEN_VERSIONS = 12;

  private final long seed;
  private final Connection ours;
  private final Connection postgres;
  private final Findings findings;
  private final Dice dice;
  private List<String> engines = ENGINES;
  private final List<RandomTable> small = new ArrayList<>();
  private final List<RandomTable> all = new ArrayList<>();
  private final List<String> deltas = new ArrayList<>();

  /** Rounds of different seeds can run side by side, each on its own connections. */
  public Round(long seed, Connection ours, Connection postgres, Findings findings) {
    this.seed = seed;
    this.ours = ours;
    this.postgres = postgres;
    this.findings = findings;
    dice = new Dice(seed);
    for (int rows : List.of(3, 8, 20)) {
      small.add(RandomTable.of(dice, "t%d_%d".formatted(seed, rows), rows));
    }
    all.addAll(small);
    all.add(RandomTable.of(dice, "t%d_large".formatted(seed), 1500));
  }

  /** Keeps the tables in other engines than the standard ones, and asks those. */
  public Round in(List<String> others) {
    engines = others;
    return this;
  }

  /** Makes the tables and changes them, comparing each change's outcome and the rows after it. */
  public void makeHistory() {
    both("set time zone '" + dice.any(ZONES) + "'");
    RandomChanges changes = new RandomChanges(dice, small);
    for (RandomTable table : all) {
      both(table.create());
      if (!engines.equals(ENGINES)) {
        run(
            ours,
            "alter table %s set (engines = '%s')"
                .formatted(table.name(), String.join(",", engines)));
      }
      change(table, List.of(changes.fill(table)));
    }
    for (int version = 0; version < VERSIONS; version++) {
      for (int i = 0; i < CHANGES_BETWEEN_VERSIONS; i++) {
        RandomTable table = dice.any(all);
        change(table, dice.some(2, () -> changes.next(table)));
      }
      small.forEach(table -> change(table, List.of(changes.fill(table))));
      keep(version);
    }
    for (RandomTable table : all) {
      run(
          ours,
          "alter table %s archive history before delta %s".formatted(table.name(), deltas.get(1)));
    }
  }

  /** Runs changes as one transaction, which is rolled back if the databases part ways. */
  private void change(RandomTable table, List<Change> changes) {
    both("begin");
    boolean alike = true;
    for (Change change : changes) {
      Answer expected = Answer.of(postgres, change.postgres());
      Answer actual = Answer.of(ours, change.ours());
      boolean counts = change.ours().equals(change.postgres());
      alike =
          findings.compare(
              counts ? expected : Answer.failure(expected.state()),
              List.of(counts ? actual : Answer.failure(actual.state())),
              "seed %d: %s".formatted(seed, change.ours()));
      if (!alike || !expected.state().isEmpty()) {
        break;
      }
    }
    both(alike ? "commit" : "rollback");
    ask(
        "select * from " + table.name(),
        false,
        List.of("auto"),
        "after " + changes.getLast().ours());
  }

  private void keep(int version) {
    deltas.add(run(ours, "select read_delta()").rows().getFirst());
    run(postgres, "create schema " + schema(version));
    for (RandomTable table : all) {
      String copy = schema(version) + "." + table.name();
      run(postgres, "create table %s as table %s; analyze %1$s".formatted(copy, table.name()));
    }
  }

  /** Asks each query of so many engines, which take turns. */
  public void askQueries(int count, int enginesEach) {
    RandomSelects selects = new RandomSelects(dice, small, all.getLast(), VERSIONS);
    for (int i = 0; i < count; i++) {
      int version = dice.below(VERSIONS);
      String zone = dice.any(ZONES);
      String delta = version == VERSIONS - 1 ? "'latest'" : deltas.get(version);
      run(ours, "set time zone '%s'; set delta = %s".formatted(zone, delta));
      run(postgres, "set time zone '%s'; set search_path = %s".formatted(zone, schema(version)));
      RandomSelects.Query query = selects.next();
      List<String> asked =
          IntStream.range(i, i + enginesEach)
              .mapToObj(it -> engines.get(it % engines.size()))
              .toList();
      ask(
          query.sql(),
          query.ordered(),
          asked,
          "version %d in %s on %s".formatted(version, zone, asked));
    }
  }

  private void ask(String sql, boolean ordered, List<String> engines, String when) {
    UnaryOperator<Answer> arranged = answer -> ordered ? answer : answer.sorted();
    String theirs =
        VERSIONED.matcher(sql).replaceAll(it -> schema(Integer.parseInt(it.group(2))) + ".$1");
    String own =
        VERSIONED
            .matcher(sql)
            .replaceAll(
                it ->
                    "$1 for system_time as of delta " + deltas.get(Integer.parseInt(it.group(2))));
    List<Answer> answers = new ArrayList<>();
    for (String engine : engines) {
      run(ours, "set engine = '" + engine + "'");
      answers.add(arranged.apply(Answer.of(ours, own)));
    }
    findings.compare(
        arranged.apply(Answer.of(postgres, theirs)),
        answers,
        "seed %d, %s: %s".formatted(seed, when, own));
  }

  /** Makes PostgreSQL's copy of one version wrong in one column of the small tables. */
  public void plantFault(int version) {
    for (RandomTable table : small) {
      String column =
          table.values().stream()
              .filter(it -> it.family() == Family.INT)
              .toList()
              .getFirst()
              .name();
      run(
          postgres,
          "update %s.%s set %s = %3$s / 2".formatted(schema(version), table.name(), column));
    }
  }

  public void dropTables() {
    run(ours, "set delta = 'latest'");
    run(postgres, "reset search_path");
    for (RandomTable table : all) {
      run(ours, "drop table " + table.name() + " purge");
      run(postgres, "drop table " + table.name());
    }
    IntStream.range(0, VERSIONS)
        .forEach(it -> run(postgres, "drop schema " + schema(it) + " cascade"));
  }

  private String schema(int version) {
    return "s%d_%d".formatted(seed, version);
  }

  private void both(String sql) {
    run(ours, sql);
    run(postgres, sql);
  }

  private static Answer run(Connection connection, String sql) {
    Answer answer = Answer.of(connection, sql);
    assertThat(answer.state()).as(sql).isEmpty();
    return answer;
  }
}
