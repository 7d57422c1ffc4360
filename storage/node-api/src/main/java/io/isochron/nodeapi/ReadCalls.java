package io.isochron.nodeapi;

import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Since;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.schema.Schema;
import io.isochron.engine.CopyId;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;

/**
 * Requests that read one copy. Each names the change that the copy must have applied. The copy
 * checks that itself and refuses with {@code UNAVAILABLE}, so whoever routes them needs only hints.
 */
public final class ReadCalls {
  public static final Method<Lookup, Rows> LOOKUP =
      Method.of("lookup", Lane.LOOKUP, Lookup.class, Rows.class);

  /** From version 5 on. It answers those that it can at once, and gives no rows for the others. */
  public static final Method<Lookups, Answers> LOOKUPS =
      Method.of("lookups", Lane.LOOKUP, Lookups.class, Answers.class);

  /** Where a copy's rows lie in its node's memory. Waits {@link #LAYOUT_PATIENCE} for an apply. */
  public static final Method<LayoutOf, Shared> LAYOUT =
      Method.of("layout", Lane.BULK, LayoutOf.class, Shared.class);

  public static final Duration LAYOUT_PATIENCE = Duration.ofSeconds(2);

  /** Starts a scan, and waits for its first page as {@link #NEXT_PAGE} does. */
  public static final Method<OpenScan, Pages> OPEN_SCAN =
      Method.of("open-scan", Lane.BULK, OpenScan.class, Pages.class);

  /**
   * Waits at most {@link #PAGE_PATIENCE} for a page, so that a busy node is told from a dead one.
   */
  public static final Method<NextPage, Pages> NEXT_PAGE =
      Method.of("next-page", Lane.BULK, NextPage.class, Pages.class);

  public static final Duration PAGE_PATIENCE = Duration.ofMillis(300);

  /** A scan whose client has been this quiet is closed. The client can resume it if it is alive. */
  public static final Duration SCAN_IDLE = Duration.ofSeconds(30);

  /** Says that replies are slow to arrive, so that a scan's client may only seem to be quiet. */
  public static final Method<Done, Done> PAGES_ARE_LATE =
      Method.of("pages-are-late", Lane.CONTROL, Done.class, Done.class);

  public static final Method<Cursor, Done> CLOSE_SCAN =
      Method.of("close-scan", Lane.CONTROL, Cursor.class, Done.class);

  /** From version 5 on. A copy that does not know where its versions lie refuses. */
  public static final Method<OutlineOf, Outline> OUTLINE =
      Method.of("outline", Lane.CONTROL, OutlineOf.class, Outline.class);

  /** Asks how to cut a copy into ranges of about so many versions. */
  @Since(5)
  public record OutlineOf(CopyId copy, long versionsEach) {}

  /**
   * Roughly how many versions a copy stores, and where.
   *
   * @param cuts ascending keys, each of which begins a range
   */
  @Since(5)
  public record Outline(long versions, List<byte[]> cuts) {}

  /** Asks for rows, of which the reply has no more than fit in {@code mostBytes}. */
  public record Lookup(CopyId copy, long delta, long needed, List<byte[]> keys, int mostBytes) {
    /** A lookup that allows this much gets at least one row. */
    public static final int MOST_BYTES = Schema.MAX_ROW_BYTES + (1 << 20);

    /** Whether a reply that has so many rows may take one more, which brings it to these bytes. */
    public static boolean fits(int rows, long bytes, int mostBytes) {
      return bytes <= mostBytes || rows == 0 && mostBytes == MOST_BYTES;
    }

    /** How long its sender waits for the reply. */
    public Duration timeout() {
      return Duration.ofMillis(2000 + 5L * keys.size());
    }
  }

  /**
   * Answers for a lookup's first keys: all of them, or as many as fit, which may be none.
   *
   * @param nextBytes the size of the first row that did not fit, or 0
   */
  public record Rows(List<StoredRow> rows, int nextBytes) {}

  /** Lookups of one table at one delta, in several of a node's copies. */
  @Since(5)
  public record Lookups(List<Lookup> each) {
    /** No further one is answered once the reply has so many. */
    public static final int MOST_BYTES = 1 << 20;
  }

  @Since(5)
  public record Answers(List<Rows> each) {}

  public record LayoutOf(CopyId copy, long needed, long[] knownParts) {}

  /** A copy's rows in shared memory, and its node's {@link StageFilters}. */
  public record Shared(MappedCopy.Layout rows, MemoryFile.Name filters) {}

  public record OpenScan(CopyId copy, long needed, Scan scan, Program program) {}

  /** A scan on a node. The boot keeps it from being mistaken for one begun after a restart. */
  public record Cursor(long boot, long number) {}

  /** Asks for the pages after the first {@code received}. */
  public record NextPage(Cursor cursor, long received) {}

  /** The next pages, which may be none so far, and whether they are the last. */
  public record Pages(Cursor cursor, List<Page> pages, boolean ended) {}

  private ReadCalls() {}
}
