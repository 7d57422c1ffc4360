package io.isochron.backup;

import io.isochron.catalog.state.StreamPosition;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file that finishes an {@link Increment}. Its name says where that begins and ends, so one
 * listing gives a whole chain.
 *
 * @param run tells its files from those of any other run
 */
record IncrementFile(Offset from, Offset to, String run, Contents.Blob blob) {
  static final String PREFIX = "increment-";
  private static final Pattern NAME =
      Pattern.compile(
          PREFIX
              + Offset.FORM
              + "-"
              + Offset.FORM
              + "(_\\p{XDigit}{8})-(\\d{1,9})-(\\p{XDigit}{16})");

  /**
   * The last delta and the last event before a place in the stream.
   *
   * @param revision counts the increments there that have only a checkpoint, as after {@code
   *     setval}
   */
  record Offset(long delta, long event, int revision) implements Comparable<Offset> {
    static final String FORM = "(\\d{1,18})\\.(\\d{1,18})\\.(\\d{1,9})";
    private static final Comparator<Offset> ORDER =
        Comparator.comparingLong(Offset::delta)
            .thenComparingLong(Offset::event)
            .thenComparingInt(Offset::revision);

    static Offset of(StreamPosition position) {
      return new Offset(position.delta(), position.event(), 0);
    }

    static Offset of(Matcher name, int group) {
      return new Offset(
          Long.parseLong(name.group(group)),
          Long.parseLong(name.group(group + 1)),
          Integer.parseInt(name.group(group + 2)));
    }

    boolean isAt(StreamPosition position) {
      return delta == position.delta() && event == position.event();
    }

    /** Where an increment from here to a position ends. */
    Offset movedTo(StreamPosition position) {
      return isAt(position) ? new Offset(delta, event, revision + 1) : of(position);
    }

    @Override
    public int compareTo(Offset other) {
      return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
      return delta + "." + event + "." + revision;
    }
  }

  /** Empty for any other file, such as one that is only partly written. */
  static Optional<IncrementFile> named(String file) {
    Matcher name = NAME.matcher(file);
    if (!name.matches()) {
      return Optional.empty();
    }
    var blob =
        new Contents.Blob(
            file, Integer.parseInt(name.group(8)), Long.parseUnsignedLong(name.group(9), 16));
    return Optional.of(
        new IncrementFile(Offset.of(name, 1), Offset.of(name, 4), name.group(7), blob));
  }

  static IncrementFile write(BackupLocation place, Offset from, Increment increment, String run) {
    String name = PREFIX + from + "-" + from.movedTo(increment.to()) + run;
    return named(place.putIncrement(name, increment).name()).orElseThrow();
  }
}
