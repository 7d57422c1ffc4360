package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Profile;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import java.util.Map;

/** Users. They take no delta. */
final class Users {
  private static final int MOST_USERS = 10_000;

  private Users() {}

  static void create(Draft draft, Command.CreateUser create) {
    String name = create.name();
    if (name.equals(User.PUBLIC)) {
      throw SqlState.RESERVED_NAME.error("role name \"public\" is reserved");
    }
    if (draft.access.users().containsKey(name)) {
      throw SqlState.DUPLICATE_OBJECT.error("role \"%s\" already exists".formatted(name));
    }
    if (draft.access.users().size() >= MOST_USERS) {
      throw SqlState.LIMIT_EXCEEDED.error("there are " + MOST_USERS + " users; drop some first");
    }
    put(draft, new User(name, draft.stamp, create.superuser(), create.verifier(), Profile.PLAIN));
  }

  static void alter(Draft draft, Command.AlterUser alter) {
    User old = changeable(draft, alter.name());
    put(
        draft,
        new User(
            old.name(),
            old.createdAt(),
            alter.superuser() == null ? old.superuser() : alter.superuser(),
            alter.setsPassword() ? alter.verifier() : old.verifier(),
            old.profile()));
    Writes.endUnpermitted(draft);
  }

  static void drop(Draft draft, Command.DropUsers drop) {
    for (String name : drop.names()) {
      if (!drop.ifExists() || draft.access.users().containsKey(name)) {
        drop(draft, changeable(draft, name).name());
      }
    }
    Writes.endUnpermitted(draft);
  }

  /** Leaves nothing that a later user of the same name would inherit. */
  private static void drop(Draft draft, String name) {
    for (Tag tag : draft.tags.values()) {
      if (tag.user().equals(name) && tag.seal() == null) {
        throw stillOwns(name, "tag", tag.name(), "drop it");
      }
    }
    for (NamedConsumer consumer : draft.consumers.values()) {
      if (consumer.user().equals(name)) {
        throw stillOwns(name, "consumer", consumer.name(), "drop it");
      }
    }
    for (User other : draft.access.users().values()) {
      Profile rest = other.profile().without(name);
      if (!rest.equals(other.profile())) {
        put(draft, other.withProfile(rest));
      }
    }
    for (Map.Entry<Securable, Grants> entry : draft.access.grants().entrySet()) {
      Securable thing = entry.getKey();
      Grants grants = entry.getValue();
      boolean owns = grants.owner().equals(name);
      if (owns && !isDropped(draft, thing)) {
        throw stillOwns(
            name,
            thing.kind() == Securable.Kind.SCHEMA ? "schema" : "relation",
            draft.before.nameOf(thing),
            "drop it or change its owner");
      }
      if (owns || grants.given().containsKey(name)) {
        Ownership.put(
            draft,
            thing,
            new Grants(
                owns ? User.ADMIN : grants.owner(), Draft.persistent(grants.given()).minus(name)));
      }
    }
    draft.access = draft.access.withUsers(Draft.persistent(draft.access.users()).minus(name));
  }

  private static boolean isDropped(Draft draft, Securable thing) {
    return switch (thing.kind()) {
      case TABLE -> draft.table(thing.id()).droppedAt() != 0;
      case SCHEMA -> draft.access.schemas().containsValue(new Namespace(thing.id(), true));
      case VIEW, SEQUENCE -> false;
    };
  }

  private static RuntimeException stillOwns(String user, String kind, String name, String cure) {
    return SqlState.DEPENDED_ON.error(
        "role \"%s\" cannot be dropped because it owns %s \"%s\"; %s first"
            .formatted(user, kind, name, cure));
  }

  static User changeable(Draft draft, String name) {
    if (name.equals(User.ADMIN)) {
      throw SqlState.NOT_PERMITTED.error(
          "user \"%s\" cannot be altered or dropped; its password is among the cluster's secrets"
              .formatted(name));
    }
    return draft.access.user(name);
  }

  static void put(Draft draft, User user) {
    draft.access =
        draft.access.withUsers(Draft.persistent(draft.access.users()).plus(user.name(), user));
  }
}
