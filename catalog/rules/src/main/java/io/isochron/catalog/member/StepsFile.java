package io.isochron.catalog.member;

import io.isochron.catalog.member.DisputedSteps.Stored;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a member's {@link DisputedSteps} while every member is down. One thread at a time. */
final class StepsFile {
  private static final Logger LOG = LoggerFactory.getLogger(StepsFile.class);
  private static final FileKind KIND = new FileKind("STEP");

  private final Scheduler scheduler;
  private final SmallFile<Stored> file;
  private Stored stored = Stored.NOTHING;
  private volatile boolean behind;

  StepsFile(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    file = new SmallFile<>(disk, "clock-steps", KIND, Codec.of(Stored.class));
    try {
      stored = file.read().orElse(Stored.NOTHING);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("The clocks' steps will be learned from the other members: {}", e.getMessage());
    }
  }

  Stored stored() {
    return stored;
  }

  /** Blocks, unless nothing has changed. */
  void store(Stored next) {
    if (!next.equals(stored)) {
      try {
        scheduler.run(Scheduler.Pool.SYNC, () -> file.write(next));
      } catch (IsochronException e) {
        behind = true;
        throw e;
      }
      stored = next;
    }
    behind = false;
  }

  /** Whether the last store failed. Any thread may ask. */
  boolean isBehind() {
    return behind;
  }
}
