package io.isochron.feeds.postgres;

import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import io.isochron.feeds.postgres.SourceTable.Column;
import io.isochron.feeds.postgres.SourceTable.Range;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One table's way into the cluster, as one delta. Its ranges go side by side. */
final class TableCopy {
  private static final int MESSAGE_BYTES = 256 << 10;

  private interface RangeWork {
    Contents on(Range range, int number, Snapshot.Reader reader) throws SQLException;
  }

  private final SourceTable table;
  private final Snapshot snapshot;
  private final int streams;
  private final List<Range> ranges;
  private final Runnable whenAdvanced;
  private final AtomicLong bytesRead = new AtomicLong();
  private volatile @Nullable Contents inSource;

  TableCopy(SourceTable table, Snapshot snapshot, int streams, Runnable whenAdvanced) {
    this.table = table;
    this.snapshot = snapshot;
    this.streams = streams;
    this.whenAdvanced = whenAdvanced;
    ranges = table.ranges(streams);
  }

  SourceTable table() {
    return table;
  }

  /** Of {@link SourceTable#bytes}, in the latest pass. */
  long bytesRead() {
    return bytesRead.get();
  }

  /** Reads the table, unless a copy has done so. */
  Contents inSource() throws SQLException {
    Contents known = inSource;
    return known != null
        ? known
        : measured(
            eachRange(
                () -> {},
                (range, _, reader) -> {
                  Contents.Sum sum = new Contents.Sum();
                  reader.copy(range.query(), sum::add);
                  return sum.result();
                }));
  }

  private Contents measured(Contents contents) {
    inSource = contents;
    return contents;
  }

  /** Reads the table, for the columns that have a value that the cluster cannot hold. */
  List<String> misfits() throws SQLException {
    List<Column> risky = table.columns().stream().filter(it -> !it.misfit().isEmpty()).toList();
    String tests =
        risky.stream().map(it -> "bool_or(" + it.misfit() + ")").collect(Collectors.joining(", "));
    Set<Column> found = ConcurrentHashMap.newKeySet();
    if (!risky.isEmpty()) {
      eachRange(
          () -> {},
          (range, _, reader) -> {
            List<String> answers =
                reader
                    .rows("SELECT %s FROM (%s) AS part".formatted(tests, range.query()))
                    .getFirst();
            for (int i = 0; i < risky.size(); i++) {
              if (answers.get(i).equals("t")) {
                found.add(risky.get(i));
              }
            }
            return Contents.NONE;
          });
    }
    return risky.stream()
        .filter(found::contains)
        .map(
            it ->
                "column %s.%s: the cluster cannot hold its values where %s"
                    .formatted(table.name(), Sql.identifier(it.name()), it.misfit()))
        .toList();
  }

  /** Copies the rows, unless they are there, and proves that they are the snapshot's. */
  Contents fill(GatewayLink link, Connections gateways, Ledger ledger) throws SQLException {
    Contents saved =
        link.retrying(
            cluster -> {
              cluster.run(Import.BEGIN);
              ledger.take(cluster, table.name());
              if (cluster.run("SELECT 1 FROM " + table.name() + " LIMIT 1").isEmpty()) {
                Ledger.sign(cluster, table.name(), measured(copy(cluster, gateways)));
              }
              cluster.run("COMMIT");
              return Contents.of(cluster, table.name());
            });
    if (!saved.equals(inSource())) {
      throw SqlState.DAMAGED.error(
          "table %s differs from the source: it has %s, where the source has %s"
              .formatted(table.name(), saved, inSource()));
    }
    return saved;
  }

  private Contents copy(WireConnection owner, Connections gateways) throws SQLException {
    if (ranges.size() < 2) {
      return eachRange(() -> {}, (range, _, reader) -> send(range, reader, owner));
    }
    String write = owner.run("SELECT write_id()").getFirst();
    try (Connections joined = gateways.another()) {
      return eachRange(
          joined::close,
          (range, number, reader) -> {
            try (WireConnection stream = joined.open(number, Duration.ZERO)) {
              stream.run(GatewayLink.SETTINGS + "; SET write = " + Sql.literal(write));
              return send(range, reader, stream);
            }
          });
    }
  }

  private Contents send(Range range, Snapshot.Reader reader, WireConnection cluster)
      throws SQLException {
    Contents.Sum sum = new Contents.Sum();
    ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
    try {
      cluster.beginCopy("COPY %s (%s) FROM STDIN".formatted(table.name(), table.columnList()));
      reader.copy(
          range.query(),
          line -> {
            sum.add(line);
            for (int at = 0; at < line.length; ) {
              int length = Math.min(line.length - at, message.remaining());
              message.put(line, at, length);
              at += length;
              if (!message.hasRemaining()) {
                cluster.copy(message.flip());
                message.clear();
              }
            }
          });
      cluster.copy(message.flip());
      cluster.endCopy();
    } catch (ServerError e) {
      String column = e.column().isEmpty() ? "" : ", column " + Sql.identifier(e.column());
      throw new SQLException(
          "table " + table.name() + column + ": " + e.getMessage(), e.getSQLState(), e);
    }
    return sum.result();
  }

  private Contents eachRange(Runnable stop, RangeWork work) throws SQLException {
    bytesRead.set(0);
    AtomicReference<Contents> total = new AtomicReference<>(Contents.NONE);
    WorkerGroup workers = new WorkerGroup(stop);
    workers.share(
        Math.min(streams, ranges.size()),
        ranges.size(),
        number -> {
          Range range = ranges.get(number);
          snapshot.reading(
              range.heap().name(),
              reader -> {
                total.accumulateAndGet(work.on(range, number, reader), Contents::plus);
                reader.requireSame(range.heap().name(), range.heap().oid());
              });
          bytesRead.addAndGet(range.bytes());
          whenAdvanced.run();
        });
    workers.finish();
    return Objects.requireNonNull(total.get());
  }
}
