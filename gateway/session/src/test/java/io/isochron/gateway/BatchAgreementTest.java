package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.gateway.RandomBatches.Batch;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;

/**
 * Generated batches, sent in each way that clients have, give what their statements give one by
 * one, here and in a real PostgreSQL. {@code -Dseed} and {@code -Drounds}.
 */
class BatchAgreementTest {
  private static final int BATCHES = 40;

  /**
   * What a batch gave.
   *
   * @param failed the place of the run that did, or -1 if none did or the driver does not say
   */
  private record Outcome(
      List<String> counts, List<String> rows, int failed, String state, String error) {
    static Outcome of(List<String> counts, List<String> rows) {
      return new Outcome(counts, rows.stream().filter(it -> !it.isEmpty()).toList(), -1, "", "");
    }

    static Outcome of(int failed, SQLException e, Sql sql) {
      var told = ((PSQLException) e).getServerErrorMessage();
      String error = (told.getMessage() + " " + told.getDetail()).replace(sql.table(), "#");
      return new Outcome(List.of(), List.of(), failed, e.getSQLState(), error);
    }

    Outcome unplaced() {
      return new Outcome(counts, rows, -1, state, error);
    }

    /** Of several faults in one row, either server may name any. */
    Outcome unworded() {
      return new Outcome(counts, rows, failed, "", "");
    }
  }

  @Test
  void seededBatchesGiveWhatTheirStatementsGiveOneByOne() throws SQLException, IOException {
    long first = Long.getLong("seed", new Random().nextInt(1_000_000_000));
    long before = SmallCluster.GATEWAYS.getFirst().traffic().runsTogether().sum();
    int rounds = Integer.getInteger("rounds", 4);
    try (PostgresServer server = new PostgresServer()) {
      for (long seed = first; seed < first + rounds; seed++) {
        try (Connection postgres = server.connect();
            Connection extended = SmallCluster.connect(0, "");
            Connection batching = SmallCluster.connect(0, "");
            Connection piping = SmallCluster.connect(0, "prepareThreshold=0");
            Connection simple = SmallCluster.connect(0, "preferQueryMode=simple")) {
          play(seed, List.of(postgres, extended, batching, piping, simple));
        }
      }
    }
    assertThat(SmallCluster.GATEWAYS.getFirst().traffic().runsTogether().sum() - before)
        .isGreaterThan(3L * rounds * BATCHES);
    assertThat(SmallCluster.HALTS).isEmpty();
  }

