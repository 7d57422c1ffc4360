package io.isochron.nodeapi;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.Thinning;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an engine node does with the rows of a scan. */
public sealed interface Program {
  /** The defaults to put into the rows first. With none, it sees them as they are stored. */
  default List<Backfill> backfills() {
    return List.of();
  }

  /** Which of the scan's deltas must still be stored, where tags keep only some. */
  default Needs needs() {
    return switch (this) {
      case Fragment _, Sum _ -> Needs.ENDS;
      case Digest _, Versions _ -> Needs.EVERY_DELTA;
      case Cut _, Weigh _, Export _, Confirm _ -> Needs.WHAT_IS_LEFT;
    };
  }

  /** A scan is refused with {@code HISTORY_GONE} unless it can have what it needs. */
  enum Needs {
    EVERY_DELTA,
    /** The first and the last, if the scan is of one delta or of changes; otherwise every one. */
    ENDS,
    /** None, if it begins no earlier than the oldest stored one. */
    WHAT_IS_LEFT
  }

  /** Runs the executor's program. */
  record Fragment(byte[] bytes, List<Backfill> backfills) implements Program {}

  /**
   * Sends the rows themselves, a {@code PackedBatch} to a page. The scan must return KEY. One key's
   * versions may fill many pages, so after a change of copy some of them may come again.
   *
   * @param vouches whether they are taken as the word of the copy's family of engines
   */
  record Versions(List<Backfill> backfills, Needs needs, @Since(5) boolean vouches)
      implements Program {
    public Versions(List<Backfill> backfills, Needs needs) {
      this(backfills, needs, false);
    }

    /** Below format 5, every copy that serves can vouch. */
    public static Versions vouchedFor(List<Backfill> backfills, Needs needs) {
      return new Versions(backfills, needs, Format.written() >= 5);
    }

    public Versions(List<Backfill> backfills) {
      this(backfills, Needs.EVERY_DELTA);
    }
  }

  /**
   * Sends one page that is equal on any two copies that give equal rows, in whatever order, to the
   * scan and to lookups at its last delta. The scan must return KEY.
   *
   * @param salt chooses the keys that are looked up
   */
  record Digest(long salt) implements Program {}

  /**
   * Sends one page: the {@link Cuts} that part the versions of an {@link Export} into about so many
   * each.
   */
  record Cut(int rowsEach, @Nullable Thinning thinning) implements Program {}

  /** Keys, ascending, each of which begins a piece. */
  record Cuts(List<byte[]> keys) {}

  /**
   * Writes the versions that have ended to the cold store, and sends one page: their {@link Files}.
   * A scan of one delta makes a snapshot, of all its versions. The scan is ordered and has every
   * column.
   *
   * @param move goes into the files' names, as does {@code attempt}
   * @param schema every column that the table has had, each under a name of its own
   */
  record Export(
      long epoch, int move, int attempt, Schema schema, int[] liveIds, @Nullable Thinning thinning)
      implements Program {}

  /**
   * Sends one page: about the {@link Size} of what an export would write. It stops once that is
   * over so many rows. The scan need not be ordered.
   */
  record Weigh(Export export, long mostRows) implements Program {}

  record Size(long rows, long bytes) {}

  /**
   * Reads exported files back, and fails unless they hold exactly what an export of the scan would.
   * Sends one empty page.
   *
   * @param standsIn whether the node keeps no copy, and is to fetch the versions from one
   */
  record Confirm(Files files, @Nullable Thinning thinning, boolean standsIn) implements Program {}

  /** Sends one page that is equal on any two copies that give equal rows, in whatever order. */
  @Since(5)
  record Sum(List<Backfill> backfills) implements Program {}

  /** One shard's cold files, in their order. */
  record Files(List<ColdFile> files) {}
}
