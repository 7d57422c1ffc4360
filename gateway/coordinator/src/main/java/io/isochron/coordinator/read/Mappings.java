package io.isochron.coordinator.read;

import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.Scheduler;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The memory of other nodes that this one has mapped, each for as long as it runs. Thread-safe. */
final class Mappings {
  /** A dead node's rows take room until they are unmapped, and its next run needs that room. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final Map<MemoryFile.Name, MemorySegment> mapped = new HashMap<>();

  Mappings(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Empty unless the memory is on this machine. */
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed when the memory's writer ends.
  synchronized Optional<MemorySegment> of(MemoryFile.Name name) {
    if (!mapped.containsKey(name) && name.isHere()) {
      Arena arena = Arena.ofShared();
      name.map(arena).ifPresentOrElse(memory -> keep(name, memory, arena), arena::close);
    }
    return Optional.ofNullable(mapped.get(name));
  }

  private void keep(MemoryFile.Name name, MemorySegment memory, Arena arena) {
    mapped.put(name, memory);
    scheduler.start(
        () -> {
          while (name.isHere()) {
            scheduler.sleep(BETWEEN_LOOKS);
          }
          forget(name);
          scheduler.run(Scheduler.Pool.BACKGROUND, arena::close);
        });
  }

  private synchronized void forget(MemoryFile.Name name) {
    mapped.remove(name);
  }
}
