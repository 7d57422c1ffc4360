package io.isochron.engine.rows;

import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.BlockRef;
import io.isochron.engine.rows.packing.Frame;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Entries in order of key and then delta. Immutable and thread-safe. It can be read until its
 * maker, and everyone who has retained it, has released it.
 */
public abstract class Run {
  /** Where {@link #read} puts the first page, which in a file follows its length. */
  protected static final int LEAD_BYTES = Integer.BYTES;

  private final Footer footer;
  private final AtomicInteger users = new AtomicInteger(1);

  /**
   * One key's entry.
   *
   * @param row absent for a deletion
   */
  record Entry(StoredRow row, long sysTo) {
    static Entry at(Frame frame, byte[] data, int start) {
      return new Entry(
          frame.isDeletion(data, start)
              ? StoredRow.ABSENT
              : new StoredRow(frame.sysFrom(data, start), frame.values(data, start)),
          frame.sysTo(data, start));
    }
  }

  protected Run(Footer footer) {
    this.footer = footer;
  }

  public final Footer footer() {
    return footer;
  }

  /** A section. One that is only passed through is not {@code worthKeeping} in a cache. */
  protected abstract Section section(int index, boolean worthKeeping);

  /** Reads the pages from one to another, as far apart as their positions are. */
  protected abstract void read(BlockRef first, BlockRef last, byte[] into);

  /** Whether its filters hold whole keys, and not only their first columns. */
  protected boolean filtersKeys() {
    return true;
  }

  /** Frees what it holds, once nobody can read it. */
  protected abstract void free();

  /** As a lookup in this run alone, but null if the key has no entry at or before the delta. */
  public final @Nullable StoredRow search(byte[] key, long delta) {
    Probe probe = new Probe(delta);
    probe.aimAt(key);
    Entry entry = find(probe);
    return entry == null ? null : entry.row();
  }

  /** The key's last entry at or before a delta, if it has one. */
  @Nullable Entry find(Probe probe) {
    int index = footer.sections().floor(probe.key(), probe.delta());
    if (index < 0) {
      return null;
    }
    Section section = section(index, true);
    if (filtersKeys() && !section.mayHold(probe.hash())) {
      return null;
    }
    int page = section.pages().floor(probe.key(), probe.delta());
    Stretch stretch = probe.stretch();
    stretch.load(this, section, page, page + 1);
    return stretch.find(probe.key(), probe.delta());
  }

  /** Whether it may hold, or end, a version that is valid at some delta from first to last. */
  final boolean matters(long first, long last) {
    return footer.minFrom() <= last && footer.maxTo() > first;
  }

  final boolean overlaps(KeyRange keys) {
    return keys.isAll()
        || keys.overlaps(footer.sections().key(0), footer.lastKey()) && passesFilters(keys);
  }

  /** False only if a range lies within one value of the key's first column, which the run lacks. */
  private boolean passesFilters(KeyRange keys) {
    Integer width = footer.firstWidth();
    byte[] from = keys.from();
    byte[] to = keys.to();
    int length = width == null ? 0 : Sharding.endOfColumn(from, 0, from.length, width);
    if (width == null || to == null || length > from.length || !keys.sharesPrefix(length)) {
      return true;
    }
    long hash = Hash.of(from, 0, length);
    BlockIndex sections = footer.sections();
    int index = Math.max(0, sections.floor(from, 0));
    for (; index < sections.size() && sections.compareKey(index, to) < 0; index++) {
      if (section(index, true).mayHold(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Adds a user, while another is sure not to release it. */
  final void retain() {
    users.incrementAndGet();
  }

  final void release() {
    if (users.decrementAndGet() == 0) {
      free();
    }
  }
}
