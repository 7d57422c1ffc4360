package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rights in PostgreSQL's terms: access control lists, and {@code has_table_privilege} and the like.
 */
record Privileges(CatalogObjects objects, SessionState session) {
  private static final Map<String, Right> LETTERS =
      Map.of(
          "a",
          Right.INSERT,
          "r",
          Right.SELECT,
          "w",
          Right.UPDATE,
          "d",
          Right.DELETE,
          "D",
          Right.TRUNCATE,
          "U",
          Right.USAGE,
          "C",
          Right.CREATE);

  /** Every letter for a kind of thing, which is as {@code acldefault} takes it. */
  private static String letters(String kind) {
    return switch (kind) {
      case "r" -> "arwdDxt";
      case "s" -> "rwU";
      case "n" -> "UC";
      default -> "U";
    };
  }

  /** The list of a thing on which nothing has been granted. */
  static String defaultList(String kind, String owner) {
    return list(kind, owner, true, Map.of());
  }

  /** The text of an array of {@code grantee=letters/grantor}. */
  static String list(String kind, String owner, boolean withOwner, Map<String, List<Right>> given) {
    Map<String, List<Right>> all =
        new LinkedHashMap<>(withOwner ? Map.of(owner, List.of(Right.OWNER)) : Map.of());
    given.forEach(all::putIfAbsent);
    return Cells.array(
        all.entrySet().stream()
            .map(
                it ->
                    (it.getKey().equals(User.PUBLIC) ? "" : name(it.getKey()))
                        + "="
                        + letters(kind, it.getValue())
                        + "/"
                        + name(owner)));
  }

  private static String letters(String kind, List<Right> rights) {
    return Stream.of(letters(kind).split("", 0))
        .filter(
            letter ->
                rights.stream()
                    .flatMap(it -> it.parts().stream())
                    .anyMatch(it -> it == Right.OWNER || it == LETTERS.get(letter)))
        .collect(Collectors.joining());
  }

  private static String name(String user) {
    return user.matches("\\w+") ? user : Statement.quoted(user);
  }

  /** Answers one of the functions that {@link CatalogFunction#asksForPrivilege}. */
  @Nullable Boolean has(CatalogFunction function, List<String> arguments) {
    int first = arguments.size() - (function == CatalogFunction.HAS_COLUMN_PRIVILEGE ? 3 : 2);
    CatalogState state = objects.state();
    Rights rights = first == 0 ? objects.rights() : state.rights(role(arguments.getFirst()));
    String object = arguments.get(first);
    List<String> words =
        List.of(arguments.getLast().strip().toUpperCase(Locale.ROOT).split("\\s*,\\s*", -1));
    if (function == CatalogFunction.PG_HAS_ROLE) {
      return rights.actsFor(role(object))
          && (rights.isSuperuser() || words.stream().anyMatch(it -> !it.endsWith(" OPTION")));
    } else if (function == CatalogFunction.HAS_DATABASE_PRIVILEGE) {
      return words.contains("CONNECT")
          || words.contains("CREATE") && rights.has(Right.CREATE, Securable.SCHEMA);
    }
    List<Right> wanted = words.stream().map(Privileges::right).toList();
    Securable thing;
    if (function == CatalogFunction.HAS_SCHEMA_PRIVILEGE) {
      String name =
          isOid(object) ? objects.schemaName(Long.parseLong(object)).orElse(null) : object;
      if (name == null) {
        return null;
      }
      boolean open =
          CatalogObjects.BUILT_IN_SCHEMAS.containsKey(name)
              || name.equals(Namespace.PUBLIC) && wanted.contains(Right.USAGE);
      thing = open ? null : state.access().schema(name);
    } else {
      CatalogRelation relation =
          isOid(object) ? objects.find(Long.parseLong(object)).orElse(null) : relation(object);
      if (relation == null) {
        return null;
      }
      thing = relation.thing();
    }
    return wanted.stream()
        .anyMatch(
            it -> thing == null ? it == Right.SELECT || it == Right.USAGE : rights.has(it, thing));
  }

  /** Finds it even if the asker has no right on it, which is then the answer. */
  private CatalogRelation relation(String text) {
    TableName name = CatalogCalls.parse(text, Statements::tableName);
    return objects
        .find(name)
        .or(
            () ->
                new CatalogObjects(
                        objects.state(), objects.state().rights(User.ADMIN), session.searchPath())
                    .find(name))
        .orElseThrow(() -> ReadRules.undefined(text));
  }

  private String role(String nameOrOid) {
    String name =
        isOid(nameOrOid)
            ? objects.roles().getOrDefault(Long.parseLong(nameOrOid), nameOrOid)
            : nameOrOid;
    return name.equals(CatalogObjects.DATABASE_OWNER)
        ? User.ADMIN
        : objects.state().access().user(name).name();
  }

  private static boolean isOid(String text) {
    return text.matches("\\d{1,10}");
  }

  private static Right right(String word) {
    if (word.endsWith(" WITH GRANT OPTION")
        || word.equals("REFERENCES")
        || word.equals("TRIGGER")) {
      return Right.OWNER;
    }
    return Stream.of(Right.values())
        .filter(it -> it.name().equals(word))
        .findAny()
        .orElseThrow(
            () -> SqlState.INVALID_PARAMETER.error("unrecognized privilege type: \"" + word + '"'));
  }
}
