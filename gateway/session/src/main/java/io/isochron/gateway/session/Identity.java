package io.isochron.gateway.session;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The user who logged in, as opposed to any later one of the same name. Thread-safe. */
public final class Identity {
  /** A table that was readable under some grants. */
  private record Allowed(Access access, int table) {}

  private final Login user;
  private final String role;

  /** The index of a state in which this login found the cluster taking writes, or 0. */
  private final AtomicLong metPrimaryAt;

  private @Nullable Allowed last;

  public Identity(User user) {
    this(Login.of(user), user.name(), new AtomicLong());
  }

  private Identity(Login user, String role, AtomicLong metPrimaryAt) {
    this.metPrimaryAt = metPrimaryAt;
    this.user = user;
    this.role = role;
  }

  /** The same user after SET ROLE. */
  Identity as(String otherRole) {
    return new Identity(user, otherRole, metPrimaryAt);
  }

  /** That of the role whose rights count. */
  public String name() {
    return role;
  }

  Login user() {
    return user;
  }

  boolean mayTakeRole(CatalogState state) {
    return user.mayTake(role, state);
  }

  public boolean existsIn(Access access) {
    return user.existsIn(access);
  }

  /** Why the connection of a user who no longer exists must end. */
  public IsochronException dropped() {
    return SqlState.TERMINATED.error(
        "terminating connection because user \"%s\" has been dropped".formatted(user.name()));
  }

  /** Notes that the client has been told that this cluster is the primary. */
  void meetPrimary(CatalogState state) {
    metPrimaryAt.set(state.index());
  }

  /** Why the connection must end, if it must. A fenced primary's latest delta is no longer that. */
  public @Nullable IsochronException endingIn(CatalogState state) {
    if (!state.site().takesWrites()
        && metPrimaryAt.get() != 0
        && metPrimaryAt.get() < state.index()) {
      return SqlState.TERMINATED.error(
          "terminating connection because this cluster is no longer the primary; connect to the promoted one");
    }
    return existsIn(state.access()) ? null : dropped();
  }

  /** The user's rights, or an error if they have been dropped or have lost their role. */
  public Rights rights(CatalogState state) {
    IsochronException ending = endingIn(state);
    if (ending != null) {
      throw ending;
    }
    user.requireRole(role, state);
    return state.rights(role);
  }

  /** For point reads, to which it costs two comparisons for as long as no right changes. */
  @SuppressWarnings("ReferenceEquality") // States share the one object until a right changes.
  public boolean mayRead(CatalogState state, int table) {
    if (!state.site().takesWrites() && endingIn(state) != null) {
      return false;
    }
    Allowed known = last;
    if (known != null && known.access == state.access() && known.table == table) {
      return true;
    }
    boolean may = mayTakeRole(state) && rights(state).has(Right.SELECT, Securable.table(table));
    last = may ? new Allowed(state.access(), table) : null;
    return may;
  }
}
