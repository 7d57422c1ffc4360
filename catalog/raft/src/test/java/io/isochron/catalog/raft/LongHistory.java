package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Drives three real members through millions of labelled commits, and shows what a restart and a
 * question about the past cost as the history grows. Its arguments are a folder and the number of
 * commits. All three share this JVM, so its heap bounds theirs. A third argument gives the members
 * a head start of so many deltas, made by the rules alone and not through Raft.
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
    MemberSettings usual = new MemberSettings("", Map.of(), Path.of(args[0]), Duration.ZERO, false);
    try (Members members =
        new Members(
            usual.folder(), Members.THREE, usual.snapshotEntries(), usual.segmentDeltas())) {
      if (args.length > 2) {
        startAhead(members, usual, Long.parseLong(args[2]));
      } else {
        members.form();
      }
      LongHistory history = new LongHistory(members);
      for (long goal : List.of(commits / 50, commits / 5, commits)) {
        history.growTo(goal);
        history.ask();
        history.restartOne();
      }
    }
  }

  private static void startAhead(Members members, MemberSettings usual, long deltas) {
    UUID cluster = UUID.randomUUID();
    String first = Members.THREE.getFirst();
    History history =
        new History(
            new RaftFolder(members.folder(first), first).history(cluster), usual.segmentDeltas());
    Machine machine = new Machine(Labels.NONE);
    Instant time = Instant.now().minus(Duration.ofDays(1));
    machine.apply(1, new Entry(time, new Request.Bootstrap(cluster, members.nodes())));
    machine.apply(2, new Entry(time, new Request.Start("gateway-2", 0, 0, 0)));
    for (long n = 0; n < deltas; n++) {
      Command.Open open =
          new Command.Open("ada", new Command.Claim(List.of(), null, "early-" + n, false));
      Command write = new Command.WriteRows(new Command.OpenLate(open, 0), List.of(), null);
      Request request = new Request.Submit(new Boot("gateway-2", 2), n, n, write);
      history.add(machine.apply(3 + n, new Entry(time.plusMillis(n), request)).deltas().getFirst());
      if ((n + 1) % usual.segmentDeltas() == 0) {
        history.spill();
      }
    }
    Position last = new Position(1, 2 + deltas);
    Voters voters = new Voters(last.index(), InitialRaftStates.members(members.nodes()), Map.of());
    Replica.Image replica = new Replica.Image(machine.image(), history.image());
    RaftImage seed = new RaftImage(1, new Snapshot(last, voters, true, replica), List.of());
    // The others begin empty, and fetch all of it.
    new RaftFolder(members.folder(first), first).replace(seed);
    Members.THREE.forEach(members::start);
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
        "%,d deltas, lately at %,.0f a second; the heap of all three holds %d MB%n",
        catalog.state().lastDelta(),
        (labels.get() - before) * 1e9 / (System.nanoTime() - began),
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
  }

  private void commitUntil(long commits) {
    for (long number; (number = labels.getAndUpdate(n -> Math.min(n + 1, commits))) < commits; ) {
      int table = 1 + (int) (number % TABLES);
      Command.Claim claim = new Command.Claim(List.of(table), null, "label-" + number, false);
      Command.Rows row =
          new Command.Rows(table, (int) (number / TABLES % Shards.DEFAULT), 1, new byte[100]);
      Command.OpenLate open = new Command.OpenLate(new Command.Open("ada", claim), Long.MAX_VALUE);
      long delta = submit(new Command.WriteRows(open, List.of(row), null)).delta();
      if (number % RELEASE_EVERY == 0) {
        long[] through = new long[Shards.DEFAULT];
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
      long delta = random.nextLong(catalog.state().lastDelta()) + 1;
      long began = System.nanoTime();
      DeltaRecord record = catalog.deltas(delta - 1, 1, members.deadline()).getFirst();
      nanos[0][i] = System.nanoTime() - began;
      long atTime = catalog.deltaAt(record.committedAt(), members.deadline());
      nanos[1][i] = System.nanoTime() - began - nanos[0][i];
      Optional<DeltaRecord> labelled =
          record.label() == null
              ? Optional.of(record)
              : catalog.labelled(record.label(), members.deadline());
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
