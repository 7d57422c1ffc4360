package io.isochron.catalog.wire;

import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.RisingWords;
import io.isochron.core.run.SharedWords;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a member would answer to a probe, kept where the nodes on its machine can read it
 * at any time. The member shows each number before it acts on it. Thread-safe.
 */
public final class Beacon implements AutoCloseable {
  /** That of a member which can only be probed. */
  public static final Beacon NONE = new Beacon(null);

  private static final int TERM = 0;
  private static final int VOTERS_INDEX = 1;
  private static final int ENTRY = 2;
  private static final int READ_INDEX = 3;

  /** The read index that the words below are for, or are being written for. */
  private static final int CHANGE_INDEX = 4;

  private static final int LAST_DELTA = 5;
  private static final int ALL_CHANGED = 6;

  /** Zero at a member of format 4. */
  private static final int STATE_INDEX = 7;

  private static final int FIRST_TABLE_CHANGED = 8;

  /** Tables that share a word only wait for each other's commits. */
  private static final int TABLE_WORDS = 256;

  /** The highest index that this run's log has had. Zero at a member of format 4. */
  private static final int LOG_END = FIRST_TABLE_CHANGED + TABLE_WORDS;

  /** How a node finds the beacons on its machine. */
  @FunctionalInterface
  public interface Finder {
    Finder SHARED_MEMORY = name -> SharedWords.open(name).map(View::new);

    Optional<View> open(MemoryFile.Name name);
  }

  /** One look at a beacon. No word was ahead of these when it began. */
  public record Sighting(
      long entry,
      long stateIndex,
      long readIndex,
      RecentChanges changes,
      long logEnd,
      long votersIndex,
      long term) {
    /** That of a run which has ended, or is elsewhere. It confirms no term. */
    public static final Sighting NONE =
        new Sighting(0, 0, 0, RecentChanges.ANY, 0, 0, Long.MAX_VALUE);
  }

  /** Another process's beacon. */
  public record View(RisingWords words) {
    public Sighting look(long askersState) {
      long entry = entry();
      long stateIndex = stateIndex();
      long readIndex = readIndex();
      RecentChanges changes = changesAfter(askersState, readIndex);
      long logEnd = logEnd();
      long votersIndex = votersIndex();
      // Read last, since a member goes on showing what it applies once it has been deposed.
      long term = words.get(TERM);
      return words.hasWriter()
          ? new Sighting(entry, stateIndex, readIndex, changes, logEnd, votersIndex, term)
          : Sighting.NONE;
    }

    public long logEnd() {
      return words.get(LOG_END);
    }

    /** A run that has ended says nothing of the member, which may have voted since. */
    public boolean knowsNoTermAfter(long term) {
      return words.get(TERM) <= term && words.hasWriter();
    }

    public long votersIndex() {
      return words.get(VOTERS_INDEX);
    }

    public long entry() {
      return words.get(ENTRY);
    }

    public long readIndex() {
      return words.get(READ_INDEX);
    }

    public long stateIndex() {
      return words.get(STATE_INDEX);
    }

    /** What has changed between an earlier state and a {@link #readIndex} just read. */
    public RecentChanges changesAfter(long stateIndex, long readIndex) {
      long delta = words.get(LAST_DELTA);
      long tables = words.get(ALL_CHANGED) > stateIndex ? -1 : 0;
      for (int table = 0; stateIndex < readIndex && table < TABLE_WORDS; table++) {
        tables |= words.get(wordOf(table)) > stateIndex ? 1L << table % Long.SIZE : 0;
      }
      return words.get(CHANGE_INDEX) == readIndex
          ? new RecentChanges(delta, tables)
          : RecentChanges.ANY;
    }
  }

  private final RisingWords.@Nullable Writer words;

  public Beacon(RisingWords.@Nullable Writer words) {
    this.words = words;
  }

  /** One that shows nothing where the system cannot share memory. */
  public static Beacon create() {
    return new Beacon(SharedWords.Writer.create().orElse(null));
  }

  public MemoryFile.@Nullable Name name() {
    return words == null ? null : words.name();
  }

  /** Before the member votes in a term. */
  public void showTerm(long term) {
    raise(TERM, term);
  }

  /** Before a leader sends anyone the entry at this index, which sets the voters. */
  public void showVoters(long index) {
    raise(VOTERS_INDEX, index);
  }

  /** As the member starts, and before it takes or sends anyone the entry at this index. */
  public void showLogged(long index) {
    raise(LOG_END, index);
  }

  /** Begins to show what the state at an index changes. {@link #showApplied} ends that. */
  public void beginChange(long index, long lastDelta) {
    raise(CHANGE_INDEX, index);
    raise(LAST_DELTA, lastDelta);
  }

  public void showChanged(int table, long index) {
    raise(wordOf(table), index);
  }

  public void showAllChanged(long index) {
    raise(ALL_CHANGED, index);
  }

  private static int wordOf(int table) {
    return FIRST_TABLE_CHANGED + Math.floorMod(table, TABLE_WORDS);
  }

  /**
   * Before the member tells anyone of an entry that it has applied. Readers take the words in the
   * other order, so none is behind the one before it.
   */
  public void showApplied(long entry, long stateIndex, long readIndex) {
    raise(READ_INDEX, readIndex);
    raise(STATE_INDEX, stateIndex);
    raise(ENTRY, entry);
  }

  private void raise(int word, long value) {
    if (words != null) {
      words.raise(word, value);
    }
  }

  /** Before another run of the member begins. */
  @Override
  public void close() {
    if (words != null) {
      words.close();
    }
  }
}
