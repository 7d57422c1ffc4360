package io.isochron.feeds.ingest;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import io.isochron.feeds.ingest.Decoder.Decoded;
import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import io.isochron.feeds.ingest.Position.Fact;
import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
  private final AbsentColumns absentColumns;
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
    absentColumns = new AbsentColumns(notes);
    link = new GatewayLink(new Connections(new Gateways(settings), new Login(settings)), 0, notes);
  }

  public void run() throws SQLException {
    try (link;
        TopicAdmin admin = new TopicAdmin(ingest.topic())) {
      describe(link.connect());
      for (boolean done = false; !done; ) {
        try {
          done = runFromStoredOffsets(admin);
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

  private TargetTable describe(WireConnection connection) throws SQLException {
    TargetTable table = TargetTable.describe(connection, ingest.sqlTable());
    if (isDebezium() && table.ties() != RowTies.NONE) {
      throw EnforcedKeys.refusal(connection, table.sqlName());
    }
    return table;
  }

  private boolean isDebezium() {
    return ingest.format() == Ingest.Format.DEBEZIUM;
  }

  /** Returns whether all is done, and not to start over. */
  private boolean runFromStoredOffsets(TopicAdmin admin) throws SQLException {
    Layout layout = awaitTopic(admin);
    TargetTable table = link.retrying(this::describe);
    try (TopicReader reader =
            new TopicReader(admin, layout, isDebezium() ? EventTime::nanos : _ -> 0);
        DeleteSearch search = new DeleteSearch(admin, layout, Decoder.of(ingest, table))) {
      return runFromStoredOffsets(admin, layout, table, reader, search);
    }
  }

  private boolean runFromStoredOffsets(
      TopicAdmin admin, Layout layout, TargetTable table, TopicReader reader, DeleteSearch search)
      throws SQLException {
    Position position = storedPosition(reader, layout, table);
    long appliedMillis = link.retrying(position::appliedMillis);
    long since = levelSince(position, appliedMillis);
    ExpiredDeletes expired =
        new ExpiredDeletes(
            ingest.topic().name(),
            ingest.skips(),
            table.key().isEmpty() ? () -> OptionalLong.of(Long.MAX_VALUE) : admin::tombstoneMillis);
    expired.lookAhead(admin, layout, position.of(Fact.OFFSETS), since);
    Backlog backlog = new Backlog(since, System::currentTimeMillis, reader::latest);
    backlog.applied(position.of(Fact.OFFSETS), expired.tombstoneMillis());
    reader.seek(position.of(Fact.OFFSETS), position.of(Fact.EPOCHS), ingest.skips());
    spare = List.of();
    List<Long> end = ingest.stopsAtEnd() ? reader.latest() : List.of(Long.MAX_VALUE);
    Compaction compaction =
        new Compaction(
            position.of(Fact.DOUBTS), () -> isDebezium() && admin.mayBeCompacted(), reader::latest);
    EarlierRecords earlier = new EarlierRecords(admin, layout);
    RepeatWatch repeats =
        new RepeatWatch(earlier, position.of(Fact.OFFSETS), appliedMillis, !table.key().isEmpty());
    Supplier<List<ConsumerRecord<byte[], byte[]>>> poll =
        () -> {
          List<ConsumerRecord<byte[], byte[]>> records = compaction.marked(reader.poll(POLL));
          expired.requireNoneIn(Gap.before(records), backlog.since(), reader::since);
          return isDebezium() ? repeats.marked(records) : records;
        };
    Supplier<List<Line>> passed =
        () -> {
          List<Gap> gaps = reader.passed();
          expired.requireNoneIn(gaps, backlog.since(), reader::since);
          compaction.sawGapsIn(gaps.stream().map(Gap::partition).toList());
          return gaps.stream().map(Gap::passing).toList();
        };
    DeltaWriter writer = new DeltaWriter(link, table, position, progress);
    OldRows oldRows = new OldRows(link, table, position);
    KeyChanges keyChanges = new KeyChanges(writer, oldRows, search);
    SharedKeys rows = new SharedKeys(keyChanges, oldRows, earlier, ingest);
    FutureTask<Outcome> writing = begin(Outcome.Saved::new);
    boolean atEnd = false;
    Outcome outcome;
    try {
      while (!atEnd) {
        List<CompletableFuture<Decoded>> parts = gather(reader, poll, passed, table, end, writing);
        if (!(await(writing) instanceof Outcome.Saved)
            || !admin.layout().equals(Optional.of(layout))) {
          break;
        }
        long tombstoneMillis = expired.tombstoneMillis();
        backlog.applied(position.of(Fact.OFFSETS), tombstoneMillis);
        long stored = position.of(Fact.BEHIND).getFirst();
        long level = parts.isEmpty() ? stored : backlog.toStore(stored, tombstoneMillis);
        Map<Fact, List<Long>> facts =
            Map.of(
                Fact.EPOCHS,
                reader.epochs(),
                Fact.DOUBTS,
                compaction.doubtedBefore(),
                Fact.BEHIND,
                Collections.nCopies(layout.partitions(), level));
        writing = begin(() -> write(table, writer, facts, rows, parts));
        atEnd = spare.isEmpty() && reader.hasReached(end);
        if (atEnd && await(writing) instanceof Outcome.Saved && !keyChanges.hasWrittenAll()) {
          LockSupport.parkNanos(POLL.toNanos());
          end = reader.latest();
          atEnd = false;
        }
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

  /** As in {@link Backlog}, from what an earlier ingest has stored. */
  private static long levelSince(Position position, long appliedMillis) {
    long stored = position.of(Fact.BEHIND).getFirst();
    return appliedMillis == 0 ? 0 : stored != 0 ? stored : appliedMillis - Backlog.SLACK_MILLIS;
  }

  private Layout awaitTopic(TopicAdmin admin) {
    for (boolean told = false; ; told = true) {
      Optional<Layout> layout = admin.layout();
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

  private Position storedPosition(TopicReader reader, Layout layout, TargetTable table)
      throws SQLException {
    String topic = "%s (%s)".formatted(ingest.topic().name(), layout.id());
    // Without its first records, Debezium's topic lacks every row that has not changed since.
    List<Long> earliest =
        isDebezium() ? Collections.nCopies(layout.partitions(), 0L) : reader.earliest();
    return link.retrying(it -> new Position(it, topic, table, earliest));
  }

  /** Stands by for as long as another instance makes progress. */
  private void awaitQuiet(TopicReader reader, Layout layout, TargetTable table)
      throws SQLException {
    List<Offsets> seen = storedPosition(reader, layout, table).series(Fact.OFFSETS);
    for (boolean told = false; ; told = true) {
      LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
      List<Offsets> now = storedPosition(reader, layout, table).series(Fact.OFFSETS);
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
      TopicReader reader,
      Supplier<List<ConsumerRecord<byte[], byte[]>>> poll,
      Supplier<List<Line>> passed,
      TargetTable table,
      List<Long> end,
      FutureTask<Outcome> writing)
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
      List<ConsumerRecord<byte[], byte[]>> fetched = spare.isEmpty() ? poll.get() : spare;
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
      List<Line> lines = passed.get();
      if (!lines.isEmpty()) {
        parts.add(CompletableFuture.completedFuture(new Decoded(lines, null)));
      }
    }
    return parts;
  }

  private Outcome write(
      TargetTable table,
      DeltaWriter writer,
      Map<Fact, List<Long>> facts,
      SharedKeys rows,
      List<CompletableFuture<Decoded>> parts)
      throws SQLException {
    for (var fact : facts.entrySet()) {
      Outcome outcome = writer.store(fact.getKey(), fact.getValue());
      if (!(outcome instanceof Outcome.Saved)) {
        return outcome;
      }
    }
    List<Line> lines = new ArrayList<>();
    for (CompletableFuture<Decoded> part : parts) {
      Decoded decoded = part.join();
      lines.addAll(decoded.lines());
      if (isDebezium()) {
        absentColumns.noteAmong(decoded.lines(), table);
      }
      BadRecord bad = decoded.bad();
      if (bad != null) {
        Outcome before = rows.write(lines);
        return before instanceof Outcome.Saved ? new Outcome.Refused(bad) : before;
      }
    }
    Outcome outcome = rows.write(lines);
    return lines.isEmpty() && outcome instanceof Outcome.Saved ? writer.checkPosition() : outcome;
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
