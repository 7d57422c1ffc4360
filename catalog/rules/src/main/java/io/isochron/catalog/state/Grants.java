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
    return owner.equals(user)
        || right.parts().stream().allMatch(it -> gives(user, it) || gives(User.PUBLIC, it));
  }

  boolean allowAnything(String user) {
    return owner.equals(user) || given.containsKey(user) || given.containsKey(User.PUBLIC);
  }

  private boolean gives(String grantee, Right right) {
    List<Right> rights = given.getOrDefault(grantee, List.of());
    return rights.stream().anyMatch(it -> it == Right.OWNER || it.parts().contains(right));
  }
}
