package io.isochron.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.oracle.RandomChanges.Change;
import io.isochron.testkit.postgres.Answer;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives a cluster and a PostgreSQL the same tables and the same history, all made from one seed,
 * and then asks both the same queries. PostgreSQL keeps each old version in a schema of its own.
 */
public final class Round {
  private static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  /** Under the setting UTC+3, PostgreSQL 18 takes the name UTC in a value for that offset. */
  private static final List<String> ZONES =
      List.of(
          "UTC", "America/New_York", "Europe/London", "Asia/Tokyo", "Australia/Lord_Howe", "XYZ+3");

  /**
   * Copies of the zones' data disagree about the past, so these are asked only about recent years.
   */
  private static final String RECENT_ZONES =
      "[[CET;eet;MET;WET;EST;MST;HST;EST5EDT;PST8PDT;Etc/GMT+5;GMT-2;utc;Israel;Europe/Dublin;Asia/Kolkata;America/St_Johns;Pacific/Chatham;Africa/Cairo]]";

  private static final Pattern VERSIONED = Pattern.compile("(\\w+)@(\\d)");

  /** The first is cold, the last is the latest, and the one between is old but hot. */
  private static final int VERSIONS = 3;

  private static final int CHANGES_BETWEEN_VERSIONS = 12;

  /** Joins of joins can multiply the small tables up to this, and a test's gateway is small. */
  private static final int MANY_ROWS = 50_000;

  /** PostgreSQL's time for some windows is quadratic in their rows, and can be hours. */
  private static final String POSTGRES_PATIENCE = "20s";

  private static final String TIMED_OUT = "57014";

  private static final Pattern ROWS_OF_STEP = Pattern.compile("actual rows=(\\d+)");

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
      int shardBy = dice.below(table.keyWidth() + 1);
      run(postgres, table.create());
      run(
          ours,
          table.create()
              + (shardBy == 0
                  ? ""
                  : " with (shard_by = '%s')"
                      .formatted(RandomTable.names(table.key().subList(0, shardBy)))));
      if (!engines.equals(ENGINES)) {
        run(
            ours,
            "alter table %s set (engines = '%s')"
                .formatted(table.name(), String.join(",", engines)));
      }
      change(table, List.of(changes.fill(table)));
      for (RandomTable.Column column : table.columns()) {
        if (dice.oneIn(2)) {
          List<RandomTable.Column> indexed = new ArrayList<>(List.of(column));
          indexed.addAll(dice.some(2, () -> dice.any(table.columns())).subList(0, dice.below(2)));
          run(ours, "create index on %s (%s)".formatted(table.name(), RandomTable.names(indexed)));
        }
      }
    }
    for (int version = 0; version < VERSIONS; version++) {
      if (version > 0) {
        widenSomeColumns(dice.any(all));
      }
      for (int i = 0; i < CHANGES_BETWEEN_VERSIONS; i++) {
        RandomTable table = dice.any(all);
        change(
            table,
            dice.oneIn(6)
                ? dice.some(4, () -> changes.patch(table))
                : dice.some(2, () -> changes.next(table)));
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

  private void widenSomeColumns(RandomTable table) {
    both(
        dice.some(4, () -> dice.any(table.columns())).stream()
            .distinct()
            .map(it -> " alter %s type %s".formatted(it.name(), it.family().wider(it.type())))
            .collect(Collectors.joining(",", "alter table " + table.name(), "")));
  }

  /** Runs changes as one transaction or one statement, undone if the databases part ways. */
  private void change(RandomTable table, List<Change> changes) {
    run(postgres, "begin");
    // In a shared write, upserts of some columns are filled and settled on the nodes.
    boolean shared =
        changes.stream().noneMatch(it -> it.ours().equals(it.postgres())) && dice.oneIn(2);
    boolean alone = !shared && changes.size() == 1 && dice.oneIn(2);
    boolean alike = true;
    boolean begun = false;
    for (Change change : changes) {
      Answer expected = Answer.of(postgres, change.postgres());
      alone &= expected.state().isEmpty(); // A statement on its own could not be rolled back.
      if (!alone && !begun) {
        run(ours, "begin");
        if (shared) {
          run(ours, "select write_id()");
        }
        begun = true;
      }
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
    RandomTable.Column column = dice.any(table.columns());
    ask(
        "select * from %s where %s = (select %2$s from %1$s order by %s limit 1 offset %d)"
            .formatted(table.name(), column.name(), RandomTable.names(table.key()), dice.below(4)),
        false,
        List.of("auto"),
        "perhaps by an index");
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
    run(postgres, "set statement_timeout = '" + POSTGRES_PATIENCE + "'");
    for (int i = 0; i < count; i++) {
      int version = dice.below(VERSIONS);
      String zone = dice.any(ZONES);
      if (dice.oneIn(20)) {
        askAboutZones();
      }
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

  private void askAboutZones() {
    String zone = dice.choose(RECENT_ZONES);
    String time =
        dice.choose("'[[2005;2013;2024]]-[[01-15;03-31;07-01;10-27]] [[00:30;01:30;02:30;12:00]]");
    both("set time zone '" + zone + "'");
    ask(
        "select %1$s'::timestamptz, %1$s %2$s'::timestamptz, %1$s+00'::timestamptz at time zone '%2$s', date_trunc('day', %1$s+00'::timestamptz), %1$s'::timestamptz + interval '1 day'"
            .formatted(
                time, dice.choose("[[CET;EET;MET;WET;EST;CEST;PDT;JST;SGT;Europe/Oslo;EST5EDT]]")),
        true,
        List.of("auto"),
        "in " + zone);
  }

  /** Compares the answers to one query, in any order. */
  public void ask(String sql) {
    ask(sql, false, List.of("auto"), "as given");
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
    Binding parameters = dice.any(List.of(Binding.values()));
    for (String engine : engines) {
      run(ours, "set engine = '" + engine + "'");
      answers.add(arranged.apply(parameters.ask(ours, own)));
    }
    String context = "seed %d, %s, %s: %s".formatted(seed, when, parameters, own);
    Predicate<Answer> outOfMemory = answer -> answer.state().equals("53200");
    if (answers.stream().anyMatch(outOfMemory) && handlesManyRows(theirs)) {
      answers.removeIf(outOfMemory);
      if (answers.isEmpty()) {
        findings.noteTooLarge("us", context);
        return;
      }
    }
    Answer expected = parameters.ask(postgres, theirs);
    if (expected.state().equals(TIMED_OUT)) {
      findings.noteTooLarge("PostgreSQL", context);
    } else {
      findings.compare(arranged.apply(expected), answers, context);
    }
  }

  /** Whether one run of some step gives many rows in PostgreSQL, which can spill them to disk. */
  private boolean handlesManyRows(String sql) {
    return Answer.of(postgres, "explain (analyze, timing off) " + sql).rows().stream()
        .flatMap(line -> ROWS_OF_STEP.matcher(line).results())
        .anyMatch(rows -> Long.parseLong(rows.group(1)) >= MANY_ROWS);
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
    run(postgres, "reset search_path; reset statement_timeout");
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
