package io.isochron.loader.export;

import static java.util.Objects.requireNonNull;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.ShardRange;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.TableColumns;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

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
   * Returns the delta that was written. A regular file appears whole or not at all.
   *
   * @param file {@code -} for standard output
   */
  public long to(Path file, ConnectionSettings settings) throws SQLException {
    try {
      if (file.toString().equals("-")) {
        return write(new FileOutputStream(FileDescriptor.out), settings);
      }
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        try (OutputStream pipe = Files.newOutputStream(file)) {
          return write(pipe, settings);
        }
      }
      return replace(Files.exists(file) ? file.toRealPath() : file, settings);
    } catch (IOException e) {
      throw TextFiles.failure("write", file, e);
    } catch (UncheckedIOException e) {
      throw TextFiles.failure("write", file, requireNonNull(e.getCause()));
    }
  }

  private long replace(Path file, ConnectionSettings settings) throws IOException, SQLException {
    Path partial = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
    partial.toFile().deleteOnExit();
    try (FileChannel out =
        FileChannel.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      if (Files.exists(file)) {
        Files.setPosixFilePermissions(partial, Files.getPosixFilePermissions(file));
      }
      long written = write(Channels.newOutputStream(out), settings);
      out.force(false);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      return written;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private long write(OutputStream out, ConnectionSettings settings)
      throws IOException, SQLException {
    try (Connections connections = new Connections(new Gateways(settings), new Login(settings))) {
      WireConnection first = connections.open(0, Duration.ZERO);
      String fixed =
          first.run("SET delta = " + Sql.literal(delta) + "; SELECT read_delta()").getFirst();
      String setUp = "SET TimeZone = 'UTC'; SET delta = " + Sql.literal(fixed) + "; ";
      first.run(setUp);
      List<Field> fields = first.describe("SELECT * FROM " + Sql.identifier(Sql.name(table)));

      // After a failure it is not closed, so that what has gone down a pipe does not look whole.
      TableFile file =
          format == Format.PARQUET
              ? new ParquetTableFile(out, fields)
              : new CsvTableFile(out, format, fields, forSpreadsheet);
      String selectList =
          forSpreadsheet
              ? String.join(", ", fields.stream().map(Spreadsheets::values).toList())
              : Sql.identifiers(TableColumns.names(fields));
      WorkerGroup workers = new WorkerGroup(connections::close);
      for (ShardRange shards : ShardRange.split(streams)) {
        String copy = setUp + shards.copy(Sql.name(table), selectList, file.copyFormat());
        workers.start(
            () -> {
              TableFile.Part part = file.newPart();
              connections.open(shards.part(), Duration.ZERO).copyOut(copy, part);
              part.finish();
            });
      }
      workers.finish();
      file.close();
      return Long.parseLong(fixed);
    }
  }
}
