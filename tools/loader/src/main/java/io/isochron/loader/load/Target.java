package io.isochron.loader.load;

import io.isochron.client.Sql;
import java.util.List;

/**
 * The table that a load's name meant when it was looked up.
 *
 * @param origin tells it from every other, whatever they are called and however often rebuilt
 */
record Target(String schema, String name, String origin) {
  /** Gives one row for {@link #of}, or none if there is no such table. */
  static String query(Portion portion) {
    return "SELECT nspname, relname, table_origin(quote_ident(nspname) || '.' || quote_ident(relname)) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass("
        + Sql.literal(portion.sql())
        + ")";
  }

  static Target of(List<String> row) {
    return new Target(row.get(0), row.get(1), row.get(2));
  }

  /** As a {@link Sql#tableName}, which means it under any search path. */
  String tableName() {
    return Sql.tableName(Sql.identifier(schema) + "." + Sql.identifier(name));
  }

  /** As the views of {@code sys} give it. */
  String storedName() {
    return schema.equals("public") ? name : schema + "." + name;
  }
}
