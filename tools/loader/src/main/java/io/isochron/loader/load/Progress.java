package io.isochron.loader.load;

import java.io.PrintStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** How much of the input has been read, shown on one line of a terminal. Thread-safe. */
final class Progress implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final String ERASE_LINE = "\r\033[K";
  private static final double MEGABYTE = 1e6;

  private final long total;
  private final long started = System.nanoTime();
  private final AtomicLong done = new AtomicLong();
  private final @Nullable PrintStream terminal;
  private final Map<String, Long> phases = new LinkedHashMap<>();
  private boolean closed;
  private volatile String lastStep = "saving";
  private volatile String step = "";

  /** The launcher says whether standard error is a terminal, since Java cannot tell. */
  Progress(long total) {
    this.total = total;
    reached("started");
    terminal = Boolean.getBoolean("isochron.terminal") ? System.err : null;
    if (terminal != null) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                do {
                  LockSupport.parkNanos(PERIOD.toNanos());
                } while (show());
              });
    }
  }

  void add(long bytes) {
    long now = done.addAndGet(bytes);
    if (bytes > 0 && (now == bytes || now >= total && now - bytes < total)) {
      reached(now == bytes ? "reading" : "read");
    }
  }

  /** Notes the end of a phase, for the timeline. */
  synchronized void reached(String phase) {
    phases.put(phase, System.currentTimeMillis());
  }

  /** What the load is doing, once it has read all. */
  void doing(String what) {
    lastStep = what;
  }

  /** The input is read again, for another purpose. */
  void startOver(String purpose) {
    step = ", " + purpose;
    lastStep = purpose;
    done.set(0);
  }

  long done() {
    return done.get();
  }

  private synchronized boolean show() {
    if (terminal != null && !closed) {
      long read = Math.min(done(), total);
      terminal.printf(
          Locale.ROOT,
          "%s%3d%% of %,.0f MB, %,.0f MB/s%s\r",
          ERASE_LINE,
          100 * read / Math.max(1, total),
          total / MEGABYTE,
          read / MEGABYTE / ((System.nanoTime() - started) / 1e9),
          read == total ? ", " + lastStep : step);
    }
    return !closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    // The launcher says when it began, in microseconds, if ISOCHRON_TIMELINE is set.
    Long launched = Long.getLong("isochron.launched");
    if (launched != null) {
      StringJoiner line = new StringJoiner(", ", "isochron: ms since the launch: ", "");
      for (Map.Entry<String, Long> phase : phases.entrySet()) {
        line.add(
            String.join(" ", phase.getKey(), Long.toString(phase.getValue() - launched / 1000)));
      }
      System.err.println(line);
    }
    if (terminal != null) {
      terminal.print(ERASE_LINE);
    }
  }
}
