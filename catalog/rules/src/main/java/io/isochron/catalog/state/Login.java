package io.isochron.catalog.state;

import io.isochron.core.error.SqlState;
import java.time.Instant;

/** A user who has logged in, as opposed to any later one of the same name. */
public record Login(String name, Instant createdAt) {
  public static Login of(User user) {
    return new Login(user.name(), user.createdAt());
  }

  public boolean existsIn(Access access) {
    User now = access.users().get(name);
    return now != null && now.createdAt().equals(createdAt);
  }

  /** Whether the user exists, and may have the rights of a role in place of their own. */
  public boolean mayTake(String role, CatalogState state) {
    return existsIn(state.access())
        && (role.equals(name)
            || state.access().users().containsKey(role) && state.rights(name).actsFor(role));
  }

  /** Refuses unless the user {@link #mayTake may take} a role. */
  public void requireRole(String role, CatalogState state) {
    if (!mayTake(role, state)) {
      throw SqlState.NOT_PERMITTED.error(
          "permission denied to set role \"%s\", since \"%s\" is no member of it; SET ROLE NONE leaves it"
              .formatted(role, name));
    }
  }
}
