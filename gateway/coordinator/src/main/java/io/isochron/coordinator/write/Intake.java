package io.isochron.coordinator.write;

import io.isochron.core.run.Done;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a gateway's COPY streams read their sockets in turn. A read lets a client send as much
 * again, so bounding the reads bounds what queues on the way in. Not thread-safe.
 */
final class Intake {
  /** A stream's next read is taken to be as large as its last. */
  private record Turn(long bytes, CompletableFuture<Done> mayRead) {}

  /** An echo from any machine counts, so only a queue at this one makes them all late. */
  final EchoWindow window = new EchoWindow(256 << 10);

  private final Deque<Turn> turns = new ArrayDeque<>();
  private long holdsUntil;

  Intake(long now) {
    holdsUntil = now;
  }

  /** Notes bytes from a client. The future is among those {@link #due} once it may read more. */
  CompletableFuture<Done> received(long bytes) {
    turns.add(new Turn(bytes, new CompletableFuture<>()));
    return turns.getLast().mayRead;
  }

  boolean isIdle() {
    return turns.isEmpty();
  }

  /** What the caller is now to complete. */
  List<CompletableFuture<Done>> due(long now) {
    List<CompletableFuture<Done>> due = new ArrayList<>();
    while (!turns.isEmpty() && (!window.isFull() || now - holdsUntil >= 0)) {
      Turn next = turns.remove();
      window.add(next.bytes);
      holdsUntil = now + (long) (next.bytes / EchoWindow.LEAST_BYTES_A_NANO);
      due.add(next.mayRead);
    }
    return due;
  }
}
