package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users, the schemas, and what has been granted. It has no history: whatever delta is read, the
 * latest rights count. {@link Rights} answers questions about one user.
 *
 * @param shared whether a user has ever been created. Until then only the administrator can log in,
 *     so the name in a command is not checked.
 * @param schemas by name, all but {@code public}
 */
public record Access(
    boolean shared,
    Map<String, User> users,
    Map<Securable, Grants> grants,
    @Since(3) Map<String, Namespace> schemas) {
  /** That of a new cluster. */
  public static final Access INITIAL =
      new Access(
          false,
          Map.of(User.ADMIN, new User(User.ADMIN, Instant.EPOCH, true, null, Profile.PLAIN)),
          Map.of(),
          Map.of());

  private static final Grants NONE = Grants.ownedBy(User.ADMIN);

  public Access withUsers(Map<String, User> newUsers) {
    return new Access(true, newUsers, grants, schemas);
  }

  public Access withGrants(Map<Securable, Grants> newGrants) {
    return new Access(shared, users, newGrants, schemas);
  }

  public Access withSchemas(Map<String, Namespace> newSchemas) {
    return new Access(shared, users, grants, newSchemas);
  }

  /** The schema of a stored name. It may have been dropped. */
  public String schemaOf(String storedName) {
    int dot = storedName.indexOf('.');
    return dot > 0
            && (schemas.containsKey(storedName.substring(0, dot))
                || Namespace.isTemporary(storedName))
        ? storedName.substring(0, dot)
        : Namespace.PUBLIC;
  }

  /** A stored name without its schema. */
  public String bareName(String storedName) {
    String schema = schemaOf(storedName);
    return schema.equals(Namespace.PUBLIC) ? storedName : storedName.substring(schema.length() + 1);
  }

  /** The names of the schemas that exist, {@code public} first. */
  public Stream<String> schemaNames() {
    return Stream.concat(
        Stream.of(Namespace.PUBLIC),
        schemas.keySet().stream().filter(name -> findSchema(name).isPresent()));
  }

  public Optional<Securable> findSchema(String name) {
    return name.equals(Namespace.PUBLIC)
        ? Optional.of(Securable.SCHEMA)
        : Optional.ofNullable(schemas.get(name))
            .filter(it -> !it.dropped())
            .map(Namespace::securable);
  }

  public boolean isDropped(String schema) {
    return schemas.containsKey(schema) && findSchema(schema).isEmpty();
  }

  /** As {@link #findSchema}, or a dropped one that keeps its rights, as from version 4 on. */
  public Optional<Securable> findSchemaWithRights(String name) {
    return findSchema(name)
        .or(
            () ->
                Optional.ofNullable(schemas.get(name))
                    .map(Namespace::securable)
                    .filter(grants::containsKey));
  }

  /** The schema of this name, or an error. */
  public Securable schema(String name) {
    return findSchema(name)
        .orElseThrow(
            () -> SqlState.UNDEFINED_SCHEMA.error("schema \"%s\" does not exist".formatted(name)));
  }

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

  /** The lowest limit of a user and their groups; null if there is none, as for a superuser. */
  public @Nullable Integer limit(String name, Limit kind) {
    User user = users.get(name);
    if (user == null || user.superuser()) {
      return null;
    }
    return rolesOf(name).stream()
        .flatMap(role -> Stream.ofNullable(users.get(role)))
        .flatMap(role -> Stream.ofNullable(role.profile().limit(kind)))
        .min(Integer::compare)
        .orElse(null);
  }

  /** A user, and every group that they are in, directly or through other groups. */
  public Set<String> rolesOf(String name) {
    Set<String> roles = new LinkedHashSet<>(List.of(name));
    for (Deque<String> next = new ArrayDeque<>(roles); !next.isEmpty(); ) {
      User user = users.get(next.remove());
      if (user != null) {
        user.profile().groups().stream().filter(roles::add).forEach(next::add);
      }
    }
    return roles;
  }
}
