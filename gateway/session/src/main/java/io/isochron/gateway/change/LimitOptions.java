package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Limit;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.settings.SettingValues;
import io.isochron.sql.statement.Statement;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a statement says of a role's limits. */
final class LimitOptions {
  private LimitOptions() {}

  static Stream<Command.SetLimit> commands(String user, List<Statement.UserLimit> limits) {
    Map<Limit, Command.SetLimit> commands = new EnumMap<>(Limit.class);
    for (Statement.UserLimit limit : limits) {
      Format.requireVersion(5, "a role's limit");
      Limit kind = named(limit.name());
      Integer value = limit.value() == null ? null : parse(kind, limit.value());
      if (commands.put(kind, new Command.SetLimit(user, kind, value)) != null) {
        throw SqlState.SYNTAX_ERROR.error("the limit %s is given twice".formatted(limit.name()));
      }
    }
    return commands.values().stream();
  }

  private static Limit named(String name) {
    return Stream.of(Limit.values())
        .filter(it -> it.sqlName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                SqlState.INVALID_PARAMETER.error(
                    "there is no limit \"%s\"; there are statement_time, reports and connections"
                        .formatted(name)));
  }

  /** As in PostgreSQL, a time of 0 and -1 connections mean no limit. */
  private static @Nullable Integer parse(Limit kind, String value) {
    return switch (kind) {
      case STATEMENT_TIME -> {
        int millis = Math.toIntExact(SettingValues.parseSpan(value).toMillis());
        yield millis == 0 ? null : millis;
      }
      case REPORTS -> count(kind, value, 1);
      case CONNECTIONS -> value.equals("-1") ? null : count(kind, value, 0);
    };
  }

  private static Integer count(Limit kind, String value, int least) {
    long count = value.matches("\\d{1,10}") ? Long.parseLong(value) : -1;
    if (count < least || count > Integer.MAX_VALUE) {
      throw SqlState.INVALID_PARAMETER.error(
          "the limit %s must be a whole number from %d to %d, or NONE"
              .formatted(kind.sqlName(), least, Integer.MAX_VALUE));
    }
    return (int) count;
  }
}
