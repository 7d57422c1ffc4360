package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Generated transactions with definitions, savepoints and errors give a real PostgreSQL's answers,
 * and leave its tables. {@code -Dseed} and {@code -Drounds}; a round has ten transactions.
 */
class TransactionAgreementTest {
  private static final int TRANSACTIONS = 10;
  private static final int MOST_REPORTS = 5;

  private static final String COLUMNS =
      """
      SELECT relname::text, attname::text, attnotnull FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      WHERE relname IN ('#_a', '#_b', '#_c') AND attnum > 0 AND NOT attisdropped ORDER BY 1, attnum
      """;
  private static final String OTHERS =
      "SELECT relname::text FROM pg_class WHERE relname IN ('#_v', '#_i0', '#_i1') ORDER BY 1";

  private static PostgresServer server;
  private static Connection postgres;
  private static int prefixes;

  @BeforeAll
  static void start() throws IOException, SQLException {
    server = new PostgresServer();
    postgres = server.connect();
    new Sql(postgres, "").run("SET default_transaction_isolation = 'repeatable read'");
  }

  @AfterAll
  static void stop() throws SQLException {
    postgres.close();
    server.close();
  }

  @Test
  void seededTransactionsGiveTheSameAnswersAndLeaveTheSameTables() throws SQLException {
    long first = Long.getLong("seed", new Random().nextInt(1_000_000_000));
    List<String> reports = new ArrayList<>();
    long last = first + Integer.getInteger("rounds", 15);
    for (long seed = first; seed < last && reports.size() < MOST_REPORTS; seed++) {
      List<String> script = draw(new SplittableRandom(seed));
      String mode = seed % 2 == 0 ? "preferQueryMode=simple" : "prepareThreshold=0";
      Optional<String> difference = difference(script, mode);
      if (difference.isPresent()) {
        List<String> least = shrink(script, mode);
        reports.add(
            "-Dseed=%d -Drounds=1, %s%n%s%n%s%n"
                .formatted(
                    seed, mode, show(least), difference(least, mode).orElse(difference.get())));
      }
    }
    assertThat(reports).isEmpty();
    assertThat(SmallCluster.HALTS).isEmpty();
  }

  /** Plays each statement on PostgreSQL as it is drawn, so that the next can fit what exists. */
  private static List<String> draw(SplittableRandom random) throws SQLException {
    RandomTransactions dice = new RandomTransactions(random);
    Sql sql = new Sql(postgres, "drawn" + prefixes++);
    List<String> script = new ArrayList<>();
    for (int i = 0; i < TRANSACTIONS; i++) {
      int length = random.nextInt(1, 16);
      script.addAll(dice.chance(75) ? block(sql, dice, length) : oneQuery(sql, dice, length / 3));
    }
    cleanUp(sql, "");
    return script;
  }

  private static List<String> block(Sql sql, RandomTransactions dice, int length)
      throws SQLException {
    List<String> block = new ArrayList<>();
    List<String> savepoints = new ArrayList<>();
    for (String next = dice.begin(); ; ) {
      block.add(next);
      if (play(sql, next).state().isEmpty()) {
        noteSavepoint(next, savepoints);
      }
      boolean failed = state(sql) == TransactionState.FAILED;
      if (state(sql) == TransactionState.IDLE) {
        return block;
      } else if (block.size() > length + (failed ? 1 : 0)
          || failed && savepoints.isEmpty() && dice.chance(70)) {
        next = dice.end();
      } else if (failed) {
        next = dice.afterError(savepoints);
      } else {
        next =
            dice.chance(savepoints.isEmpty() ? 40 : 25)
                ? dice.savepoint(savepoints)
                : dice.statement(tables(sql), true);
      }
    }
  }

  private static void noteSavepoint(String statement, List<String> savepoints) {
    String name = statement.substring(statement.lastIndexOf(' ') + 1);
    if (statement.startsWith("SAVEPOINT")) {
      savepoints.add(name);
    } else if (statement.startsWith("RELEASE") || statement.startsWith("ROLLBACK TO")) {
      int kept = savepoints.lastIndexOf(name) + (statement.startsWith("RELEASE") ? 0 : 1);
      savepoints.subList(kept, savepoints.size()).clear();
    }
  }

  /** Statements that are sent together, outside a block. */
  private static List<String> oneQuery(Sql sql, RandomTransactions dice, int more)
      throws SQLException {
    List<String> parts = new ArrayList<>();
    sql.run("BEGIN");
    while (parts.size() <= more && state(sql) == TransactionState.OPEN) {
      parts.add(dice.statement(tables(sql), false));
      var _ = play(sql, parts.getLast());
    }
    sql.run("COMMIT");
    return List.of(String.join("; ", parts));
  }

