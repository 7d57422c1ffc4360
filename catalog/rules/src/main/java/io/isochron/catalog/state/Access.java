package io.isochron.catalog.state;

import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.Map;

/**
 * The users and what they have been granted. It has no history: whatever delta is read, the latest
 * rights count. {@link Rights} answers questions about one user.
 *
 * @param shared whether a user has ever been created. Until then only the administrator can log in,
 *     so the name in a command is not checked.
 */
public record Access(boolean shared, Map<String, User> users, Map<Securable, Grants> grants) {
  /** That of a new cluster. */
  public static final Access INITIAL =
      new Access(
          false, Map.of(User.ADMIN, new User(User.ADMIN, Instant.EPOCH, true, null)), Map.of());

  private static final Grants NONE = Grants.ownedBy(User.ADMIN);

  public Grants on(Securable thing) {
    return grants.getOrDefault(thing, NONE);
  }

  /** The user of this name, or an error. */
  public User user(String name) {
    User user = users.get(name);
    if (user == null) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "role \"%s\" does not exist; see sys.users".formatted(name));
    }
    return user;
  }
}
