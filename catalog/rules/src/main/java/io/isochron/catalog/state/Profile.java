package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user has beyond a name and a password.
 *
 * @param groups the users whose rights this one has too, and whose role it may take
 * @param settings those that its sessions begin with
 * @param defaultGrants what others get on each table, view or sequence that it creates
 */
public record Profile(
    boolean noLogin,
    List<String> groups,
    Map<String, String> settings,
    List<DefaultGrant> defaultGrants) {
  public static final Profile PLAIN = new Profile(false, List.of(), Map.of(), List.of());

  /** Rights for a grantee, on what is created in a schema, or in any if that is null. */
  public record DefaultGrant(
      @Nullable String schema, boolean onSequences, String grantee, List<Right> rights) {}

  public Profile withLogin(boolean login) {
    return new Profile(!login, groups, settings, defaultGrants);
  }

  public Profile withGroups(List<String> others) {
    return new Profile(noLogin, others, settings, defaultGrants);
  }

  public Profile withSettings(Map<String, String> others) {
    return new Profile(noLogin, groups, others, defaultGrants);
  }

  public Profile withDefaultGrants(List<DefaultGrant> others) {
    return new Profile(noLogin, groups, settings, others);
  }

  /** This with no mention of a user. */
  public Profile without(String user) {
    return withGroups(groups.stream().filter(it -> !it.equals(user)).toList())
        .withDefaultGrants(defaultGrants.stream().filter(it -> !it.grantee.equals(user)).toList());
  }
}
