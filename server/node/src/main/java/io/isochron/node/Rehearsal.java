package io.isochron.node;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * Reads by key from a {@link ScratchCluster} while it takes writes, stalls and loses a node. The
 * compiler leaves out of a method whatever has never happened. So the first commit that real reads
 * met would otherwise throw away their compiled code, just when the machine is busiest.
 *
 * <p>It keeps several cores busy, so it stands still while the node has real bulk work.
 */
final class Rehearsal {
  static final int WRITES = 16;

  private static final String FOLDER = "rehearsal";
  private static final int READERS = 3;
  private static final int ROWS_A_WRITE = 25_000;

  /** For each reader. It then goes on slowly, since a write that is starved may take long. */
  private static final int QUICK_READS_A_WRITE = 1500;

  private static final Duration BETWEEN_SLOW_READS = Duration.ofMillis(5);

  /** A process's first join takes 0.4 s to plan, and a load asks for one before it sends a row. */
  private static final String JOIN =
      "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
          + " WHERE c.oid = to_regclass('t')";

  /** Slow enough that many reads are answered from the stages. */
  private static final long APPLY_ROWS_A_SECOND = 100_000;

  private static final Duration STALL = Duration.ofMillis(20);

  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final int MOST_GLANCES_AFTER = 100;

  /** A node that is never at rest for this long rehearses all the same. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final ScratchCluster cluster;
  private final BooleanSupplier hasRealWork;
  private final Deadline patience;
  private final AtomicLong found = new AtomicLong();
  private final AtomicLong quickReadsLeft = new AtomicLong();
  private volatile boolean isOver;

  private Rehearsal(ScratchCluster cluster, BooleanSupplier hasRealWork) {
    this.cluster = cluster;
    this.hasRealWork = hasRealWork;
    patience = cluster.scheduler().deadline(PATIENCE);
  }

  /** Takes some seconds, and leaves nothing on the disk. Returns how many reads found a row. */
  static long run(Disk disk, int writes, BooleanSupplier hasRealWork) {
    disk.delete(FOLDER);
    CompletableFuture<Long> outcome = new CompletableFuture<>();
    try (ScratchCluster cluster =
        new ScratchCluster(
            disk.folder(FOLDER), APPLY_ROWS_A_SECOND, null, outcome::completeExceptionally)) {
      Futures.forward(
          cluster.scheduler().spawn(() -> new Rehearsal(cluster, hasRealWork).play(writes)),
          outcome);
      return Futures.join(outcome);
    } finally {
      disk.delete(FOLDER);
    }
  }

  /** Waits as long again after the work, since other nodes on the machine have yet to apply it. */
  private void giveWay() {
    for (int glances = 0; !patience.hasPassed() && !isOver; cluster.scheduler().sleep(GLANCE)) {
      glances =
          hasRealWork.getAsBoolean() ? Math.min(glances + 1, MOST_GLANCES_AFTER) : glances - 1;
      if (glances < 0) {
        return;
      }
    }
  }

  private long play(int writes) {
    giveWay();
    try (Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      sql.execute(ScratchTable.CREATE);
      sql.execute(JOIN);
      List<CompletableFuture<?>> readers =
          IntStream.range(0, READERS)
              .<CompletableFuture<?>>mapToObj(
                  seed -> cluster.scheduler().spawn(Futures.asSupplier(() -> read(seed))))
              .toList();
      SplittableRandom random = new SplittableRandom(1);
      for (int write = 0; write < writes; write++) {
        giveWay();
        quickReadsLeft.set((long) READERS * QUICK_READS_A_WRITE);
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY t (" + ScratchTable.COLUMNS + ") FROM STDIN (FORMAT csv)",
                new StringReader(ScratchTable.changes(ROWS_A_WRITE, random)));
        cluster.stumble(STALL);
        sql.execute("SELECT await_applied(last_commit_delta())");
        sql.execute("UPSERT INTO t (k, n) VALUES (%d, 0)".formatted(write));
        cluster.scheduler().sleep(GLANCE); // Reads now find their rows in shared memory.
      }
      cluster.loseMemoryNode();
      cluster.scheduler().sleep(STALL.multipliedBy(writes));
      isOver = true;
      readers.forEach(Futures::join);
      return found.get();
    } catch (SQLException | IOException e) {
      throw SqlState.UNAVAILABLE.error("a write failed: " + e.getMessage(), e);
    } finally {
      isOver = true;
    }
  }

  private void read(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (Connection connection = cluster.connect();
        PreparedStatement read = connection.prepareStatement("SELECT * FROM t WHERE k = ?")) {
      while (!isOver) {
        giveWay();
        read.setLong(1, (long) Math.pow(ScratchTable.KEYS, random.nextDouble()));
        try (ResultSet row = read.executeQuery()) {
          found.addAndGet(row.next() ? 1 : 0);
        }
        if (quickReadsLeft.decrementAndGet() < 0) {
          cluster.scheduler().sleep(BETWEEN_SLOW_READS);
        }
      }
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("a read failed: " + e.getMessage(), e);
    }
  }
}
