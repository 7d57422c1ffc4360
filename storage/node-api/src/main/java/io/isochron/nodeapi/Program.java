package io.isochron.nodeapi;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Schema;
import java.util.List;

/** What an engine node does with the rows of a scan. */
public sealed interface Program {
  /** The defaults to put into the rows first. With none, it sees them as they are stored. */
  default List<Backfill> backfills() {
    return List.of();
  }

  /** Runs the executor's program. */
  record Fragment(byte[] bytes, List<Backfill> backfills) implements Program {}

  /**
   * Sends the rows themselves, a {@code PackedBatch} to a page. The scan must return KEY. One key's
   * versions may fill many pages, so after a change of copy some of them may come again.
   */
  record Versions(List<Backfill> backfills) implements Program {}

  /**
   * Sends one page that is equal on any two copies that give equal rows, in whatever order, to the
   * scan and to lookups at its last delta. The scan must return KEY.
   *
   * @param salt chooses the keys that are looked up
   */
  record Digest(long salt) implements Program {}

  /**
   * Sends one page: the {@link Cuts} that part the ended versions into about so many each. The scan
   * must return KEY and SYS_TO.
   */
  record Cut(int rowsEach) implements Program {}

  /** Keys, ascending, each of which begins a piece. */
  record Cuts(List<byte[]> keys) {}

  /**
   * Writes the versions that have ended to the cold store, and sends one page: their {@link Files}.
   * The scan is ordered and has every column.
   *
   * @param move goes into the files' names, as does {@code attempt}
   * @param schema every column that the table has had, each under a name of its own
   */
  record Export(long epoch, int move, int attempt, Schema schema, int[] liveIds)
      implements Program {}

  /**
   * Reads exported files back, and fails unless they hold exactly the scan's ended versions. Sends
   * one empty page.
   *
   * @param standsIn whether the node keeps no copy, and is to fetch the versions from one
   */
  record Confirm(Files files, boolean standsIn) implements Program {}

  /** One shard's cold files, in their order. */
  record Files(List<ColdFile> files) {}
}
