package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.engine.server.Layout;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A query for the columns of a copy whose types have been changed by hand. Their bytes would be
 * misread, their values have been rounded, or they sort in another order.
 */
record Retyped(String query) {
  /** Names go into the statement in hexadecimal, since COPY takes no parameters. */
  static Retyped of(Tables tables, Layout layout) {
    Map<String, String> types =
        new TreeMap<>(
            Map.of(
                "sys_key", "bytea", "sys_rest", "bytea", "sys_from", "bigint", "sys_to", "bigint"));
    layout.fields().forEach(field -> types.put(field.name(), field.type().toString()));
    String made =
        types.entrySet().stream()
            .map(
                it ->
                    '"'
                        + HexFormat.of().formatHex(it.getKey().getBytes(UTF_8))
                        + "\":\""
                        + it.getValue()
                        + '"')
            .collect(Collectors.joining(","));
    return new Retyped(
        """
        SELECT attname::text FROM pg_attribute
        WHERE attrelid IN ('%s'::regclass, '%s'::regclass) AND attnum > 0
          AND CASE WHEN attcollation IN (0, 'pg_catalog."C"'::regcollation::oid)
              THEN format_type(atttypid, atttypmod) ELSE '' END
            <> '{%s}'::jsonb ->> encode(convert_to(attname::text, 'UTF8'), 'hex')
        """
            .formatted(tables.current(), tables.history(), made));
  }

  Done requireNone(Session session) throws SQLException {
    for (byte[] column : session.query(query)) {
      throw SqlState.DAMAGED.error(
          "its server has changed the type of the column " + new String(column, UTF_8));
    }
    return Done.DONE;
  }
}
