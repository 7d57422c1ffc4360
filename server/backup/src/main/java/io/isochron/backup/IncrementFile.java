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

  /** The last delta and the last event before a place in the stream. */
  record Offset(long delta, long event) implements Comparable<Offset> {
    static final String FORM = "(\\d{1,18})\\.(\\d{1,18})";
    private static final Comparator<Offset> ORDER =
        Comparator.comparingLong(Offset::delta).thenComparingLong(Offset::event);

    static Offset of(StreamPosition position) {
      return new Offset(position.delta(), position.event());
    }

    static Offset of(Matcher name, int group) {
      return new Offset(Long.parseLong(name.group(group)), Long.parseLong(name.group(group + 1)));
    }

    @Override
    public int compareTo(Offset other) {
      return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
      return delta + "." + event;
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
            file, Integer.parseInt(name.group(6)), Long.parseUnsignedLong(name.group(7), 16));
    return Optional.of(
        new IncrementFile(Offset.of(name, 1), Offset.of(name, 3), name.group(5), blob));
  }

  static IncrementFile write(BackupLocation place, Increment increment, String run) {
    String name = PREFIX + Offset.of(increment.from()) + "-" + Offset.of(increment.to()) + run;
    return named(place.putIncrement(name, increment).name()).orElseThrow();
  }
}
