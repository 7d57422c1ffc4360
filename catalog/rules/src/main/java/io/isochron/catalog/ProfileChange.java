package io.isochron.catalog;

import io.isochron.catalog.state.Profile;
import org.jspecify.annotations.Nullable;

/** A change to a user's {@link Profile}. */
public sealed interface ProfileChange {
  /** LOGIN or NOLOGIN. */
  record SetLogin(boolean allowed) implements ProfileChange {}

  /** Puts the user into a group, or takes them out. */
  record SetMembership(String group, boolean member) implements ProfileChange {}

  /** Gives a setting a default. A null value resets it, and a null name resets all. */
  record SetDefaultSetting(@Nullable String name, @Nullable String value)
      implements ProfileChange {}

  /** Adds to the rights that a grantee gets on the user's new relations, or takes from them. */
  record GrantByDefault(boolean revoke, Profile.DefaultGrant grant) implements ProfileChange {}
}
