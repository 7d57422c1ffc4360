package io.isochron.gateway.session;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** The user who logged in, as opposed to any later one of the same name. Thread-safe. */
public final class Identity {
  /** A table that was readable under some grants. */
  private record Allowed(Access access, int table) {}

  private final User user;
  private @Nullable Allowed last;

  public Identity(User user) {
    this.user = user;
  }

  public String name() {
    return user.name();
  }

  public boolean existsIn(Access access) {
    User now = access.users().get(user.name());
    return now != null && now.createdAt().equals(user.createdAt());
  }

  /** Why the connection of a user who no longer exists must end. */
  public IsochronException dropped() {
    return SqlState.TERMINATED.error(
        "terminating connection because user \"%s\" has been dropped".formatted(user.name()));
  }

  /** The user's rights, or an error if they have been dropped. */
  public Rights rights(CatalogState state) {
    if (!existsIn(state.access())) {
      throw dropped();
    }
    return state.rights(user.name());
  }

  /** For point reads, to which it costs two comparisons for as long as no right changes. */
  @SuppressWarnings("ReferenceEquality") // States share the one object until a right changes.
  public boolean mayRead(CatalogState state, int table) {
    Allowed known = last;
    if (known != null && known.access == state.access() && known.table == table) {
      return true;
    }
    boolean may =
        existsIn(state.access()) && rights(state).has(Right.SELECT, Securable.table(table));
    last = may ? new Allowed(state.access(), table) : null;
    return may;
  }
}
