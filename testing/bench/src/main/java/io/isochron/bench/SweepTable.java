package io.isochron.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A table of the sweep of write sizes, and what has been sent to it. Thread-safe. */
final class SweepTable {
  static final int COLUMNS = 8;

  private static final String[] PORTS = {"NLRTM", "DEHAM", "SGSIN", "USLAX", "CNSHA", "BRSSZ"};
  private static final String[] STATES = {"booked", "in_transit", "at_customs", "delivered"};
  private static final int COPY_BUFFER_BYTES = 64 << 10;

  final String name;
  private final AtomicLong keys = new AtomicLong();
  private final LongAdder versions = new LongAdder();
  private final LongAdder customers = new LongAdder();

  SweepTable(Connection connection, String name) throws SQLException {
    this.name = name;
    Sql.run(
        connection,
        """
        CREATE TABLE %s (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL, origin TEXT, destination TEXT,
          status TEXT, grams BIGINT, cents BIGINT, reference TEXT)"""
            .formatted(name));
  }

  /** The nth key. They are scattered, and none comes twice. */
  private static long key(long nth) {
    return nth * 0x9E3779B97F4A7C15L & Long.MAX_VALUE >> 16;
  }

  private Object[] row(long nth, SplittableRandom random) {
    long customer = random.nextInt(1_000_000);
    customers.add(customer);
    return new Object[] {
      key(nth),
      customer,
      PORTS[random.nextInt(PORTS.length)],
      PORTS[random.nextInt(PORTS.length)],
      STATES[random.nextInt(STATES.length)],
      random.nextLong(30_000_000),
      random.nextLong(10_000_000),
      "REF-" + Long.toHexString(random.nextLong()) + "-" + Long.toHexString(random.nextLong())
    };
  }

  /** Adds new rows by one COPY. */
  void copy(Connection connection, int rows, SplittableRandom random) throws SQLException {
    long first = keys.getAndAdd(rows);
    versions.add(rows);
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + name + " FROM STDIN");
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < rows; row++) {
      for (Object value : row(first + row, random)) {
        text.append(value).append('\t');
      }
      text.setCharAt(text.length() - 1, '\n');
      if (text.length() >= COPY_BUFFER_BYTES || row == rows - 1) {
        byte[] bytes = text.toString().getBytes(UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
        text.setLength(0);
      }
    }
    copy.endCopy();
  }

  String upsertText(int rows, boolean inPostgres) {
    String values =
        name
            + " VALUES "
            + String.join(", ", Collections.nCopies(rows, "(?, ?, ?, ?, ?, ?, ?, ?)"));
    return inPostgres
        ? "INSERT INTO "
            + values
            + " ON CONFLICT (id) DO UPDATE SET (customer, origin, destination, status, grams, cents, reference)"
            + " = (excluded.customer, excluded.origin, excluded.destination, excluded.status, excluded.grams,"
            + " excluded.cents, excluded.reference)"
        : "UPSERT INTO " + values;
  }

  /** Runs a statement of {@link #upsertText}. Every other one replaces rows that are there. */
  void upsert(PreparedStatement statement, int rows, SplittableRandom random) throws SQLException {
    long known = keys.get();
    long first =
        known > rows && random.nextBoolean() ? random.nextLong(known - rows) : keys.getAndAdd(rows);
    versions.add(rows);
    int parameter = 0;
    for (int row = 0; row < rows; row++) {
      for (Object value : row(first + row, random)) {
        statement.setObject(++parameter, value);
      }
    }
    statement.executeUpdate();
  }

  /** Checks that each engine has every key and every version that was sent. */
  void check(Connection connection) throws SQLException {
    String expected = "%d %d %d".formatted(keys.get(), versions.sum(), customers.sum());
    for (String engine : ShipmentsTable.ENGINES) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      String found =
          Sql.column(
                  connection,
                  "SELECT (count(*) - count(sys_to))::text || ' ' || count(*)::text || ' ' || coalesce(sum(customer), 0)::text FROM "
                      + name
                      + " FOR SYSTEM_TIME ALL")
              .getFirst();
      if (!found.equals(expected)) {
        throw SqlState.DAMAGED.error(
            "%s in %s has keys, versions and sum %s, not %s"
                .formatted(name, engine, found, expected));
      }
    }
  }
}
