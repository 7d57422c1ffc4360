package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.Locale;
import java.util.stream.Stream;

/** Something that a role can be given only so much of. */
@Since(5)
public enum Limit {
  /** In milliseconds. */
  STATEMENT_TIME,
  REPORTS,
  CONNECTIONS;

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its key in {@link Profile#settings}, which no setting can have for a name. */
  String key() {
    return "LIMIT " + sqlName();
  }

  static boolean isKey(String name) {
    return Stream.of(values()).anyMatch(it -> it.key().equals(name));
  }
}
