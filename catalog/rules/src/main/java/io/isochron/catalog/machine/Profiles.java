package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.ProfileChange;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Limit;
import io.isochron.catalog.state.Profile;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;

/** Users' groups, default settings, limits and default privileges. They take no delta. */
final class Profiles {
  /** Memberships, settings and default grants, of all users together. */
  private static final int MOST_ITEMS = 100_000;

  private static final int MOST_CHARACTERS_OF_SETTINGS = 1000;

  private static final Securable ANY_TABLE = Securable.table(0);

  private Profiles() {}

  static void requirePermit(Rights rights, Command.ChangeProfile command) {
    switch (command.change()) {
      case ProfileChange.SetLogin _ -> rights.requireSuperuser("allow or forbid a login");
      case ProfileChange.SetMembership _ -> rights.requireSuperuser("grant or revoke a role");
      case ProfileChange.SetDefaultSetting _ -> {
        if (!command.user().equals(rights.user())) {
          rights.requireSuperuser("change another user's settings");
        }
      }
      case ProfileChange.GrantByDefault _ -> {
        if (!rights.actsFor(command.user())) {
          rights.requireSuperuser("change the default privileges of a role that they are not in");
        }
      }
    }
  }

  static void change(Draft draft, Command.ChangeProfile command) {
    User user = draft.access.user(command.user());
    Profile old = user.profile();
    Profile now =
        switch (command.change()) {
          case ProfileChange.SetLogin(boolean allowed) ->
              Users.changeable(draft, user.name()).profile().withLogin(allowed);
          case ProfileChange.SetMembership it -> old.withGroups(groups(draft.access, user, it));
          case ProfileChange.SetDefaultSetting it -> old.withDefaults(settings(old, it));
          case ProfileChange.GrantByDefault it ->
              old.withDefaultGrants(grants(draft.access, old, it));
        };
    if (size(now) > size(old)
        && draft.access.users().values().stream().mapToLong(it -> size(it.profile())).sum()
            >= MOST_ITEMS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "there can be at most %d memberships, default settings and default privileges; remove some first"
              .formatted(MOST_ITEMS));
    }
    Users.put(draft, user.withProfile(now));
    Writes.endUnpermitted(draft);
  }

  static void limit(Draft draft, Command.SetLimit command) {
    User user = Users.changeable(draft, command.user());
    Users.put(draft, user.withProfile(user.profile().withLimit(command.kind(), command.value())));
  }

  private static int size(Profile profile) {
    return profile.groups().size() + profile.settings().size() + profile.defaultGrants().size();
  }

  private static List<String> groups(Access access, User user, ProfileChange.SetMembership change) {
    String group = access.user(change.group()).name();
    Set<String> groups = new TreeSet<>(user.profile().groups());
    if (!change.member()) {
      groups.remove(group);
    } else if (access.rolesOf(group).contains(user.name())) {
      throw SqlState.INVALID_GRANT.error(
          "role \"%s\" is a member of role \"%s\"".formatted(group, user.name()));
    } else {
      groups.add(group);
    }
    return List.copyOf(groups);
  }

  private static Map<String, String> settings(Profile old, ProfileChange.SetDefaultSetting change) {
    String name = change.name();
    if (name == null) {
      return Map.of();
    }
    PSortedMap<String, String> settings = Draft.persistent(old.defaults());
    settings = change.value() == null ? settings.minus(name) : settings.plus(name, change.value());
    if (settings.values().stream().mapToInt(String::length).sum() > MOST_CHARACTERS_OF_SETTINGS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "the values of a user's settings can have at most %d characters"
              .formatted(MOST_CHARACTERS_OF_SETTINGS));
    }
    return settings;
  }

  private static List<Profile.DefaultGrant> grants(
      Access access, Profile old, ProfileChange.GrantByDefault change) {
    Profile.DefaultGrant wanted = change.grant();
    if (!wanted.grantee().equals(User.PUBLIC)) {
      var _ = access.user(wanted.grantee());
    }
    List<Profile.DefaultGrant> grants = new ArrayList<>();
    List<Right> held = List.of();
    for (Profile.DefaultGrant grant : old.defaultGrants()) {
      if (grant.grantee().equals(wanted.grantee())
          && Objects.equals(grant.schema(), wanted.schema())
          && grant.onSequences() == wanted.onSequences()) {
        held = grant.rights();
      } else {
        grants.add(grant);
      }
    }
    List<Right> rights = Ownership.changed(held, change.revoke(), wanted.rights(), ANY_TABLE);
    if (!rights.isEmpty()) {
      grants.add(
          new Profile.DefaultGrant(
              wanted.schema(), wanted.onSequences(), wanted.grantee(), rights));
    }
    return List.copyOf(grants);
  }

  static void forgetSchema(Draft draft, String schema) {
    for (User user : draft.access.users().values()) {
      List<Profile.DefaultGrant> grants = new ArrayList<>(user.profile().defaultGrants());
      if (grants.removeIf(it -> schema.equals(it.schema()))) {
        Users.put(draft, user.withProfile(user.profile().withDefaultGrants(List.copyOf(grants))));
      }
    }
  }

  /** The rights that a relation begins with. */
  static Grants ofNew(Draft draft, String creator, Securable thing, String name) {
    String schema = draft.access.schemaOf(name);
    User user = draft.access.users().get(creator);
    Map<String, List<Right>> given = new TreeMap<>();
    for (Profile.DefaultGrant grant :
        (user == null ? Profile.PLAIN : user.profile()).defaultGrants()) {
      if (grant.onSequences() == (thing.kind() == Securable.Kind.SEQUENCE)
          && (grant.schema() == null || grant.schema().equals(schema))) {
        given.put(
            grant.grantee(),
            Ownership.changed(
                given.getOrDefault(grant.grantee(), List.of()), false, grant.rights(), thing));
      }
    }
    given.values().removeIf(List::isEmpty);
    return new Grants(creator, given);
  }

  /** The other user whom a change names, if any. */
  static Optional<String> otherUser(ProfileChange change) {
    return switch (change) {
      case ProfileChange.SetMembership it -> Optional.of(it.group());
      case ProfileChange.GrantByDefault it -> Optional.of(it.grant().grantee());
      case ProfileChange.SetLogin _, ProfileChange.SetDefaultSetting _ -> Optional.empty();
    };
  }

  /** For {@code sys.events}. */
  static String words(Command.SetLimit limit) {
    String unit = limit.kind() == Limit.STATEMENT_TIME ? "ms" : "";
    return limit.value() == null
        ? "no limit on " + limit.kind().sqlName()
        : "limit " + limit.kind().sqlName() + " to " + limit.value() + unit;
  }

  /** For {@code sys.events}. */
  static String words(ProfileChange change) {
    return switch (change) {
      case ProfileChange.SetLogin(boolean allowed) -> allowed ? "may log in" : "may not log in";
      case ProfileChange.SetMembership it ->
          (it.member() ? "a member of " : "no member of ") + it.group();
      case ProfileChange.SetDefaultSetting it ->
          it.value() == null
              ? "reset " + requireNonNullElse(it.name(), "all")
              : "set " + it.name() + " to " + it.value();
      case ProfileChange.GrantByDefault(boolean revoke, Profile.DefaultGrant it) ->
          "%s %s on new tables in %s %s %s"
              .formatted(
                  revoke ? "revoke" : "grant",
                  it.rights().stream().map(Right::name).collect(Collectors.joining(", ")),
                  requireNonNullElse(it.schema(), "any schema"),
                  revoke ? "from" : "to",
                  it.grantee());
    };
  }
}
