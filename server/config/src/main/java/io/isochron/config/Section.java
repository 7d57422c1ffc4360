package io.isochron.config;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A mapping in a YAML file, whose errors name the key at fault. */
final class Section {
  /** Names become folders and appear in logs, so they are kept plain. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  private final String path;
  private final Map<?, ?> entries;
  private final Set<String> known = new LinkedHashSet<>();

  /** A mapping at a path, which is empty or ends in a dot. */
  Section(String path, @Nullable Object value) {
    this.path = path;
    if (!(value instanceof Map<?, ?> map)) {
      throw SqlState.BAD_CONFIGURATION.error(
          (path.isEmpty() ? "the file" : path.substring(0, path.length() - 1) + ":")
              + " must hold keys with values");
    }
    entries = map;
  }

  /** The keys of a mapping whose keys are names that the user chose. */
  List<String> names() {
    List<String> names = new ArrayList<>();
    for (Object key : entries.keySet()) {
      if (!(key instanceof String name) || !NAME.matcher(name).matches()) {
        throw error(
            String.valueOf(key),
            "a name is up to 63 letters, digits, dots, hyphens and underscores");
      }
      names.add(name);
    }
    return names;
  }

  private @Nullable Object get(String key) {
    known.add(key);
    return entries.get(key);
  }

  boolean has(String key) {
    return get(key) != null;
  }

  Section section(String key) {
    return new Section(path + key + ".", get(key));
  }

  /** Reads a text through a function, which may refuse it. */
  <T> Optional<T> text(String key, Function<String, T> read) {
    Object value = get(key);
    if (value == null) {
      return Optional.empty();
    }
    if (!(value instanceof String text)) {
      throw error(key, "must be text");
    }
    try {
      return Optional.of(read.apply(text));
    } catch (IsochronException e) {
      throw error(key, e.getMessage());
    }
  }

  <T> T requiredText(String key, Function<String, T> read) {
    return text(key, read).orElseThrow(() -> error(key, "is missing"));
  }

  /** A number within bounds, or 0 if the key is absent. */
  long number(String key, long least, long most) {
    Object value = get(key);
    if (value == null) {
      return 0;
    }
    long number =
        value instanceof Integer || value instanceof Long
            ? ((Number) value).longValue()
            : least - 1;
    if (number < least || number > most) {
      throw error(key, "must be a whole number from %d to %d".formatted(least, most));
    }
    return number;
  }

  boolean flag(String key) {
    if (!(Objects.requireNonNullElse(get(key), false) instanceof Boolean flag)) {
      throw error(key, "must be true or false");
    }
    return flag;
  }

  /** Refuses any key that has not been asked for. */
  void finish() {
    for (Object key : entries.keySet()) {
      if (!known.contains(String.valueOf(key))) {
        throw error(
            String.valueOf(key), "is not a key here; the keys are " + String.join(", ", known));
      }
    }
  }

  IsochronException error(String key, String problem) {
    return SqlState.BAD_CONFIGURATION.error(path + key + ": " + problem);
  }
}
