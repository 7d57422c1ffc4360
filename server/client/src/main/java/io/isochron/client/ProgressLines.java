package io.isochron.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells someone how a long wait is going: nothing at first, then any news every few seconds. */
public final class ProgressLines {
  private static final long BETWEEN_LINES_NANOS = Duration.ofSeconds(2).toNanos();

  private final Consumer<String> listener;
  private long due = System.nanoTime() + BETWEEN_LINES_NANOS;
  private String last = "";

  public ProgressLines(Consumer<String> listener) {
    this.listener = listener;
  }

  /** A line that is always worth telling. */
  public void tell(String line) {
    listener.accept(line);
  }

  /** Works the line out only when one is due. Thread-safe. */
  public synchronized void offer(Supplier<String> line) {
    if (System.nanoTime() - due >= 0) {
      String next = line.get();
      if (!next.equals(last)) {
        listener.accept(next);
      }
      last = next;
      due = System.nanoTime() + BETWEEN_LINES_NANOS;
    }
  }
}
