package io.isochron.host.stage;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Lineage} of the state by which this node last deleted stages. A dead leader's log may
 * commit one of those writes, and a recovery from it learns here that it must not.
 */
public final class LastSweep {
  private static final Logger LOG = LoggerFactory.getLogger(LastSweep.class);
  private static final FileKind KIND = new FileKind("SWEP");

  private final Scheduler scheduler;
  private final SmallFile<Lineage> file;
  private Lineage written = Lineage.NONE;

  /** Takes the host's folder. */
  public LastSweep(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    file = new SmallFile<>(disk, "swept", KIND, Codec.of(Lineage.class));
  }

  /** Blocks, and needs no catalog. */
  public Lineage read() {
    return scheduler.call(Scheduler.Pool.SYNC, file::read).orElse(Lineage.NONE);
  }

  /** Blocks, once for each term. One thread at a time. */
  void note(CatalogState state) {
    if (state.lineage().equals(written)) {
      return;
    }
    try {
      scheduler.run(Scheduler.Pool.SYNC, () -> file.write(state.lineage()));
      written = state.lineage();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DISK_FULL) {
        throw e;
      }
      LOG.warn("stages are deleted first, to make room: {}", e.getMessage());
    }
  }
}
