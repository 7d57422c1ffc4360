package io.isochron.loader.watch;

import io.isochron.core.run.FolderNotices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Keeps a folder's {@link Renames} up to date, also while the loader loads or stands by. */
final class Listener implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 10;

  private final Optional<FolderNotices> notices;
  private final Renames renames;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  Listener(Path folder, Consumer<String> notes) {
    notices = FolderNotices.of(folder);
    renames = new Renames(folder, () -> notices.map(FolderNotices::take).orElse(List.of()));
    if (notices.isEmpty()) {
      notes.accept(
          "this system gives no notice of renames into %s; that needs Linux, and room under fs.inotify.max_user_instances and max_user_watches"
              .formatted(folder));
    }
    Runnable listen =
        () -> {
          try {
            renames.takeNotices();
          } catch (IOException | UncheckedIOException e) {
            notes.accept("cannot note what is renamed into " + folder + ": " + e);
          }
        };
    var _ = thread.scheduleWithFixedDelay(listen, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  Renames renames() {
    return renames;
  }

  @Override
  public void close() {
    thread.close();
    notices.ifPresent(FolderNotices::close);
  }
}
