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
  /** Stands for rows that this node was not sent, since it keeps no copy of their shard. */
  public static final byte[] WITHHELD = {};

  /** Up to this size, a change costs its copies less in a log than in files of its own. */
  private static final int SMALL_BYTES = 64 << 10;

  /** A change whose rows are in a stage. */
  public Change(long delta, long previous, long write, Manifest manifest, List<String> sealers) {
    this(delta, previous, write, manifest, sealers, null);
  }

  /** Whether its commit carried rows that this node was not sent. */
  public boolean isWithheld() {
    return rows != null && rows.length == 0;
  }

  public boolean isSmall() {
    return rows != null || manifest.bytes() <= SMALL_BYTES;
  }

  /** This change of a small commit, with its rows or with {@link #WITHHELD}. */
  public Change carrying(byte[] packed) {
    return new Change(delta, previous, write, manifest, sealers, packed);
  }

  /** This change, carrying its rows. */
  public Change with(byte[] packed) {
    Manifest carried = new Manifest(1, manifest.rows(), packed.length, 0);
    return new Change(delta, previous, write, carried, List.of(), packed);
  }
}
