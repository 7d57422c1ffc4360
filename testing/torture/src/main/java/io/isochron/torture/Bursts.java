package io.isochron.torture;

import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.BulkWriter;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Shape;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Fault;
import io.isochron.torture.faults.Nemesis;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Large writes in a row to three tables at once, with a fault among them. Checkpoints are then put
 * off, engines' files are still in memory, and the gateways pass buffers from stream to stream.
 */
final class Bursts {
  private static final int WRITES_IN_A_ROW = 3;
  private static final String OPEN_WRITES =
      "SELECT write_id FROM sys.writes WHERE tables::text LIKE '%bulk%'";
  private static final List<Fault> FAULTS =
      List.of(
          Fault.RESTART_ALL,
          Fault.KILL,
          Fault.WIPE_ENGINE,
          Fault.REPLACE_ENGINE,
          Fault.ROLL_BACK_ENGINE,
          Fault.RESET_CONNECTIONS);

  private final Run run;
  private final Rig rig;

  Bursts(Run run) throws IOException {
    this.run = run;
    rig = run.start(run.options.nodes, true);
  }

  void play() throws SQLException {
    run.check(rig.settings(), rig.patience(), Map.of("writes committed", 20), this::play);
  }

  private void play(Trial trial, Auditor auditor) {
    List<Fault> kinds = run.options.faults.isEmpty() ? FAULTS : run.options.faults;
    int keys = Math.toIntExact(run.options.rows());
    List<BulkWriter> writers =
        Stream.of(Shape.NUMBERED, Shape.NUMBERED, Shape.NAMED)
            .map(
                it ->
                    new BulkWriter(trial, rig.patience(), run.random.split(), run.folder, it, keys))
            .toList();
    Nemesis nemesis = new Nemesis(rig, trial, auditor, run.random.split());
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      for (int round = 0; round < kinds.size() || System.nanoTime() - end < 0; round++) {
        burst(writers, nemesis, kinds.get(round % kinds.size()));
        auditor.awaitHealed();
      }
    } finally {
      writers.forEach(BulkWriter::close);
    }
  }

  private void burst(List<BulkWriter> writers, Nemesis nemesis, Fault fault) {
    int all = WRITES_IN_A_ROW * writers.size();
    int before = run.random.nextInt(writers.size(), all - writers.size() + 1);
    AtomicInteger committed = new AtomicInteger();
    AtomicBoolean striking = new AtomicBoolean();
    CompletableFuture<Void> writing =
        sideBySide(writers, it -> writeInARow(it, committed, striking));
    try {
      rig.patience()
          .until("large writes commit", () -> committed.get() >= before || writing.isDone());
      Patience.sleep(Duration.ofMillis(run.random.nextInt(500)));
      rig.patience()
          .until(
              "a large write is open", () -> writing.isDone() || !rig.ask(OPEN_WRITES).isEmpty());
    } finally {
      striking.set(true);
    }
    run.note("%d large writes have committed".formatted(committed.get()));
    Broken.unless(nemesis.strikeAmongLargeWrites(fault), fault + " never fired");
    writing.join();
    sideBySide(writers, BulkWriter::audit).join();
    run.note("every engine has all %d right".formatted(committed.get()));
  }

  private static void writeInARow(
      BulkWriter writer, AtomicInteger committed, AtomicBoolean striking) {
    try {
      for (int i = 0; i < WRITES_IN_A_ROW || !striking.get(); i++) {
        writer.write();
        committed.incrementAndGet();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<Void> sideBySide(
      List<BulkWriter> writers, Consumer<BulkWriter> work) {
    return CompletableFuture.allOf(
        writers.stream()
            .map(
                it -> CompletableFuture.runAsync(() -> work.accept(it), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }
}
