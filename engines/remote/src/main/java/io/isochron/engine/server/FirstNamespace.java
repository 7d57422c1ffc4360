package io.isochron.engine.server;

import java.util.Optional;
import java.util.function.Function;

/**
 * Lets a node that began in format 1 clear that namespace once its data folder has been emptied.
 * Its name is the same in every copy of the cluster, so the node notes there whose it is. One
 * thread at a time.
 */
final class FirstNamespace {
  private final Function<String, Server> clients;
  private final String name;
  private final long secretsFolder;
  private boolean cleared;

  FirstNamespace(Function<String, Server> clients, String name, long secretsFolder) {
    this.clients = clients;
    this.name = name;
    this.secretsFolder = secretsFolder;
  }

  /** For a node that still uses it. */
  void claim(Server inUse) {
    if (!isOurs(inUse)) {
      inUse.setNote(secretsFolder);
    }
  }

  /** For a node that uses another. */
  void clearIfOurs() {
    if (!cleared) {
      try (Server first = clients.apply(name)) {
        if (isOurs(first)) {
          first.list().forEach(first::drop);
        }
      }
      cleared = true;
    }
  }

  private boolean isOurs(Server first) {
    return first.note().equals(Optional.of(Long.toString(secretsFolder)));
  }
}
