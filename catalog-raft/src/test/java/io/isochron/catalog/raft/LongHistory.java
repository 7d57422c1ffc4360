package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Drives three real members through millions of labelled commits, and shows what a restart and a
 * question about the past cost as the history grows. Its arguments are a folder and the number of
 * commits. All three share this JVM, so its heap bounds theirs.
 */
public final class LongHistory {
  private static final int TABLES = 60;
  private static final int IN_FLIGHT = 960;
  private static final int QUESTIONS = 2000;
  private static final int RELEASE_EVERY = 5000;
  private static final List<String> ENGINES = List.of("row-1", "row-2");

  private final Members members;
  private final CatalogClient catalog;
  private final AtomicLong labels = new AtomicLong();

  private LongHistory(Members members) {
    this.members = members;
    catalog = members.join("gateway-1");
    ENGINES.forEach(name -> submit(new Command.AddNode(Node.of(name, "row", name, name))));
    Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
    Schema schema = new Schema(List.of(key), List.of(key.id()));
    for (int table = 1; table <= TABLES; table++) {
      submit(new Command.CreateTable("t" + table, schema, List.of("row"), "ada", null));
    }
  }

  public static void main(String[] args) {
    long commits = Long.parseLong(args[1]);
    MemberSettings usual = new MemberSettings("", List.of(), Path.of(args[0]));
    try (Members members =
        new Members(usual.folder(), Members.THREE, usual.snapshotEntries(), usual.segmentDeltas())
            .form()) {
      LongHistory history = new LongHistory(members);
      for (long goal : List.of(commits / 50, commits / 5, commits)) {
        history.growTo(goal);
        history.ask();
        history.restartOne();
      }
    }
  }

  private Accepted submit(Command command) {
    return catalog.submit(command, members.deadline());
  }

  private void growTo(long commits) {
    long began = System.nanoTime();
    long before = labels.get();
    Stream.generate(
            () ->
                CompletableFuture.runAsync(() -> commitUntil(commits), Thread::startVirtualThread))
        .limit(IN_FLIGHT)
        .toList()
        .forEach(Futures::join);
    System.gc();
    System.out.printf(
        "%,d commits, at %,.0f a second; the heap of all three holds %d MB%n",
        labels.get(),
        (labels.get() - before) * 1e9 / (System.nanoTime() - began),
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
  }

  private void commitUntil(long commits) {
    for (long number; (number = labels.getAndUpdate(n -> Math.min(n + 1, commits))) < commits; ) {
      int table = 1 + (int) (number % TABLES);
      Command.Claim claim = new Command.Claim(List.of(table), null, "label-" + number, false);
      Command.Rows row =
          new Command.Rows(table, (int) (number / TABLES % Shards.COUNT), 1, new byte[100]);
      Command.OpenLate open = new Command.OpenLate(new Command.Open("ada", claim), Long.MAX_VALUE);
      long delta = submit(new Command.WriteRows(open, List.of(row), null)).delta();
      if (number % RELEASE_EVERY == 0) {
        long[] through = new long[Shards.COUNT];
        Arrays.fill(through, delta);
        submit(
            new Command.ReleaseAll(
                IntStream.rangeClosed(1, TABLES)
                    .mapToObj(id -> new Command.Release(id, through))
                    .toList()));
      }
    }
  }

  /** Asks of deltas drawn from the whole history, by number, by time and by label. */
  private void ask() {
    SplittableRandom random = new SplittableRandom(1);
    long[][] nanos = new long[3][QUESTIONS];
    for (int i = 0; i < QUESTIONS; i++) {
      long delta = random.nextLong(TABLES, TABLES + labels.get()) + 1;
      long began = System.nanoTime();
      DeltaRecord record = catalog.deltas(delta - 1, 1, members.deadline()).getFirst();
      nanos[0][i] = System.nanoTime() - began;
      long atTime = catalog.deltaAt(record.committedAt(), members.deadline());
      nanos[1][i] = System.nanoTime() - began - nanos[0][i];
      Optional<DeltaRecord> labelled = catalog.labelled(record.label(), members.deadline());
      nanos[2][i] = System.nanoTime() - began - nanos[0][i] - nanos[1][i];
      assertThat(record.delta()).isEqualTo(delta).isEqualTo(atTime);
      assertThat(labelled).contains(record);
    }
    Stream.of(nanos).forEach(Arrays::sort);
    System.out.printf(
        "  median microseconds: by number %d, by time %d, by label %d%n",
        Stream.of(nanos).map(each -> each[QUESTIONS / 2] / 1000).toArray());
  }

  private void restartOne() {
    String member = Members.without(Members.THREE, members.leaderAmong(Members.THREE)).getFirst();
    members.stop(member);
    long began = System.nanoTime();
    members.start(member);
    members.awaitRunning(member);
    long index = submit(new Command.Tick()).index();
    members.await(member + " has caught up", () -> members.probe(member, 0).stateIndex() >= index);
    System.out.printf("  a member restarted in %.2f s%n", (System.nanoTime() - began) / 1e9);
  }
}
