package io.isochron.catalog.state;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connection that did something, whatever role it had taken.
 *
 * @param login the user whose password it gave
 * @param address the host that it came from, if that is known
 * @param application what it called itself, if that is known
 */
public record Actor(String login, @Nullable String address, @Nullable String application) {
  /** As in PostgreSQL. Deltas and events are kept for ever. */
  private static final int MOST_CHARACTERS = 63;

  /** Of one write. Any further one counts by its login alone. */
  private static final int MOST_IN_FULL = 100;

  private static final String LEFT_OUT = "...";

  public static Actor of(String login, @Nullable String address, String application) {
    return new Actor(login, address, printable(application));
  }

  /** The start of a text that a client chose, without what could pass for another line. */
  public static String printable(String text) {
    StringBuilder kept = new StringBuilder();
    text.codePoints()
        .limit(MOST_CHARACTERS)
        .forEach(it -> kept.appendCodePoint(Character.isISOControl(it) ? '?' : it));
    return kept.toString();
  }

  /** One part of some actors, as it is shown. Receipts hash it, so it must never change. */
  public static @Nullable String listed(
      List<Actor> actors, Function<Actor, @Nullable String> part) {
    List<String> all = actors.stream().map(part).filter(Objects::nonNull).distinct().toList();
    return all.isEmpty() ? null : String.join(",", all);
  }

  /** Those of a write, once this one has worked on it too. */
  public List<Actor> after(List<Actor> earlier) {
    Actor added =
        earlier.size() < MOST_IN_FULL || earlier.contains(this)
            ? this
            : new Actor(login, LEFT_OUT, LEFT_OUT);
    return Stream.concat(earlier.stream(), Stream.of(added)).distinct().toList();
  }
}
