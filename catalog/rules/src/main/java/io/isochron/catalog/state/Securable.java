package io.isochron.catalog.state;

import java.util.Comparator;

/** Something on which there are rights. */
public record Securable(Kind kind, int id) implements Comparable<Securable> {
  /** What an id stands for. */
  public enum Kind {
    SCHEMA,
    TABLE,
    VIEW,
    SEQUENCE
  }

  /** The schema {@code public}. */
  public static final Securable SCHEMA = new Securable(Kind.SCHEMA, 0);

  private static final Comparator<Securable> ORDER =
      Comparator.comparing(Securable::kind).thenComparingInt(Securable::id);

  public static Securable table(int id) {
    return new Securable(Kind.TABLE, id);
  }

  public static Securable view(int id) {
    return new Securable(Kind.VIEW, id);
  }

  @Override
  public int compareTo(Securable other) {
    return ORDER.compare(this, other);
  }
}
