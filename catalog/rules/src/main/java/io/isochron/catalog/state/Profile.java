package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What a user has beyond a name and a password.
 *
 * @param groups the users whose rights this one has too, and whose role it may take
 * @param settings its {@link #defaults} and, from format 5, its {@link #limit limits}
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

  /** The settings that its sessions begin with. */
  public Map<String, String> defaults() {
    Map<String, String> defaults = new TreeMap<>(settings);
    defaults.keySet().removeIf(Limit::isKey);
    return defaults;
  }

  /** This with other defaults, and the same limits. */
  public Profile withDefaults(Map<String, String> others) {
    Map<String, String> all = new TreeMap<>(others);
    all.keySet().removeIf(Limit::isKey);
    return withSettings(TreePMap.from(settings).minusAll(defaults().keySet()).plusAll(all));
  }

  /** Its own, whatever its groups have; null if it has none. */
  public @Nullable Integer limit(Limit kind) {
    String value = settings.get(kind.key());
    return value == null ? null : Integer.valueOf(value);
  }

  public Profile withLimit(Limit kind, @Nullable Integer value) {
    TreePMap<String, String> all = TreePMap.from(settings);
    return withSettings(
        value == null ? all.minus(kind.key()) : all.plus(kind.key(), value.toString()));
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
