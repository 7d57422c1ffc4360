package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a read, a name means the table that had it at the delta that is read. */
class PastNamesTest extends GatewayTest {
  private static final String BY_KEY = "SELECT n FROM # WHERE id = 1";
  private static final String SWAP = "ALTER TABLE # RENAME TO #_old; ALTER TABLE #_new RENAME TO #";

  private long createTwin(String name) throws SQLException {
    return one.commit(
        "CREATE TABLE %s (LIKE public.# INCLUDING ALL); INSERT INTO %1$s VALUES (1, 'twin', 99)"
            .formatted(name));
  }

  @Test
  void aReadByKeyBeforeASwapIgnoresThePlanForToday() throws SQLException {
    long before = createTwin("#_new");
    one.run(SWAP);
    for (Sql reader : List.of(one, two)) {
      assertThat(reader.run(BY_KEY)).isEqualTo("99");
      reader.run("SET delta = " + before);
      assertThat(reader.run(BY_KEY)).isEqualTo("10");
      reader.run("RESET delta");
      assertThat(reader.run(BY_KEY)).isEqualTo("99");
    }
  }

  @Test
  void aPreparedReadFollowsItsDeltaAcrossASwap() throws SQLException {
    long before = createTwin("#_new");
    long after = one.commit(SWAP);
    String sql = "SELECT n FROM " + table + " FOR SYSTEM_TIME AS OF DELTA ? WHERE id = 1";
    try (PreparedStatement read = two.connection().prepareStatement(sql)) {
      for (int i = 0; i < 16; i++) {
        read.setLong(1, i % 2 == 0 ? after : before);
        assertThat(Sql.text(read.executeQuery())).isEqualTo(i % 2 == 0 ? "99" : "10");
      }
    }
  }
}
