package io.isochron.torture.clients;

import io.isochron.testkit.batching.Batcher;
import io.isochron.testkit.contention.Contest;
import io.isochron.testkit.feeding.Feeder;
import io.isochron.testkit.reshaping.Logbook;
import io.isochron.testkit.reshaping.Notary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Clients that run until this is closed. */
public final class Traffic implements AutoCloseable {
  private static final int WRITERS = 5;
  private static final int READERS = Reader.LOOKERS + 3;

  /** The least that a history of {@link #inBothReadModes} must hold to count as a test. */
  public static final Map<String, Integer> MINIMUMS = minimums();

  private final List<Client> clients = new ArrayList<>();

  private Traffic() {}

  public static Traffic readers(Trial trial, SplittableRandom random) {
    Traffic traffic = new Traffic();
    IntStream.range(0, READERS).forEach(i -> traffic.start(new Reader(trial, random.split(), i)));
    return traffic;
  }

  public static Traffic all(Trial trial, SplittableRandom random) {
    Traffic traffic = readers(trial, random);
    IntStream.range(0, WRITERS).forEach(i -> traffic.start(new Writer(trial, random.split(), i)));
    traffic.start(new Archivist(trial, random.split()));
    traffic.start(new Designer(trial, random.split()));
    return traffic;
  }

  /** The same, and a client whose reads need not be the latest. */
  public static Traffic inBothReadModes(Trial trial, SplittableRandom random) {
    Traffic traffic = all(trial, random);
    traffic.start(new MonotonicReader(trial, random.split()));
    return traffic;
  }

  /** Readers, a writer, and clients whose transactions define tables and load them. */
  public static Traffic migrations(Trial trial, SplittableRandom random) {
    Traffic traffic = readers(trial, random);
    traffic.start(new Writer(trial, random.split(), 0));
    IntStream.range(0, 2).forEach(i -> traffic.start(new Migrator(trial, random.split(), i)));
    return traffic;
  }

  /** A writer, and clients that reshape tables of their own and note that in a book. */
  public static Traffic reshaping(Trial trial, SplittableRandom random, Logbook book) {
    Traffic traffic = new Traffic();
    traffic.start(new Writer(trial, random.split(), 0));
    IntStream.range(0, 4)
        .forEach(i -> traffic.start(new Reshaping(trial, random.split(), i, book)));
    return traffic;
  }

  /** A writer, and clients that seal tags, which it adds to a list. */
  public static Traffic sealing(Trial trial, SplittableRandom random, List<Notary> notaries) {
    Traffic traffic = new Traffic();
    traffic.start(new Writer(trial, random.split(), 0));
    IntStream.range(0, 3)
        .forEach(i -> traffic.start(new Sealing(trial, random.split(), i, notaries)));
    return traffic;
  }

  /** A writer, and clients that send batches, which it adds to a list. */
  public static Traffic batches(Trial trial, SplittableRandom random, List<Batcher> batchers) {
    Traffic traffic = new Traffic();
    traffic.start(new Writer(trial, random.split(), 0));
    for (int i = 0; i < 4; i++) {
      Batching client = new Batching(trial, random.split(), i);
      batchers.add(client.batcher);
      traffic.start(client);
    }
    return traffic;
  }

  /** Writers, and the clients of a counter under a read lease. */
  public static Traffic leases(Trial trial, SplittableRandom random, LeasedCounter counter) {
    Traffic traffic = new Traffic();
    IntStream.range(0, 2).forEach(i -> traffic.start(new Writer(trial, random.split(), i)));
    counter.clients(trial, random).forEach(traffic::start);
    return traffic;
  }

  /** A writer, and many clients that compete for a few rows. */
  public static Traffic contention(Trial trial, SplittableRandom random, Contest contest) {
    Traffic traffic = new Traffic();
    traffic.start(new Writer(trial, random.split(), 0));
    IntStream.range(0, 48)
        .forEach(i -> traffic.start(new Contending(trial, random.split(), i, contest, i >= 24)));
    return traffic;
  }

  /** A writer, and clients that feed tables with {@code newer_by}, which it adds to a list. */
  public static Traffic feeds(Trial trial, SplittableRandom random, List<Feeder> feeders) {
    Traffic traffic = new Traffic();
    traffic.start(new Writer(trial, random.split(), 0));
    for (int i = 0; i < 4; i++) {
      Feeding client = new Feeding(trial, random.split(), i);
      feeders.add(client.feeder);
      traffic.start(client);
    }
    return traffic;
  }

  /** Readers, and for each table a writer that never rests. */
  public static Traffic flood(Trial trial, SplittableRandom random) {
    Traffic traffic = readers(trial, random);
    IntStream.range(0, trial.tables().size())
        .forEach(i -> traffic.start(new Flooder(trial, random.split(), i)));
    return traffic;
  }

  private static Map<String, Integer> minimums() {
    Map<String, Integer> least = new TreeMap<>();
    least.put("writes committed", 50);
    least.put("reads of the latest delta", 1000);
    least.put("monotonic reads", 20);
    least.put("reads of a named delta", 50);
    Trial.ENGINES.forEach(engine -> least.put("reads on " + engine, 20));
    Stream.of("point", "range", "totals", "scan", "check", "versions", "changes")
        .forEach(kind -> least.put(kind + " reads", 5));
    Stream.of(
            "archivals",
            "truncations",
            "changes of columns",
            "counts of changed rows",
            "errors 72000",
            "writes unknown",
            "writes duplicate",
            "writes not saved",
            "errors 55P03",
            "commits of several tables",
            "commits after a read")
        .forEach(what -> least.put(what, 1));
    return Collections.unmodifiableMap(least);
  }

  private void start(Client client) {
    clients.add(client);
    client.start();
  }

  @Override
  public void close() {
    clients.forEach(Client::askToStop);
    clients.forEach(Client::awaitEnd);
  }
}
