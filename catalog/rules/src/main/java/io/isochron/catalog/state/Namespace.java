package io.isochron.catalog.state;

/**
 * What {@code CREATE SCHEMA} makes. The catalog knows a thing in it by one <i>stored name</i>: the
 * schema's name, a dot, and the thing's own. A thing in {@code public} has only its own name, which
 * may hold dots too.
 *
 * @param dropped a dropped schema is remembered, so that no stored name ever changes its meaning
 */
public record Namespace(int id, boolean dropped) {
  public static final String PUBLIC = "public";

  /**
   * Begins the name of a session's schema for temporary things. No such schema is recorded, since
   * no other stored name can begin so.
   */
  public static final String TEMPORARY = "pg_temp_";

  /** Whether a schema's name, or a stored name, is a temporary one. */
  public static boolean isTemporary(String name) {
    return name.startsWith(TEMPORARY);
  }

  public static String storedName(String schema, String name) {
    return schema.equals(PUBLIC) ? name : schema + "." + name;
  }

  public Securable securable() {
    return new Securable(Securable.Kind.SCHEMA, id);
  }
}
