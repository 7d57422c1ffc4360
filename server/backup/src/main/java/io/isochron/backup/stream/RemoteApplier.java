package io.isochron.backup.stream;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.client.Operator;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Sends a stream of deltas to a gateway of a cluster that follows it. After a failure, a new one
 * may be given the stream again from any batch that the cluster has reached. One thread at a time.
 */
public final class RemoteApplier implements Consumer<StreamRecord> {
  private static final int MESSAGE_BYTES = 8 << 20;

  /** Each batch takes the gateway a few round trips, and so counts for this much. */
  private static final int BATCH_BYTES = 128 << 10;

  private static final Duration ANSWER = Duration.ofMinutes(5);

  private final Operator operator;
  private final String gateway;
  private final long lastDelta;
  private final UUID sender = UUID.randomUUID();

  /** The counters that the commits which are left out dropped or set back, as they were before. */
  private final Map<Integer, Sequences.Counter> formerCounters = new TreeMap<>();

  private List<StreamRecord> unsent = new ArrayList<>();
  private long unsentBytes;
  private long sequence;
  private boolean isInBatch;

  /** Leaves out the deltas after {@code lastDelta}, and whatever followed the first of them. */
  public RemoteApplier(Operator operator, long lastDelta) {
    this.operator = operator;
    this.lastDelta = lastDelta;
    gateway =
        operator.members().values().stream()
            .filter(node -> node.role().equals(Node.GATEWAY) && node.up())
            .filter(node -> operator.isServing(Address.parse(node.address()), node.name()))
            .map(Node::address)
            .findFirst()
            .orElseThrow(
                () -> SqlState.UNAVAILABLE.error("no gateway serves, to apply the deltas"));
  }

  @Override
  public void accept(StreamRecord record) {
    switch (record) {
      case StreamRecord.Begin begin -> {
        List<Commit> wanted =
            begin.commits().stream()
                .takeWhile(it -> it.after(begin.from()).delta() <= lastDelta)
                .toList();
        begin.commits().stream()
            .skip(wanted.size())
            .forEach(it -> it.formerCounters().forEach(formerCounters::putIfAbsent));
        isInBatch = !wanted.isEmpty();
        if (isInBatch) {
          var cut = new StreamRecord.Begin(begin.from(), wanted, begin.tables(), begin.purged());
          add(cut, Codec.of(StreamRecord.class).encode(cut).length);
        }
      }
      case StreamRecord.Rows rows when rows.delta() <= lastDelta -> add(rows, rows.packed().length);
      case StreamRecord.End end when isInBatch -> add(end, BATCH_BYTES);
      case StreamRecord.Checkpoint it -> add(it.withCounters(formerCounters), BATCH_BYTES);
      case StreamRecord.Rows _, StreamRecord.End _ -> {}
    }
  }

  private void add(StreamRecord record, int bytes) {
    unsent.add(record);
    unsentBytes += bytes;
    if (unsentBytes >= MESSAGE_BYTES) {
      flush();
    }
  }

  /** Returns once every batch that has ended is saved. */
  public void flush() {
    operator.call(
        gateway, StreamMethods.APPLY, new StreamMethods.Delivery(sender, sequence, unsent), ANSWER);
    sequence++;
    unsent = new ArrayList<>();
    unsentBytes = 0;
  }
}
