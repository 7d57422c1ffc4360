package io.isochron.loader.input;

import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Temporary files in a private folder under TMPDIR, made when first needed. Thread-safe. */
public final class Scratch implements AutoCloseable {
  /** One hook for all, since a process that watches a folder makes them without end. */
  private static final class Open {
    static final Set<Scratch> ALL = ConcurrentHashMap.newKeySet();

    static {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> ALL.forEach(Scratch::close)));
    }
  }

  private @Nullable Path folder;
  private long files;

  /** The name for a new file. */
  public synchronized Path newFile() {
    if (folder == null) {
      Path parent =
          Path.of(
              Objects.requireNonNullElse(
                  System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir")));
      try {
        folder = Files.createTempDirectory(parent, "isochron-load-");
      } catch (IOException e) {
        throw TextFiles.failure("create a folder in", parent, e);
      }
      Open.ALL.add(this);
    }
    return folder.resolve(String.valueOf(files++));
  }

  Path keep(InputStream in) throws IOException {
    Path file = newFile();
    Files.copy(in, file);
    return file;
  }

  /** Never fails, since the load may have been saved. */
  @Override
  public synchronized void close() {
    if (folder != null) {
      try {
        for (long file = 0; file < files; file++) {
          TextFiles.delete(folder.resolve(String.valueOf(file)));
        }
        TextFiles.delete(folder);
      } catch (IsochronException e) {
        System.err.println("isochron: " + e.getMessage());
      }
      folder = null;
      Open.ALL.remove(this);
    }
  }
}
