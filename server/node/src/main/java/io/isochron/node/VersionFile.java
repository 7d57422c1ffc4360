package io.isochron.node;

import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file whose header has the cluster's version, once that has been raised. An older release then
 * refuses the folder at once, however little else the node has written since.
 */
final class VersionFile {
  private static final Logger LOG = LoggerFactory.getLogger(VersionFile.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final SmallFile<Integer> file;
  private int stored = Format.OLDEST_WRITTEN;

  /** Refuses a folder of a later version than this release has. */
  VersionFile(Disk disk) {
    file = new SmallFile<>(disk, "version", new FileKind("VERS"), Codec.of(Integer.class));
    try {
      stored = file.read().orElse(stored);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("The cluster's version will be written again: {}", e.getMessage());
    }
  }

  void keepCurrent(Scheduler scheduler) {
    if (stored < Format.CURRENT) {
      RetryingTask.repeat(
          scheduler, "noting the cluster's version", BETWEEN_LOOKS, () -> note(scheduler));
    }
  }

  private void note(Scheduler scheduler) {
    int version = Format.written();
    if (version > stored) {
      scheduler.run(Scheduler.Pool.SYNC, () -> file.write(version));
      stored = version;
    }
  }
}
