package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.core.disk.LocalDisk;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProvenanceTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @TempDir Path folder;
  private Path identity;

  @BeforeEach
  void makeAFreshFolder() throws IOException {
    identity = Files.createFile(folder.resolve(DataFolder.IDENTITY));
  }

  /** The members past the given answers are down. */
  private Optional<String> fileToTouch(Boolean... membersAreCopies) {
    AtomicReference<Optional<String>> file = new AtomicReference<>();
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          SimNetwork wires = new SimNetwork(world);
          for (int i = 0; i < membersAreCopies.length; i++) {
            boolean copied = membersAreCopies[i];
            wires
                .attach(world.newProcess(MEMBERS.get(i)), MEMBERS.get(i))
                .serve(Provenance.LOOKS_COPIED, _ -> CompletableFuture.completedFuture(copied));
          }
          Network here = wires.attach((SimProcess) clock, "here");
          file.set(
              new Provenance(here, new LocalDisk(folder, SimDisk.CLUSTER)).fileToTouch(MEMBERS));
        });
    return file.get();
  }

  @Test
  void aFreshFolderIsPartOfACopyIfMostMembersAre() {
    assertThat(fileToTouch(true, false, true)).contains(identity.toString());
    assertThat(fileToTouch(true, false)).isPresent();
    assertThat(fileToTouch(false, true, false)).isEmpty();
    assertThat(fileToTouch(false, false)).isEmpty();
    assertThatThrownBy(() -> fileToTouch(false)).hasMessageContaining("too few");
  }

  @Test
  void theOperatorsTouchOverrulesTheMembers() throws IOException {
    FileTime later = FileTime.from(Instant.now().plusSeconds(60));
    Files.setLastModifiedTime(identity, later);
    FileTime born = Files.readAttributes(identity, BasicFileAttributes.class).creationTime();
    assumeTrue(
        born.toInstant().isBefore(Instant.now().plusSeconds(1)),
        "this file system does not say when a file was made");

    assertThat(fileToTouch(true, true, true)).isEmpty();
  }
}
