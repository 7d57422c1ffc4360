package io.isochron.gateway.users;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.User;
import io.isochron.pgwire.ScramVerifier;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Tells who a client is. Thread-safe. */
public final class Logins {
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(30);

  /** How long the administrator waits to learn of new default settings. */
  private static final Duration DEFAULTS_WAIT = Duration.ofMillis(200);

  private final Catalog catalog;
  private final ScramVerifier admin;

  /** The same on every gateway, so that comparing their salts does not show who exists. */
  private final String decoySecret;

  /** Logins are numbered as they begin. */
  private final AtomicLong begun = new AtomicLong();

  private final AtomicLong lastProven = new AtomicLong();
  private final AtomicLong lastUnproven = new AtomicLong();

  public Logins(Catalog catalog, String adminPassword) {
    this.catalog = catalog;
    decoySecret = catalog.state().clusterId() + adminPassword;
    // With one salt on all gateways, a client of many stretches the password only once.
    admin = ScramVerifier.of(adminPassword, ScramVerifier.decoy(User.ADMIN, decoySecret).salt());
  }

  /** A user's latest verifier, or a decoy. Only the administrator's needs no catalog. */
  public CompletableFuture<ScramVerifier> verifier(String user) {
    long login = begun.incrementAndGet();
    if (user.equals(User.ADMIN)) {
      return catalog
          .freshIfQuick(DEFAULTS_WAIT)
          .handle(
              (_, failure) -> {
                note(login, failure == null);
                return admin;
              });
    }
    return catalog
        .provenForPast(CATALOG_WAIT)
        .thenApply(
            it -> {
              note(login, it.scope().includes(Catalog.Scope.TABLES));
              return verifier(it.state(), user);
            });
  }

  private void note(long login, boolean isProven) {
    (isProven ? lastProven : lastUnproven).accumulateAndGet(login, Math::max);
  }

  /**
   * Whether every login that has had its verifier has also proven the latest delta, or been
   * followed by one that did.
   */
  public boolean areProven() {
    return lastProven.get() > lastUnproven.get();
  }

  /** The user, unless the verifier that a client has met is no longer theirs. */
  public Optional<User> holder(String user, ScramVerifier met) {
    CatalogState state = catalog.state();
    return Optional.ofNullable(state.access().users().get(user))
        .filter(_ -> MessageDigest.isEqual(verifier(state, user).storedKey(), met.storedKey()));
  }

  private ScramVerifier verifier(CatalogState state, String name) {
    if (name.equals(User.ADMIN)) {
      return admin;
    }
    User user = state.access().users().get(name);
    User.Verifier kept = user == null ? null : user.verifier();
    return kept == null ? ScramVerifier.decoy(name, decoySecret) : ScramVerifier.parse(kept.text());
  }
}
