package io.isochron.node;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells by its files' times whether a node is part of a copy of a cluster. A folder that was added
 * to the copy, or emptied there, shows nothing, so the catalog's members are asked about theirs.
 */
record Provenance(Network network, Disk disk) {
  static final Method<Done, Boolean> LOOKS_COPIED =
      Method.of("looks-copied", Lane.CONTROL, Done.class, Boolean.class);

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  void serve() {
    boolean copied = disk.looksCopied(DataFolder.IDENTITY);
    network.serve(LOOKS_COPIED, _ -> CompletableFuture.completedFuture(copied));
  }

  /** The file that the operator must touch, if this may be a copy. Blocks. */
  Optional<String> fileToTouch(List<String> members) {
    return disk.looksCopied(DataFolder.IDENTITY) || !wasTouched() && areCopies(members)
        ? Optional.of(disk.describe(DataFolder.IDENTITY))
        : Optional.empty();
  }

  private boolean wasTouched() {
    try {
      BasicFileAttributes times =
          Files.readAttributes(
              Path.of(disk.describe(DataFolder.IDENTITY)), BasicFileAttributes.class);
      return times
          .lastModifiedTime()
          .toInstant()
          .isAfter(times.creationTime().toInstant().plusSeconds(1));
    } catch (IOException e) {
      throw SqlState.IO_ERROR.error("cannot tell whether this node's folder is a copy: " + e, e);
    }
  }

  /** One member's disk may have been replaced, in the original or in the copy. */
  private boolean areCopies(List<String> members) {
    List<CompletableFuture<Optional<Boolean>>> asked =
        members.stream()
            .map(
                address ->
                    network
                        .call(address, LOOKS_COPIED, Done.DONE, PATIENCE)
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()))
            .toList();
    List<Boolean> answers = asked.stream().flatMap(it -> Futures.join(it).stream()).toList();
    if (2 * answers.size() <= members.size()) {
      throw SqlState.UNAVAILABLE.error(
          "too few of the catalog's members have said whether this cluster is a copy");
    }
    return 2 * answers.stream().filter(copied -> copied).count() >= answers.size();
  }
}
