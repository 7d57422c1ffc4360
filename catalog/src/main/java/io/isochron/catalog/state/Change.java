package io.isochron.catalog.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one delta did to one shard.
 *
 * @param previous the delta that changed the shard before, or 0
 * @param write names the stage that holds the rows
 * @param sealers the nodes that had that stage on disk at the commit
 * @param rows in place of a stage, the few rows that the commit itself carried, as in {@link
 *     io.isochron.catalog.Command.Rows}
 */
public record Change(
    long delta,
    long previous,
    long write,
    Manifest manifest,
    List<String> sealers,
    byte @Nullable [] rows) {
  /** A change whose rows are in a stage. */
  public Change(long delta, long previous, long write, Manifest manifest, List<String> sealers) {
    this(delta, previous, write, manifest, sealers, null);
  }
}
