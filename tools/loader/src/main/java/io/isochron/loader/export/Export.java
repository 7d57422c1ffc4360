package io.isochron.loader.export;

import static java.util.Objects.requireNonNull;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.Retries;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.ShardShare;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.TableColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * What to export. The rows come in no particular order.
 *
 * @param table as SQL would read it
 * @param delta a number, a tag, or {@code latest}
 * @param streams how many connections read at once, from 1 to 64
 * @param forSpreadsheet whether to keep a spreadsheet from running or rounding any value
 */
public record Export(
    String table, String delta, Format format, int streams, boolean forSpreadsheet) {
  public static final int MOST_STREAMS = 64;

  public Export {
    if (forSpreadsheet && format == Format.PARQUET) {
      throw SqlState.INVALID_PARAMETER.error("--spreadsheet is for CSV files");
    }
  }

  /** How the file is written. All but the last are CSV. */
  public enum Format {
    CSV,
    GZIP,
    ZSTD,
    PARQUET;

    public static Format ofName(Path file) {
      String name = file.toString().toLowerCase(Locale.ROOT);
      return name.endsWith(".parquet")
          ? PARQUET
          : name.endsWith(".gz") ? GZIP : name.endsWith(".zst") ? ZSTD : CSV;
    }
  }

  /**
   * Returns the delta that was written. A regular file appears whole or not at all, and is begun
   * again if a gateway fails.
   *
   * @param file {@code -} for standard output
   */
  public long to(Path file, ConnectionSettings settings) throws SQLException {
    try (Destination destination = Destination.open(file)) {
      return write(destination, new Connections(new Gateways(settings), new Login(settings)));
    } catch (IOException e) {
      throw TextFiles.failure("write", file, e);
    } catch (UncheckedIOException e) {
      throw TextFiles.failure("write", file, requireNonNull(e.getCause()));
    }
  }

  private long write(Destination destination, Connections gateways)
      throws IOException, SQLException {
    if (destination instanceof Destination.Stream) {
      gateways.review(); // There will be no second try.
    }
    Retries retries = new Retries(gateways, Duration.ZERO);
    String fixed = delta;
    for (int turn = 0; ; turn++) {
      boolean connected = false;
      boolean begun = false;
      try (Connections connections = gateways.another()) {
        WireConnection first = connections.open(turn, Duration.ZERO);
        connected = true;
        // Only SET LOCAL, since a pooler may hand the connection to a stranger afterwards.
        fixed =
            first
                .run("SET LOCAL delta = " + Sql.literal(fixed) + "; SELECT read_delta()")
                .getFirst();
        String setUp = "SET LOCAL TimeZone = 'UTC'; SET LOCAL delta = " + Sql.literal(fixed) + "; ";
        first.run("BEGIN; " + setUp);
        List<Field> fields = first.describe("SELECT * FROM " + Sql.table(Sql.tableName(table)));
        requireTable(first, fields);
        first.run("ROLLBACK");
        begun = true;
        copy(connections, turn, setUp, fields, destination.out());
        if (destination instanceof Destination.Replacement file) {
          file.complete();
        }
        return Long.parseLong(fixed);
      } catch (SQLException e) {
        if (destination instanceof Destination.Replacement file) {
          file.empty();
        } else if (begun) {
          throw e;
        }
        retries.awaitNext(e, connected);
      }
    }
  }

  /** The rows are read by shard. A table has that as a hidden column, and a view has none. */
  private void requireTable(WireConnection connection, List<Field> shown) throws SQLException {
    String name = Sql.table(Sql.tableName(table));
    if (TableColumns.names(shown).contains("sys_shard") || !hasShards(connection, name)) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "%s is a view, and export takes only tables; in psql, use \\copy (SELECT * FROM %1$s) TO FILE CSV HEADER"
              .formatted(name));
    }
  }

  private static boolean hasShards(WireConnection connection, String name) throws SQLException {
    try {
      connection.describe("SELECT sys_shard FROM " + name);
      return true;
    } catch (SQLException e) {
      if (!ServerError.is(e, SqlState.UNDEFINED_COLUMN)) {
        throw e;
      }
      return false;
    }
  }

  private void copy(
      Connections connections, int turn, String setUp, List<Field> fields, OutputStream out)
      throws IOException, SQLException {
    // After a failure it is not closed, so that what has gone down a pipe does not look whole.
    TableFile file =
        format == Format.PARQUET
            ? new ParquetTableFile(out, fields)
            : new CsvTableFile(out, format, fields, forSpreadsheet);
    String selectList =
        forSpreadsheet
            ? String.join(", ", fields.stream().map(Spreadsheets::values).toList())
            : String.join(", ", fields.stream().map(Export::values).toList());
    WorkerGroup workers = new WorkerGroup(connections::close);
    for (ShardShare shards : ShardShare.split(streams)) {
      String copy = setUp + shards.copy(Sql.tableName(table), selectList, file.copyFormat());
      workers.start(
          () -> {
            TableFile.Part part = file.newPart();
            connections.open(turn + shards.part(), Duration.ZERO).copyOut(copy, part);
            part.finish();
          });
    }
    workers.finish();
    file.close();
  }

  /** A type that only the cluster knows, such as an enum or its array, is read as text. */
  private static String values(Field field) {
    return Sql.identifier(field.name()) + (field.isExact() ? "" : "::text");
  }
}
