package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;

/**
 * The rights on one thing.
 *
 * @param owner has every right, and is the one as whom a view reads its tables
 * @param given by user, or {@link User#PUBLIC}; no list is empty
 */
public record Grants(String owner, Map<String, List<Right>> given) {
  public static Grants ownedBy(String owner) {
    return new Grants(owner, Map.of());
  }

  boolean allow(String user, Right right) {
    return owner.equals(user) || gives(user, right) || gives(User.PUBLIC, right);
  }

  boolean allowAnything(String user) {
    return owner.equals(user) || given.containsKey(user) || given.containsKey(User.PUBLIC);
  }

  private boolean gives(String grantee, Right right) {
    List<Right> rights = given.getOrDefault(grantee, List.of());
    return rights.contains(right) || rights.contains(Right.OWNER);
  }
}
