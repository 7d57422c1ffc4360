package io.isochron.engine.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one run's part of a range of keys, in stretches that grow while they are used up. */
final class RunCursor {
  /** Where an entry stands in the order of all. */
  record Place(byte[] key, long delta) {
    boolean isBefore(Place other) {
      int order = Arrays.compareUnsigned(key, other.key);
      return order < 0 || order == 0 && delta < other.delta;
    }
  }

  final Run run;
  final Stretch stretch = new Stretch();

  /** The stretch's rows from here up to {@link #end} are still to be given. */
  int next;

  int end;

  private final byte @Nullable [] endKey;
  private final int mostBytes;
  private int reachBytes;
  private boolean begun;

  // The page to read next. Its section has not been read if it is that section's first.
  private int sectionIndex;
  private @Nullable Section section;
  private int page;

  RunCursor(Run run, byte @Nullable [] endKey, int mostBytes) {
    this.run = run;
    this.endKey = endKey;
    this.mostBytes = mostBytes;
  }

  /**
   * Gets some rows in hand, unless it has some or there are no more. It may skip keys below one.
   */
  boolean fill(byte[] least) {
    while (next == end) {
      boolean seeks = least.length > 0;
      if (seeks) {
        skipTo(least);
      }
      if (!hasNextPage()) {
        return false;
      }
      load();
      end =
          endKey == null || hasNextPage()
              ? stretch.rows
              : stretch.lowerBound(endKey, 0, 0, stretch.rows);
      next = seeks ? stretch.lowerBound(least, 0, 0, end) : 0;
    }
    return true;
  }

  private void skipTo(byte[] key) {
    int index = run.footer().sections().floor(key, 0);
    if (index < sectionIndex) {
      return;
    }
    if (index > sectionIndex || section == null) {
      sectionIndex = index;
      section = run.section(index, true);
      page = 0;
    }
    int target = section.pages().floor(key, 0);
    if (target > page) {
      page = target;
      reachBytes = 0;
    }
  }

  private boolean hasNextPage() {
    BlockIndex sections = run.footer().sections();
    return sectionIndex < sections.size()
        && (section == null ? isInRange(sections, sectionIndex) : isInRange(section.pages(), page));
  }

  private boolean isInRange(BlockIndex index, int block) {
    return endKey == null || index.compareKey(block, endKey) < 0;
  }

  private void load() {
    Section current = section != null ? section : run.section(sectionIndex, !begun);
    BlockIndex pages = current.pages();
    int last = current.endOfFrame(page);
    int to = page + 1;
    while (to < last
        && pages.positions()[to] - pages.positions()[page] < reachBytes
        && isInRange(pages, to)) {
      to++;
    }
    stretch.load(run, current, page, to);
    begun = true;
    reachBytes = Math.min(mostBytes, 2 * Math.max(reachBytes, pages.lengths()[page]));
    boolean passed = to == pages.size();
    sectionIndex += passed ? 1 : 0;
    section = passed ? null : current;
    page = passed ? 0 : to;
  }

  /** The entry after so many more, or after all in hand if those are fewer; null if none. */
  @Nullable Place after(int rows) {
    if (rows < end - next) {
      return new Place(stretch.key(next + rows), stretch.sysFrom(next + rows));
    }
    if (!hasNextPage()) {
      return null;
    }
    BlockIndex index = section == null ? run.footer().sections() : section.pages();
    int block = section == null ? sectionIndex : page;
    return new Place(index.key(block), index.deltas()[block]);
  }
}
