package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class VolatileCallsTest extends GatewayTest {
  @Test
  void aCorrelatedWithQueryRunsOnceForEachOuterRowThoughADeeperSubqueryReadsIt()
      throws SQLException {
    String distinctDraws =
        """
        SELECT max((WITH w AS (SELECT random() + a AS r)
          SELECT count(DISTINCT (SELECT r FROM w WHERE b > 0)) FROM generate_series(1, 3) b))
        FROM generate_series(1, 2) a""";
    assertThat(one.run(distinctDraws)).isEqualTo("1");
  }
}
