package io.isochron.loader.watch;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Knows which deliveries were written in place by a process that cannot be seen from here. No wait
 * tells whether that has finished or paused.
 */
final class UnseenWriters {
  private final Predicate<Path> seesWritersOf;
  private final Set<String> writtenInPlace = new HashSet<>();
  private @Nullable WatchKey notices;

  UnseenWriters(Predicate<Path> seesWritersOf) {
    this.seesWritersOf = seesWritersOf;
  }

  /**
   * Takes the system's notices of this machine's writes in a folder, until the result is closed.
   */
  Closeable listenTo(Path folder) throws IOException {
    WatchService service = folder.getFileSystem().newWatchService();
    try {
      notices = folder.register(service, ENTRY_CREATE, ENTRY_MODIFY, ENTRY_DELETE);
      return service;
    } catch (IOException e) {
      service.close();
      throw e;
    }
  }

  /** To be called often, since only so many are kept. */
  void takeNotices() {
    if (notices != null) {
      for (WatchEvent<?> notice : notices.pollEvents()) {
        String name = String.valueOf(notice.context());
        if (notice.kind().equals(ENTRY_MODIFY)) {
          writtenInPlace.add(name);
        } else {
          writtenInPlace.remove(name);
        }
      }
    }
  }

  void sawChange(Delivery delivery) {
    writtenInPlace.add(delivery.name());
  }

  boolean mayStillWrite(Delivery delivery) {
    takeNotices();
    return writtenInPlace.contains(delivery.name()) && !seesWritersOf.test(delivery.path());
  }
}
