package io.isochron.torture.clients;

import io.isochron.catalog.state.DeltaGaps;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.History;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** What the clients of one run share: its tables, its history and the newest delta seen. */
public final class Trial {
  public static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");
  static final int KEYS = 4096;

  final ConnectionSettings settings;
  final History history;
  private final String name =
      "torture_" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  private final List<String> tables;
  private final AtomicLong serial = new AtomicLong();
  private final AtomicLong newest = new AtomicLong();
  private volatile long first;
  private volatile DeltaGaps gaps = DeltaGaps.NONE;

  /** Those that its tables are in. */
  volatile List<String> engines = ENGINES;

  /** While it is set, writers begin no write. Readers and the archivist go on. */
  volatile boolean writersRest;

  public Trial(ConnectionSettings settings, History history, int tableCount) {
    tables = IntStream.range(0, tableCount).mapToObj(i -> name + "_" + i).toList();
    this.settings = settings;
    this.history = history;
  }

  public List<String> tables() {
    return tables;
  }

  /** The one table whose columns change. It is also archived. */
  String alteredTable() {
    return tables.getFirst();
  }

  /** What the names of its tables begin with. */
  String prefix() {
    return name;
  }

  public String newLabel() {
    return name + "-" + serial.incrementAndGet();
  }

  /** A value that no row has had. They lie far enough apart that increases never meet. */
  long newValue() {
    return serial.incrementAndGet() * 100_003;
  }

  /** The newest delta that any client has been told of. */
  public long newest() {
    return newest.get();
  }

  void saw(long delta) {
    newest.accumulateAndGet(delta, Math::max);
  }

  /** A delta at which every table exists. */
  long first() {
    return first;
  }

  /** How many deltas have been seen at which every table exists. */
  int knownDeltas() {
    return Math.toIntExact(gaps.countUpTo(newest()) - gaps.countUpTo(first) + 1);
  }

  /** One of those, counted back from the newest. */
  long deltaBefore(int count) {
    long delta = gaps.before(newest(), count);
    return gaps.hiding(delta).map(DeltaGaps.Gap::confirmed).orElse(delta);
  }

  /** No client may be running. */
  public void recovered(Event.Recovery it) {
    history.add(it);
    gaps = gaps.plus(new DeltaGaps.Gap(it.confirmed(), it.kept(), it.next(), Instant.EPOCH, null));
    saw(it.next());
  }

  void beginAt(long delta) {
    first = delta;
    saw(delta);
  }

  String table(SplittableRandom random) {
    return tables.get(random.nextInt(tables.size()));
  }

  /** A number below the bound, as likely to have any count of digits as any other. */
  static int skewed(SplittableRandom random, int bound) {
    return (int) Math.pow(bound + 1.0, random.nextDouble()) - 1;
  }

  /** Low keys come most often, so that they repeat within writes and readers meet fresh changes. */
  static long key(SplittableRandom random) {
    return random.nextInt(4) == 0 ? random.nextInt(KEYS) : skewed(random, KEYS);
  }

  public void failed(String table, long asked, long began, SQLException failure) {
    failed(table, asked, false, began, failure);
  }

  void failed(String table, long asked, boolean ofHistory, long began, SQLException failure) {
    // The driver reports a lost connection under several states of its own.
    String state = Connections.isLost(failure) ? "08006" : String.valueOf(failure.getSQLState());
    history.add(
        new Event.Failure(
            table, asked, ofHistory, history.since(began), state, Sql.message(failure)));
  }
}
