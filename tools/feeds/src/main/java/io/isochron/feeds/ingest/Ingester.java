package io.isochron.feeds.ingest;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import io.isochron.feeds.ingest.Decoder.Decoded;
import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import io.isochron.feeds.ingest.TopicReader.Layout;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Cuts a topic's records into deltas. One delta's records are fetched and decoded while the one
 * before is written. After anything unusual it starts over from the offsets that the cluster has.
 */
public final class Ingester {
  /** Two deltas are in memory at once. */
  private static final long MOST_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 12);

  private static final int RECORD_OVERHEAD_BYTES = 64;
  private static final Duration POLL = Duration.ofMillis(50);

  /** How often an idle topic is checked for new partitions. */
  private static final Duration IDLE_CHECK = Duration.ofSeconds(5);

  private final Ingest ingest;
  private final GatewayLink link;
  private final Consumer<String> progress;
  private final Consumer<String> notes;
  private boolean hasStarted;

  /** Records that were fetched, and did not fit in the last delta. */
  private List<ConsumerRecord<byte[], byte[]>> spare = List.of();

  /** {@code progress} is told of each delta, and {@code notes} of trouble. */
  public Ingester(
      Ingest ingest,
      ConnectionSettings settings,
      Consumer<String> progress,
      Consumer<String> notes) {
    this.ingest = ingest;
    this.progress = progress;
    this.notes = notes;
    link = new GatewayLink(new Connections(new Gateways(settings), new Login(settings)), 0, notes);
  }

  public void run() throws SQLException {
    try (link;
        TopicReader reader = new TopicReader(ingest.topic(), ingest.skips())) {
      TargetTable.describe(link.connect(), ingest.sqlTable());
      for (boolean done = false; !done; ) {
        try {
          done = runFromStoredOffsets(reader);
        } catch (RetriableException e) {
          if (!hasStarted) {
            throw e;
          }
          notes.accept("trying again after: " + ingest.topic().failure(e).getMessage());
        }
      }
    } catch (KafkaException e) {
      throw ingest.topic().failure(e);
    }
  }

  /** Returns whether all is done, and not to start over. */
  private boolean runFromStoredOffsets(TopicReader reader) throws SQLException {
    Layout layout = awaitTopic(reader);
    TargetTable table = link.retrying(it -> TargetTable.describe(it, ingest.sqlTable()));
    List<Offsets> offsets = storedOffsets(reader, layout, table);
    reader.seek(layout, offsets.stream().flatMap(it -> it.next().stream()).toList());
    spare = List.of();
    List<Long> end = ingest.stopsAtEnd() ? reader.latest(layout) : List.of(Long.MAX_VALUE);
    DeltaWriter writer = new DeltaWriter(link, table, offsets, progress);
    FutureTask<Outcome> writing = begin(Outcome.Saved::new);
    boolean atEnd = false;
    Outcome outcome;
    try {
      while (!atEnd) {
        List<CompletableFuture<Decoded>> parts = gather(reader, table, end, writing);
        if (!(await(writing) instanceof Outcome.Saved)
            || !reader.layout().equals(Optional.of(layout))) {
          break;
        }
        writing = begin(() -> write(writer, parts));
        atEnd = spare.isEmpty() && reader.hasReached(end);
      }
    } finally {
      outcome = await(writing);
    }
    switch (outcome) {
      case Outcome.Saved() -> {
        return atEnd;
      }
      case Outcome.TableChanged() -> {}
      case Outcome.Overtaken() -> awaitQuiet(reader, layout, table);
      case Outcome.Refused(BadRecord record) -> {
        if (link.retrying(table::isCurrent)) {
          throw record.error(ingest.topic());
        }
      }
    }
    return false;
  }

  private Layout awaitTopic(TopicReader reader) {
    for (boolean told = false; ; told = true) {
      Optional<Layout> layout = reader.layout();
      hasStarted = true;
      if (layout.isPresent()) {
        return layout.get();
      } else if (ingest.stopsAtEnd()) {
        throw SqlState.UNDEFINED_OBJECT.error("there is no topic " + ingest.topic());
      } else if (!told) {
        notes.accept("waiting for the topic " + ingest.topic() + " to be created");
      }
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  private List<Offsets> storedOffsets(TopicReader reader, Layout layout, TargetTable table)
      throws SQLException {
    String stream = "%s (%s) into %s".formatted(ingest.topic().name(), layout.id(), table.origin());
    // Without its first records, Debezium's topic lacks every row that has not changed since.
    List<Long> earliest =
        ingest.format() == Ingest.Format.DEBEZIUM
            ? Collections.nCopies(layout.partitions(), 0L)
            : reader.earliest(layout);
    List<Offsets> all = new ArrayList<>();
    for (List<Long> some :
        earliest.stream().gather(Gatherers.windowFixed(Offsets.PARTITIONS)).toList()) {
      all.add(link.retrying(it -> Offsets.read(it, stream, all.size() * Offsets.PARTITIONS, some)));
    }
    return all;
  }

  /** Stands by for as long as another instance makes progress. */
  private void awaitQuiet(TopicReader reader, Layout layout, TargetTable table)
      throws SQLException {
    List<Offsets> seen = storedOffsets(reader, layout, table);
    for (boolean told = false; ; told = true) {
      LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
      List<Offsets> now = storedOffsets(reader, layout, table);
      if (now.equals(seen)) {
        return;
      } else if (!told) {
        notes.accept("another instance is ingesting this topic; standing by");
      }
      seen = now;
    }
  }

  /** Fetches the records of the next delta, and has other threads decode them. */
  private List<CompletableFuture<Decoded>> gather(
      TopicReader reader, TargetTable table, List<Long> end, FutureTask<Outcome> writing)
      throws SQLException {
    List<CompletableFuture<Decoded>> parts = new ArrayList<>();
    long due = System.nanoTime() + IDLE_CHECK.toNanos();
    int count = 0;
    for (long bytes = 0; count < ingest.mostRecords() && bytes < MOST_BYTES; ) {
      boolean isOver =
          writing.isDone()
              && (System.nanoTime() - due >= 0 || !(await(writing) instanceof Outcome.Saved));
      if (isOver || spare.isEmpty() && reader.hasReached(end)) {
        break;
      }
      List<ConsumerRecord<byte[], byte[]>> fetched = spare.isEmpty() ? reader.poll(POLL) : spare;
      List<ConsumerRecord<byte[], byte[]>> taken =
          fetched.subList(0, Math.min(fetched.size(), ingest.mostRecords() - count));
      spare = List.copyOf(fetched.subList(taken.size(), fetched.size()));
      if (!taken.isEmpty()) {
        due = count == 0 ? System.nanoTime() + ingest.interval().toNanos() : due;
        count += taken.size();
        bytes +=
            taken.stream().mapToLong(it -> it.serializedValueSize() + RECORD_OVERHEAD_BYTES).sum();
        parts.add(
            CompletableFuture.supplyAsync(
                () -> Decoder.of(ingest, table).decodeAll(taken, ingest.skips())));
      }
    }
    if (spare.isEmpty()) {
      parts.add(CompletableFuture.completedFuture(new Decoded(reader.passed(), null)));
    }
    return parts;
  }

  private static Outcome write(DeltaWriter writer, List<CompletableFuture<Decoded>> parts)
      throws SQLException {
    List<Line> lines = new ArrayList<>();
    for (CompletableFuture<Decoded> part : parts) {
      Decoded decoded = part.join();
      lines.addAll(decoded.lines());
      BadRecord bad = decoded.bad();
      if (bad != null) {
        Outcome before = writer.write(lines);
        return before instanceof Outcome.Saved ? new Outcome.Refused(bad) : before;
      }
    }
    return writer.write(lines);
  }

  private static FutureTask<Outcome> begin(Callable<Outcome> write) {
    FutureTask<Outcome> task = new FutureTask<>(write);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static Outcome await(FutureTask<Outcome> writing) throws SQLException {
    try {
      return writing.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SqlState.CANCELLED.error("ingest was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException refusal) {
        throw refusal;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
  }
}
