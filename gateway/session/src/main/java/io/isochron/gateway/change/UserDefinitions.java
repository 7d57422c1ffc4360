package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ProfileChange;
import io.isochron.catalog.state.Profile;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.SessionSettings;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ScramVerifier;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements about users, their groups and their defaults, which take no delta. They block. */
public final class UserDefinitions {
  private static final int MAX_PASSWORD_CHARACTERS = 1024;
  private static final int MOST_CHANGES = 1000;
  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

  private UserDefinitions() {}

  public static Result create(SessionState session, Statement.CreateUser statement) {
    Statement.UserOptions options = statement.options();
    boolean superuser = Boolean.TRUE.equals(options.superuser());
    return run(
        session,
        "CREATE ROLE",
        Stream.concat(
            Stream.of(
                new Command.CreateUser(statement.name(), superuser, verifier(options.password()))),
            profile(session, statement.name(), options)));
  }

  public static Result alter(SessionState session, Statement.AlterUser statement) {
    Statement.UserOptions options = statement.options();
    String name = session.userNamed(statement.name());
    Stream<Command.Definition> account =
        options.superuser() == null
                && !options.setsPassword()
                && (options.login() != null || !options.limits().isEmpty())
            ? Stream.empty()
            : Stream.of(
                new Command.AlterUser(
                    name,
                    options.superuser(),
                    options.setsPassword(),
                    verifier(options.password())));
    return run(session, "ALTER ROLE", Stream.concat(account, profile(session, name, options)));
  }

  private static Stream<Command.Definition> profile(
      SessionState session, String user, Statement.UserOptions options) {
    Stream<Command.Definition> changes =
        Stream.<ProfileChange>concat(
                Stream.ofNullable(options.login()).map(ProfileChange.SetLogin::new),
                options.groups().stream()
                    .map(group -> new ProfileChange.SetMembership(session.userNamed(group), true)))
            .map(change -> new Command.ChangeProfile(user, change));
    return Stream.concat(changes, LimitOptions.commands(user, options.limits()));
  }

  public static Result setDefault(SessionState session, Statement.SetUserDefault statement) {
    String name = statement.name() == null ? null : Setting.nameOf(statement.name());
    String value = statement.value();
    if (name != null && value != null && !Setting.isCustom(name)) {
      value =
          SessionSettings.checkedDefault(
              Setting.named(name), value, session.cluster()::requireEngine);
    }
    return run(
        session,
        "ALTER ROLE",
        List.of(statement.user()),
        List.of(new ProfileChange.SetDefaultSetting(name, value)));
  }

  public static Result grantRoles(SessionState session, Statement.GrantRoles statement) {
    return run(
        session,
        statement.revoke() ? "REVOKE ROLE" : "GRANT ROLE",
        statement.users(),
        statement.groups().stream()
            .map(group -> new ProfileChange.SetMembership(group, !statement.revoke()))
            .toList());
  }

  public static Result grantByDefault(SessionState session, Statement.GrantByDefault statement) {
    Statement.Grant grant = statement.grant();
    statement.schemas().forEach(session.fresh().access()::schema);
    List<@Nullable String> schemas = new ArrayList<>(statement.schemas());
    if (schemas.isEmpty()) {
      schemas.add(null);
    }
    List<ProfileChange> changes = new ArrayList<>();
    for (String schema : schemas) {
      for (String grantee : grant.users()) {
        changes.add(
            new ProfileChange.GrantByDefault(
                grant.revoke(),
                new Profile.DefaultGrant(
                    schema,
                    grant.on() instanceof Statement.Granted.Sequences,
                    session.userNamed(grantee),
                    Granting.rights(grant))));
      }
    }
    return run(session, "ALTER DEFAULT PRIVILEGES", statement.creators(), changes);
  }

  private static Result run(
      SessionState session, String tag, List<String> users, List<? extends ProfileChange> changes) {
    if ((long) users.size() * changes.size() > MOST_CHANGES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "one statement can make at most %d changes to users; split it up"
              .formatted(MOST_CHANGES));
    }
    return run(
        session,
        tag,
        users.stream()
            .flatMap(
                user ->
                    changes.stream()
                        .map(it -> new Command.ChangeProfile(session.userNamed(user), it))));
  }

  public static Result drop(SessionState session, Statement.DropUser statement) {
    return run(
        session,
        "DROP ROLE",
        Stream.of(new Command.DropUsers(statement.names(), statement.ifExists())));
  }

  private static Result run(SessionState session, String tag, Stream<Command.Definition> commands) {
    session.definitions().submit(commands.toList());
    return new Result.Completed(tag);
  }

  /** The password itself goes no further than this. */
  private static User.@Nullable Verifier verifier(@Nullable String password) {
    if (password == null) {
      return null;
    }
    if (password.isEmpty() || password.length() > MAX_PASSWORD_CHARACTERS) {
      throw SqlState.INVALID_PARAMETER.error(
          "a password must have 1 to %d characters; PASSWORD NULL keeps a user from logging in"
              .formatted(MAX_PASSWORD_CHARACTERS));
    }
    if (MD5_HASH.matcher(password).matches()) {
      throw SqlState.NOT_SUPPORTED.error(
          "an MD5 hash is not supported; give the password, or its SCRAM-SHA-256 verifier");
    }
    return new User.Verifier(
        (ScramVerifier.isVerifier(password)
                ? ScramVerifier.parse(password)
                : ScramVerifier.of(password))
            .text());
  }
}