  private static void play(long seed, List<Connection> connections) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomBatches batches = new RandomBatches(random);
    List<Sql> all =
        IntStream.range(0, connections.size())
            .mapToObj(i -> new Sql(connections.get(i), "batch" + seed + "x" + i))
            .toList();
    for (String sql : batches.tables()) {
      everywhere(all, sql);
    }
    everywhere(all.subList(1, all.size()), "SET own_changes = visible");
    everywhere(all, "BEGIN");
    for (int i = 1; i <= BATCHES; i++) {
      Batch batch = batches.next();
      String where = "-Dseed=%d -Drounds=1: batch %d, %s".formatted(seed, i, batch);
      everywhere(all, "SAVEPOINT s");
      Outcome single = singly(all.get(1), batch);
      assertThat(single.unworded())
          .as(where)
          .isEqualTo(singly(all.get(0), batch.forPostgres()).unworded());
      assertThat(batched(all.get(2), batch)).as(where).isEqualTo(single);
      assertThat(piped(all.get(3), batch)).as(where).isEqualTo(single.unplaced());
      assertThat(scripted(all.get(4), batch)).as(where).isEqualTo(single.unplaced());
      if (single.failed >= 0) {
        everywhere(all, "ROLLBACK TO s");
        // The runs after the one that failed may have had numbers, which stay unused.
        everywhere(all, "SELECT setval('#_s_id_seq', %d)".formatted(1000 * i));
      }
      if (random.nextInt(5) == 0 || i == BATCHES) {
        everywhere(all, "COMMIT; BEGIN");
        for (String query : RandomBatches.CONTENTS) {
          String expected = all.getFirst().run(query);
          for (Sql sql : all) {
            assertThat(sql.run(query)).as("%s; %s", where, query).isEqualTo(expected);
          }
        }
      }
    }
    everywhere(all, "COMMIT");
    everywhere(all.subList(1, all.size()), "DROP TABLE #_t, #_p, #_s, #_c, #_h PURGE");
  }

  private static void everywhere(List<Sql> all, String statement) throws SQLException {
    for (Sql sql : all) {
      sql.run(statement);
    }
  }

  private static String named(Sql sql, String text) {
    return text.replace("#", sql.table());
  }

  private static void bind(PreparedStatement statement, List<Integer> values) throws SQLException {
    for (int i = 0; i < values.size(); i++) {
      statement.setObject(i + 1, values.get(i), Types.INTEGER);
    }
  }

  /** Adds the results of a statement that has been executed. */
  private static void read(Statement statement, int results, List<String> counts, List<String> rows)
      throws SQLException {
    for (int i = 0; i < results; i++, statement.getMoreResults()) {
      if (statement.getResultSet() == null) {
        counts.add("" + statement.getUpdateCount());
      } else {
        List<String> own = lines(Sql.text(statement.getResultSet()));
        counts.add("" + own.size());
        rows.addAll(own);
      }
    }
  }

  private static List<String> lines(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(";", -1));
  }

  private static Outcome singly(Sql sql, Batch batch) throws SQLException {
    List<String> counts = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    try (PreparedStatement statement = sql.connection().prepareStatement(named(sql, batch.sql()))) {
      for (List<Integer> values : batch.runs()) {
        bind(statement, values);
        statement.execute();
        read(statement, 1, counts, rows);
      }
    } catch (PSQLException e) {
      return Outcome.of(counts.size(), e, sql);
    }
    return Outcome.of(counts, rows);
  }

  private static Outcome batched(Sql sql, Batch batch) throws SQLException {
    boolean returns = batch.sql().contains("RETURNING");
    try (PreparedStatement statement =
        sql.connection()
            .prepareStatement(
                named(sql, batch.sql()),
                returns ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS)) {
      for (List<Integer> values : batch.runs()) {
        bind(statement, values);
        statement.addBatch();
      }
      List<String> counts = IntStream.of(statement.executeBatch()).mapToObj(it -> "" + it).toList();
      return Outcome.of(
          counts, returns ? lines(Sql.text(statement.getGeneratedKeys())) : List.of());
    } catch (BatchUpdateException e) {
      return Outcome.of(
          Integer.parseInt(e.getMessage().split(" ", -1)[2]), e.getNextException(), sql);
    }
  }

  /** A Parse, a Bind, a Describe and an Execute for each run, and then one Sync. */
  private static Outcome piped(Sql sql, Batch batch) throws SQLException {
    List<String> counts = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    String text = String.join(";", Collections.nCopies(batch.runs().size(), batch.sql()));
    try (PreparedStatement statement = sql.connection().prepareStatement(named(sql, text))) {
      bind(statement, batch.runs().stream().flatMap(List::stream).toList());
      statement.execute();
      read(statement, batch.runs().size(), counts, rows);
    } catch (PSQLException e) {
      return Outcome.of(-1, e, sql);
    }
    return Outcome.of(counts, rows);
  }

  /** One simple query. */
  private static Outcome scripted(Sql sql, Batch batch) throws SQLException {
    List<String> counts = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    List<String> texts = IntStream.range(0, batch.runs().size()).mapToObj(batch::written).toList();
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(named(sql, String.join("; ", texts)));
      read(statement, texts.size(), counts, rows);
    } catch (PSQLException e) {
      return Outcome.of(-1, e, sql);
    }
    return Outcome.of(counts, rows);
  }
}