  private static Map<String, List<String>> tables(Sql sql) {
    Map<String, List<String>> tables = new TreeMap<>();
    for (String row : play(sql, COLUMNS).rows()) {
      String[] cells = row.replace(sql.table(), "#").split("\\|", -1);
      List<String> columns = tables.computeIfAbsent(cells[0], _ -> new ArrayList<>());
      if (!cells[1].equals("id")) {
        columns.add(cells[1]);
      }
    }
    return tables;
  }

  /** The first difference, also in what another gateway sees during and after each transaction. */
  private static Optional<String> difference(List<String> script, String mode) throws SQLException {
    String prefix = "played" + prefixes++;
    Sql theirs = new Sql(postgres, prefix);
    try (Connection writer = SmallCluster.connect(0, mode);
        Connection reader = SmallCluster.connect(1, "")) {
      Sql ours = new Sql(writer, prefix);
      Sql outside = new Sql(reader, prefix);
      ours.run("SET own_changes = 'visible'");
      try {
        return difference(script, ours, outside, theirs);
      } finally {
        cleanUp(ours, " PURGE");
        cleanUp(theirs, "");
      }
    }
  }

  private static Optional<String> difference(List<String> script, Sql ours, Sql outside, Sql theirs)
      throws SQLException {
    List<Answer> committed = contents(theirs);
    long delta = latestDelta(outside);
    for (String statement : script) {
      if (statement.equals("COMMIT") && !contents(outside).equals(committed)) {
        return differ("before a COMMIT, another connection sees", contents(outside), committed);
      }
      Answer expected = play(theirs, statement).sorted();
      Answer answer = play(ours, statement).sorted();
      if (!answer.equals(expected) || state(ours) != state(theirs)) {
        return differ(
            show(List.of(statement)) + " gives",
            List.of(state(ours), answer),
            List.of(state(theirs), expected));
      }
      if (state(theirs) == TransactionState.IDLE) {
        committed = contents(theirs);
        for (String engine : List.of("row", "column")) {
          outside.run("SET engine = '" + engine + "'");
          List<Answer> found = contents(outside);
          if (!found.equals(committed)) {
            return differ("afterwards the " + engine + " engine has", found, committed);
          }
        }
        long before = delta;
        delta = latestDelta(outside);
        if (delta > before + 1) {
          return differ("one transaction made deltas up to", delta, before + 1);
        }
      }
    }
    return Optional.empty();
  }

  private static long latestDelta(Sql sql) throws SQLException {
    return Long.parseLong(sql.run("SELECT read_delta()"));
  }

  private static Optional<String> differ(String what, Object ours, Object theirs) {
    return Optional.of("%s%n  %.600s%nand not%n  %.600s".formatted(what, ours, theirs));
  }

  private static List<Answer> contents(Sql sql) {
    List<Answer> contents = new ArrayList<>(List.of(play(sql, OTHERS), play(sql, COLUMNS)));
    for (String name : List.of("#_a", "#_b", "#_c", "#_v")) {
      contents.add(play(sql, "TABLE " + name).sorted());
    }
    return contents;
  }

  private static Answer play(Sql sql, String statement) {
    String text = statement.replace("#", sql.table());
    if (!text.startsWith("COPY")) {
      return Answer.of(sql.connection(), text);
    }
    int data = text.indexOf('\n');
    try {
      long rows =
          sql.copies().copyIn(text.substring(0, data), new StringReader(text.substring(data + 1)));
      return Answer.of(List.of(), List.of(Long.toString(rows)));
    } catch (SQLException e) {
      return Answer.failure(e.getSQLState());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static TransactionState state(Sql sql) throws SQLException {
    return sql.connection().unwrap(BaseConnection.class).getTransactionState();
  }

  private static void cleanUp(Sql sql, String purge) throws SQLException {
    sql.run("ROLLBACK");
    sql.run("RESET lock_timeout");
    for (String table : List.of("#_a", "#_b", "#_c")) {
      sql.run("DROP TABLE IF EXISTS " + table + " CASCADE" + purge);
    }
  }

  /** Leaves out ever shorter runs of statements, for as long as some difference remains. */
  private static List<String> shrink(List<String> script, String mode) throws SQLException {
    List<String> least = script;
    for (int run = Integer.highestOneBit(script.size()); run > 0; run /= 2) {
      for (int end = least.size(); end > 0; end -= run) {
        List<String> shorter = new ArrayList<>(least);
        shorter.subList(Math.max(0, end - run), end).clear();
        if (difference(shorter, mode).isPresent()) {
          least = shorter;
        }
      }
    }
    return least;
  }

  private static String show(List<String> script) {
    return script.stream()
        .map(it -> it.startsWith("COPY") ? describeCopy(it) : it)
        .collect(Collectors.joining(";\n"));
  }

  private static String describeCopy(String copy) {
    List<String> lines = copy.lines().toList();
    return "%s /* %d rows, up to %s */"
        .formatted(lines.getFirst(), lines.size() - 1, lines.getLast());
  }
}
