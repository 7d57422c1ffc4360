package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Limit;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.gateway.settings.SettingValues;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code sys.users}, {@code sys.limits} and {@code sys.grants} that one user may see.
 */
record AccessRows(CatalogState state, Rights rights) {
  Stream<List<@Nullable Object>> users() {
    return state.access().users().values().stream().filter(rights::sees).map(this::row);
  }

  private List<@Nullable Object> row(User user) {
    boolean admin = user.name().equals(User.ADMIN);
    return Cells.row(
        user.name(),
        user.superuser(),
        state.rights(user.name()).has(Right.CREATE, Securable.SCHEMA),
        admin || user.verifier() != null,
        admin ? null : user.createdAt());
  }

  Stream<List<@Nullable Object>> limits() {
    return state.access().users().values().stream()
        .filter(rights::sees)
        .flatMap(user -> Stream.of(Limit.values()).flatMap(kind -> limit(user, kind)));
  }

  private Stream<List<@Nullable Object>> limit(User user, Limit kind) {
    Integer own = user.profile().limit(kind);
    Integer inEffect = state.access().limit(user.name(), kind);
    return own == null && inEffect == null
        ? Stream.empty()
        : Stream.of(Cells.row(user.name(), kind.sqlName(), text(kind, own), text(kind, inEffect)));
  }

  private static @Nullable String text(Limit kind, @Nullable Integer value) {
    if (value == null) {
      return null;
    }
    return kind == Limit.STATEMENT_TIME ? SettingValues.span(value.toString()) : value.toString();
  }

  Stream<List<@Nullable Object>> grants() {
    return Stream.of(
            state.access().schemaNames().flatMap(it -> rows(state.access().schema(it), it, 0)),
            LogicalTable.among(state.tables())
                .map(LogicalTable::latest)
                .flatMap(it -> rows(Securable.table(it.id()), it.name(), it.droppedAt())),
            state.views().values().stream()
                .flatMap(it -> rows(Securable.view(it.id()), it.name(), 0)),
            state.sequences().byName().values().stream()
                .filter(it -> !state.access().on(it.securable()).given().isEmpty())
                .flatMap(it -> rows(it.securable(), it.name(), 0)))
        .flatMap(rows -> rows);
  }

  /** An owner sees every grant on a thing, and another user those that they profit from. */
  private Stream<List<@Nullable Object>> rows(Securable thing, String name, long droppedAt) {
    record Held(String user, Right right) {}
    Grants grants = state.access().on(thing);
    boolean owns = rights.has(Right.OWNER, thing);

    Stream<Held> given =
        grants.given().entrySet().stream()
            .filter(it -> owns || it.getKey().equals(User.PUBLIC) || rights.actsFor(it.getKey()))
            .flatMap(it -> it.getValue().stream().map(right -> new Held(it.getKey(), right)));
    return Stream.concat(Stream.of(new Held(grants.owner(), Right.OWNER)), given)
        .filter(_ -> rights.sees(thing))
        .distinct()
        .map(
            it ->
                Cells.row(
                    thing.kind().name().toLowerCase(Locale.ROOT),
                    name,
                    it.user(),
                    it.right().name(),
                    droppedAt == 0 ? null : droppedAt));
  }
}
