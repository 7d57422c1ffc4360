package io.isochron.feeds.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.WireConnection;
import io.isochron.feeds.follow.Peeked.Action;
import io.isochron.feeds.follow.Peeked.Delta;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of deltas and sends them in order. Small deltas are read many at a time, with
 * one scan of each table. Any other streams through on all connections.
 */
final class DeltaSender {
  /** Deltas that are read together are held in memory, so both their rows and bytes are bounded. */
  private static final long GROUP_ROWS = 50_000;

  private static final long GROUP_BYTES = 64 << 20;
  private static final int BLOCK_BYTES = 256 << 10;

  private static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final RowStreams streams;
  private final Outlet outlet;

  DeltaSender(RowStreams streams, Outlet outlet) {
    this.streams = streams;
    this.outlet = outlet;
  }

  /** Sends the first of some deltas, and as many more as suit. Returns how many it sent. */
  int sendSome(List<Delta> deltas) throws SQLException {
    int count = 0;
    for (long rows = 0; count < deltas.size(); count++) {
      Delta next = deltas.get(count);
      rows += next.mostRows();
      if (rows > GROUP_ROWS || !next.actions().stream().allMatch(Action.Write.class::isInstance)) {
        break;
      }
    }
    while (count > 1) {
      try {
        sendTogether(deltas.subList(0, count));
        return count;
      } catch (TooLarge e) {
        count /= 4;
      }
    }
    sendAlone(deltas.getFirst());
    return 1;
  }

  private void sendTogether(List<Delta> deltas) throws SQLException {
    IdentityHashMap<TableShape, Map<Long, List<Event>>> events = new IdentityHashMap<>();
    List<RowStreams.Read> reads = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    for (Delta delta : deltas) {
      for (Action action : delta.actions()) {
        TableShape table = ((Action.Write) action).table();
        if (!events.containsKey(table)) {
          Map<Long, List<Event>> byDelta = new HashMap<>();
          events.put(table, byDelta);
          String query = table.eachChange(delta.previous(), deltas.getLast().number());
          reads.add(new RowStreams.Read(query, collecting(table, byDelta, bytes), () -> {}));
        }
      }
    }
    streams.run(reads);
    for (Delta delta : deltas) {
      long count = 0;
      for (Action action : delta.actions()) {
        List<Event> ofTable =
            requireNonNull(events.get(((Action.Write) action).table()))
                .getOrDefault(delta.number(), List.of());
        outlet.send(ofTable);
        count += ofTable.size();
      }
      sendEnd(delta, count);
    }
  }

  private WireConnection.Sink collecting(
      TableShape table, Map<Long, List<Event>> byDelta, AtomicLong bytes) {
    RowEvents rows = new RowEvents(table, outlet.isKeyed());
    return row -> {
      Event event = rows.of(row);
      if (bytes.addAndGet(event.json().length) > GROUP_BYTES) {
        throw new TooLarge();
      }
      byDelta.computeIfAbsent(rows.delta(), _ -> new ArrayList<>()).add(event);
    };
  }

  /** All that goes by the tables' old names comes first, since another table may take one. */
  private void sendAlone(Delta delta) throws SQLException {
    long number = delta.number();
    long previous = delta.previous();
    long count = 0;
    for (Action action : delta.actions()) {
      switch (action) {
        case Action.Rebuild(TableShape old, _) ->
            count += stream(delta, old, old.everyRow(previous, number, true));
        case Action.Drop(TableShape old) -> send(delta, old, "drop", "");
        case Action.Recovery() -> send(delta, null, "recovery", ",\"previous_delta\":" + previous);
        case Action.Write _, Action.Begin _, Action.Alter _ -> {}
      }
    }
    for (Action action : delta.actions()) {
      switch (action) {
        case Action.Alter(TableShape old, TableShape table) -> sendColumns(delta, old, table);
        case Action.Rebuild(TableShape old, TableShape table) -> sendColumns(delta, old, table);
        case Action.Begin(TableShape table) -> sendColumns(delta, table, table);
        case Action.Write _, Action.Drop _, Action.Recovery _ -> {}
      }
    }
    for (Action action : delta.actions()) {
      count +=
          switch (action) {
            case Action.Write(TableShape table) ->
                stream(delta, table, table.netChanges(previous, number));
            case Action.Alter(_, TableShape table) ->
                stream(delta, table, table.netChanges(previous, number));
            case Action.Begin(TableShape table) ->
                stream(delta, table, table.everyRow(number, number, false));
            case Action.Rebuild(_, TableShape table) ->
                stream(delta, table, table.everyRow(number, number, false));
            case Action.Drop _, Action.Recovery _ -> 0;
          };
    }
    sendEnd(delta, count);
  }

  private long stream(Delta delta, TableShape table, String query) throws SQLException {
    int parts = delta.mostRows() > GROUP_ROWS ? streams.count() : 1;
    List<Blocks> blocks = Stream.generate(() -> new Blocks(table)).limit(parts).toList();
    List<RowStreams.Read> reads = new ArrayList<>();
    for (Blocks part : blocks) {
      String shards = parts == 1 ? "" : " WHERE sys_shard % " + parts + " = " + reads.size();
      reads.add(new RowStreams.Read(query + shards, part, part::flush));
    }
    streams.run(reads);
    return blocks.stream().mapToLong(it -> it.count).sum();
  }

  /** Sends one stream's events a block at a time, so that streams seldom meet at the outlet. */
  private final class Blocks implements WireConnection.Sink {
    private final RowEvents rows;
    private final List<Event> block = new ArrayList<>();
    private int bytes;
    private long count;

    Blocks(TableShape table) {
      rows = new RowEvents(table, outlet.isKeyed());
    }

    @Override
    public void write(ByteBuffer row) {
      block.add(rows.of(row));
      bytes += block.getLast().json().length;
      if (bytes >= BLOCK_BYTES) {
        flush();
      }
    }

    void flush() {
      outlet.send(block);
      count += block.size();
      block.clear();
      bytes = 0;
    }
  }

  private void sendColumns(Delta delta, TableShape old, TableShape table) {
    String renamed =
        old.name().equals(table.name()) ? "" : ",\"renamed_from\":" + RowEvents.quote(old.name());
    send(delta, table, "columns", renamed + ",\"columns\":" + table.columnsJson());
  }

  private void sendEnd(Delta delta, long changes) {
    String label = delta.label().isEmpty() ? "null" : RowEvents.quote(delta.label());
    send(
        delta,
        null,
        "end",
        ",\"changes\":"
            + changes
            + ",\"committed_at\":\""
            + delta.committedAt()
            + "\",\"label\":"
            + label);
  }

  private void send(Delta delta, @Nullable TableShape table, String op, String more) {
    String name = table == null ? "null" : RowEvents.quote(table.name());
    String json =
        "{\"delta\":"
            + delta.number()
            + ",\"table\":"
            + name
            + ",\"op\":\""
            + op
            + "\",\"before\":null,\"after\":null"
            + more
            + "}";
    outlet.send(List.of(new Event(json.getBytes(UTF_8), null, 0)));
  }
}
