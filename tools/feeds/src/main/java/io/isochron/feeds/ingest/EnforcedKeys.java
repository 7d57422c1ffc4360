package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;

/**
 * A table that Debezium feeds is a replica. Its source has checked its foreign keys and run their
 * actions. Topics have no order between them, so doing either again would refuse or lose rows.
 */
final class EnforcedKeys {
  private EnforcedKeys() {}

  /** For a table at either end of an enforced foreign key. */
  static IsochronException refusal(WireConnection connection, String sqlName) throws SQLException {
    String query =
        "SELECT 'ALTER TABLE ' || conrelid::regclass::text || ' ALTER CONSTRAINT ' || quote_ident(conname) || ' NOT ENFORCED' FROM pg_constraint WHERE contype = 'f' AND conenforced AND %s::regclass IN (conrelid, confrelid) ORDER BY 1"
            .formatted(Sql.literal(sqlName));
    List<String> statements = connection.run(query);
    return SqlState.NOT_SUPPORTED.error(
        "table %s is at one end of an enforced foreign key. Debezium's source has run its checks and actions, and running them again would lose rows. "
                .formatted(sqlName)
            + (statements.isEmpty()
                ? "The key is of a table that this user cannot see. Have its owner run the ALTER TABLE ... NOT ENFORCED that this gives them: "
                    + query
                : "Run: " + String.join("; ", statements)));
  }
}
