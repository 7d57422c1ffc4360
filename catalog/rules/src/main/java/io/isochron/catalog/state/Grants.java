package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;
import java.util.Set;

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

  boolean allow(Set<String> roles, Right right) {
    return roles.contains(owner)
        || right.parts().stream()
            .allMatch(
                it -> gives(User.PUBLIC, it) || roles.stream().anyMatch(role -> gives(role, it)));
  }

  boolean allowAnything(Set<String> roles) {
    return roles.contains(owner)
        || roles.stream().anyMatch(given::containsKey)
        || given.containsKey(User.PUBLIC);
  }

  private boolean gives(String grantee, Right right) {
    List<Right> rights = given.getOrDefault(grantee, List.of());
    return rights.stream().anyMatch(it -> it == Right.OWNER || it.parts().contains(right));
  }
}
