package io.isochron.testkit.reshaping;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A role whose limits one client changes. They must change together, and stay once confirmed. */
final class LimitedRole {
  private final Link link;
  private final String name;
  private int tries;

  /** The last value that was confirmed, or 0. */
  private int confirmed;

  /** Those that got an error, and so may take effect at any time. */
  private final Set<Integer> inDoubt = new HashSet<>();

  LimitedRole(Link link, int number) {
    this.link = link;
    name = "limited_" + number;
  }

  void change() {
    if (link.run("SELECT 1 FROM sys.users WHERE user_name = '%s'".formatted(name)).isEmpty()) {
      link.run("CREATE ROLE " + name);
    }
    check();
    int value = ++tries;
    inDoubt.add(value);
    link.run("ALTER ROLE %s LIMIT (reports = %d, connections = %2$d)".formatted(name, value));
    inDoubt.remove(value);
    confirmed = value;
    link.run("ALTER ROLE %s RESET ALL".formatted(name));
    check();
  }

  private void check() {
    List<String> values =
        link.run("SELECT value_in_effect FROM sys.limits WHERE user_name = '%s'".formatted(name));
    boolean isWhole =
        values.isEmpty() || values.size() == 2 && values.getFirst().equals(values.getLast());
    int value = values.isEmpty() ? 0 : Integer.parseInt(values.getFirst());
    Lives.require(
        isWhole && (value == confirmed || inDoubt.contains(value)),
        "a role's limits are not those that were set",
        name,
        values,
        confirmed);
  }
}
