package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.disk.LocalDisk;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by a key's first column, from a gateway that maps its memory node's rows. */
class PrefixInPlaceTest {
  private static final int INVOICES = 300;

  @ParameterizedTest
  @ValueSource(strings = {"shards = 2", "shards = 2, shard_by = 'invoice'"})
  void everyKindOfChangeShowsAtOnce(String options, @TempDir Path folder) throws SQLException {
    try (ScratchCluster cluster =
            new ScratchCluster(
                new LocalDisk(folder, UUID.randomUUID()),
                100_000,
                null,
                Throwable::printStackTrace);
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("SET max_wait = '2min'; SET statement_timeout = 0");
      sql.execute(
          "CREATE TABLE t (invoice INT, line INT, n INT, note TEXT, PRIMARY KEY (invoice, line))"
              + " WITH (%s)".formatted(options));
      for (int n = 1; n <= 2; n++) {
        sql.execute(
            ("UPSERT INTO t SELECT i / 2, mod(i, 2), %d, repeat(md5(i::text), 20)"
                    + " FROM generate_series(0, %d) i")
                .formatted(n, 2 * INVOICES - 1));
        for (int invoice = 0; invoice < INVOICES; invoice++) {
          assertThat(read(connection, "n", invoice)).containsExactly(n, n);
        }
        sql.execute("INSERT INTO t (invoice, line, n) VALUES (1, 2, 9)");
        sql.execute("DELETE FROM t WHERE invoice = 2 AND line = 0");
        assertThat(read(connection, "n", 1)).containsExactly(n, n, 9);
        assertThat(read(connection, "n", 2)).containsExactly(n);
        sql.execute("DELETE FROM t WHERE invoice = 1 AND line = 2");
      }
      sql.execute("ALTER TABLE t ADD extra INT DEFAULT 7");
      assertThat(read(connection, "extra", 3)).containsExactly(7, 7);
      assertThat(read(connection, "extra", INVOICES)).isEmpty();
    }
  }

  private static List<Integer> read(Connection connection, String column, int invoice)
      throws SQLException {
    try (PreparedStatement read =
        connection.prepareStatement(
            "SELECT " + column + " FROM t WHERE invoice = ? ORDER BY line")) {
      read.setInt(1, invoice);
      List<Integer> values = new ArrayList<>();
      try (ResultSet rows = read.executeQuery()) {
        while (rows.next()) {
          values.add(rows.getInt(1));
        }
      }
      return values;
    }
  }
}
