package io.isochron.backup.standby;

import io.isochron.backup.Backup;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.User;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The name under which a site last followed, kept beside its {@code cluster.yaml}. Once its secret
 * has changed, nothing else tells it.
 */
public record NotedConsumer(ConfigFile site) {
  /**
   * Notes the name of a site that follows, and drops the consumer of the one that it had before.
   */
  public void replace(Operator primary) {
    String name = PrimaryLink.between(primary.file(), site).consumer();
    Operator other = primary.ofAnotherCluster();
    read()
        .filter(it -> !it.equals(name) && Backup.latestState(other).consumers().containsKey(it))
        .map(it -> new Command.ChangeConsumer(it, User.ADMIN, new ConsumerChange.Drop()))
        .ifPresent(drop -> other.ask(OperatorMethods.SUBMIT, drop));
    TextFiles.write(file(), owner() + name + "\n");
  }

  private Path file() {
    return site.folder().resolve("standby-consumer");
  }

  /** A copy of the folder has another, and must leave the original's consumer alone. */
  private String owner() {
    return new LocalDisk(site.folder(), CatalogState.UNFORMED.clusterId()).identity() + " ";
  }

  private Optional<String> read() {
    return Optional.of(file())
        .filter(Files::exists)
        .map(TextFiles::read)
        .filter(text -> text.startsWith(owner()))
        .map(text -> text.substring(owner().length()).strip());
  }
}
