package io.isochron.loader.load;

import static io.isochron.core.error.Invariants.invariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.ShardShare;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.LocalCopy;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.Scratch;
import io.isochron.loader.input.Source;
import io.isochron.loader.input.StoredPiece;
import io.isochron.loader.input.TableColumns;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The changes that make a table, which nobody else can change meanwhile, equal to some files.
 *
 * <p>Both sides become lines of COPY text from the same writer, key first, so equal rows are equal
 * bytes. They meet in {@link Buckets}.
 */
final class Differences {
  private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
  private static final long BUDGET =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 4 / THREADS);
  private static final int BUFFER_BYTES = 256 << 10;

  private final Connections connections;
  private final TableColumns table;
  private final int keyColumns;
  private final RowChecks checks;
  private final List<Field> fields;
  private final List<String> names;
  private final Scratch scratch;
  private final Buckets buckets;

  Differences(
      Connections connections,
      TableColumns table,
      List<String> key,
      List<String> notNull,
      Scratch scratch) {
    this.connections = connections;
    this.table = table;
    this.scratch = scratch;
    keyColumns = key.size();
    fields =
        table.fields().stream()
            .sorted(Comparator.comparing(field -> !key.contains(field.name())))
            .toList();
    invariant(keyColumns > 0, "every table has a key");
    names = TableColumns.names(fields);
    checks = new RowChecks(names, keyColumns, notNull);
    buckets = new Buckets(scratch, 0);
  }

  /** Reads the table and the pieces, and returns each piece's digest. */
  long[] read(List<Piece> pieces, ZoneId zone, int turn, Progress progress) throws SQLException {
    for (Piece piece : pieces) {
      if (!Set.copyOf(piece.form().columns()).equals(Set.copyOf(names))) {
        throw SqlState.BAD_COPY_FORMAT.error(
            "%s has the columns %s; for --replace it must have exactly the table's, %s"
                .formatted(piece.source().name(), piece.form().columns(), names));
      }
    }
    WorkerGroup workers = new WorkerGroup(connections::close);
    for (ShardShare shards : ShardShare.split(THREADS)) {
      workers.start(() -> readTable(shards, turn + shards.part()));
    }
    long[] digests = new long[pieces.size()];
    workers.share(
        THREADS,
        pieces.size(),
        index -> digests[index] = readPiece(pieces.get(index), index, zone, progress));
    workers.finish();
    return digests;
  }

  /** The table cannot change, so the rows that a lost gateway had given only come again. */
  private void readTable(ShardShare shards, int turn) throws SQLException {
    List<WireConnection> lost = new ArrayList<>();
    while (true) {
      WireConnection connection = connections.openAvoiding(lost, turn, Duration.ZERO);
      try {
        readTable(shards, connection);
        return;
      } catch (SQLException e) {
        lost.add(connection);
        if (!Gateways.isGatewayTrouble(e)
            || connections.isClosed()
            || lost.size() == connections.gatewayCount()) {
          throw e;
        }
        connections.blame(connection);
      }
    }
  }

  private void readTable(ShardShare shards, WireConnection connection) throws SQLException {
    Buckets.Writer writer = buckets.new Writer();
    connection.copyOut(
        "SET TimeZone = 'UTC'; " + shards.copy(table.table(), Sql.identifiers(names), "text"),
        line ->
            add(
                writer,
                Comparison.TABLE,
                line.array(),
                line.arrayOffset() + line.position(),
                line.remaining()));
    writer.finish();
  }

  private long readPiece(Piece piece, int origin, ZoneId zone, Progress progress)
      throws SQLException {
    List<String> given = piece.form().columns();
    Buckets.Writer writer = buckets.new Writer();
    CopyWriter speller =
        new CopyWriter(
            CopyOptions.of(Map.of()),
            names,
            fields.stream().map(Field::type).toList(),
            ZoneOffset.UTC);
    ByteSink line = new ByteSink();
    LocalCopy copy =
        new LocalCopy(
            Sql.bareName(table.table()),
            given.stream().map(name -> fields.get(names.indexOf(name))).toList(),
            piece.form().options(),
            zone,
            rows -> {
              Vector[] columns =
                  names.stream()
                      .map(name -> rows.columns()[given.indexOf(name)])
                      .toArray(Vector[]::new);
              for (int row = 0; row < rows.rows(); row++) {
                checks.require(columns, rows, row);
                line.truncate(0);
                speller.row(columns, row, line);
                add(writer, origin, line.array(), 0, line.size());
              }
            });
    try {
      long digest = piece.send(copy, progress::add);
      copy.finish();
      writer.finish();
      return digest;
    } catch (ServerError e) {
      throw e.line(table.table()) == 0 ? e : piece.explain(e, e.line(table.table()));
    }
  }

  /** Keeps a line, without its ending. */
  private void add(Buckets.Writer writer, int origin, byte[] bytes, int from, int length) {
    int end = from - 1;
    for (int column = 0; column < keyColumns; column++) {
      do {
        end++;
      } while (bytes[end] != '\t' && bytes[end] != '\n');
    }
    writer.add(origin, end - from, bytes, from, length - 1);
  }

  /** The changes. Deletes come first, since two spellings may be one key, as -0 and 0 are. */
  List<Piece> changes() throws SQLException {
    Path[] files = new Path[2 * THREADS];
    Arrays.setAll(files, _ -> scratch.newFile());
    byte[] deleted = ("\t\\N".repeat(names.size() - keyColumns) + "\t1\n").getBytes(UTF_8);
    byte[] upserted = "\t0\n".getBytes(UTF_8);
    WorkerGroup workers = new WorkerGroup(() -> {});
    workers.share(
        THREADS,
        Buckets.COUNT,
        bucket -> {
          Path[] targets = {files[bucket % THREADS], files[THREADS + bucket % THREADS]};
          ByteSink[] buffers = {new ByteSink(), new ByteSink()};
          new Comparison(
                  scratch,
                  BUDGET,
                  (delete, keyLength, line) -> {
                    int side = delete ? 0 : 1;
                    buffers[side].write(line, 0, delete ? keyLength : line.length);
                    buffers[side].write(delete ? deleted : upserted);
                    if (buffers[side].size() >= BUFFER_BYTES) {
                      Buckets.append(targets[side], buffers[side]);
                    }
                  })
              .compare(buckets, bucket, 0);
          Buckets.append(targets[0], buffers[0]);
          Buckets.append(targets[1], buffers[1]);
        });
    workers.finish();

    Piece.Form form =
        Piece.Form.text(
            Stream.concat(names.stream(), Stream.of(TableColumns.OPERATION.name())).toList());
    return Stream.of(files)
        .map(file -> new Source("the differences", file, Source.Kind.PLAIN, file.toFile().length()))
        .filter(source -> source.size() > 0)
        .<Piece>map(source -> new StoredPiece(source, form))
        .toList();
  }
}
