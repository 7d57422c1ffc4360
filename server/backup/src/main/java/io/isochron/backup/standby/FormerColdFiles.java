package io.isochron.backup.standby;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.config.ColdConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import io.isochron.host.cold.StoreOwnership;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The cold files of clusters that a folder no longer holds. No node looks at those, so their ids
 * are noted beside {@code cluster.yaml} until the files have been deleted.
 */
public record FormerColdFiles(ConfigFile file) {

  private Path list() {
    return file.folder().resolve("former-clusters");
  }

  private String noted() {
    return Files.exists(list()) ? TextFiles.read(list()) : "";
  }

  /** Notes a cluster that is about to be emptied, unless its files may be those of a copy of it. */
  public void noteIfOwn(CatalogState state, Function<String, Path> dataFolders) {
    ColdConfig cold = file.read().cold();
    if (cold != null
        && (cold.isWithin(file)
            || StoreOwnership.isOwner(
                cold.open(file, state.clusterId()), state, places(dataFolders)))) {
      note(state.clusterId());
    }
  }

  private Set<Long> places(Function<String, Path> dataFolders) {
    return file.read().names().stream()
        .map(node -> dataFolders.apply(node).resolve("host"))
        .filter(Files::isDirectory)
        .map(folder -> new LocalDisk(folder, CatalogState.UNFORMED.clusterId()).identity())
        .collect(Collectors.toSet());
  }

  /** That is so from just before a cluster is formed until the others' files have been deleted. */
  public boolean isLastNoted(UUID cluster) {
    return noted().endsWith(cluster + "\n");
  }

  public void note(UUID cluster) {
    TextFiles.write(list(), noted() + cluster + "\n");
  }

  /** Deletes the files of every noted cluster but the one that the folder holds now. */
  public void deleteExcept(UUID present) {
    ColdConfig cold = file.read().cold();
    List<UUID> former =
        noted().lines().map(UUID::fromString).filter(it -> !it.equals(present)).toList();
    for (UUID cluster : cold == null ? List.<UUID>of() : former) {
      ColdStore store = requireNonNull(cold).open(file, cluster);
      store.list(ColdName.prefix(cluster)).forEach(store::destroy);
      store.list(ColdName.markPrefix(cluster)).forEach(store::destroy);
    }
    TextFiles.delete(list());
  }
}
