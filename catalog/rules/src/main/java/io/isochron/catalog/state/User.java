package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Someone who may log in, or a group of such.
 *
 * @param createdAt also tells this user from an earlier one of the same name
 * @param verifier null if no password is kept here
 */
public record User(
    String name,
    Instant createdAt,
    boolean superuser,
    @Nullable Verifier verifier,
    @Since(3) Profile profile) {
  /** The superuser that every cluster has. Its password is among the cluster's secrets. */
  public static final String ADMIN = "isochron";

  /** Stands for every user in a grant. */
  public static final String PUBLIC = "public";

  /** What checks a password, in the form of PostgreSQL's {@code SCRAM-SHA-256$...}. */
  public record Verifier(String text) {
    @Override
    public String toString() {
      return "Verifier[hidden]";
    }
  }

  public User withProfile(Profile other) {
    return new User(name, createdAt, superuser, verifier, other);
  }
}
