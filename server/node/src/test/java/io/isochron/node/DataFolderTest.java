package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private static final UUID CLUSTER = new UUID(1, 2);

  @TempDir Path path;

  private DataFolder open(String node) {
    return new DataFolder(path, node, Duration.ZERO);
  }

  @Test
  void aFolderHasOneUserAndRemembersItsOwner() {
    try (DataFolder folder = open("row-1")) {
      assertThat(folder.cluster()).isEmpty();
      folder.claim(CLUSTER);
      assertThatThrownBy(() -> open("row-1")).hasMessageContaining("in use");
    }
    try (DataFolder folder = open("row-1")) {
      assertThat(folder.cluster()).contains(CLUSTER);
    }
    try (DataFolder folder = open("row-2")) {
      assertThatThrownBy(folder::cluster).hasMessageContaining("holds the data of row-1");
    }
  }

  @Test
  void aFlippedBitInTheIdentityIsRepaired() throws IOException {
    try (DataFolder folder = open("row-1")) {
      folder.claim(CLUSTER);
      byte[] good = Files.readAllBytes(path.resolve("identity"));
      for (int i = 0; i < good.length; i++) {
        byte[] bad = good.clone();
        bad[i] ^= 1;
        Files.write(path.resolve("identity"), bad);
        folder.claim(CLUSTER);
        assertThat(folder.cluster()).contains(CLUSTER);
      }
    }
  }

  @Test
  void theNamesThatLeadToADataFolderAreSyncedWhoeverMadeThem(@TempDir Path scratch)
      throws IOException {
    Path data = path.resolve("a/b/c/data");
    assertThat(syncsOfOpening(data, scratch)).isGreaterThanOrEqualTo(4);
    assertThat(syncsOfOpening(data, scratch)).isGreaterThanOrEqualTo(4);
  }

  private static long syncsOfOpening(Path data, Path scratch) throws IOException {
    Path events = scratch.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new DataFolder(data, "row-1", Duration.ZERO).close();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.getThread().getJavaThreadId() == Thread.currentThread().threadId())
        .count();
  }
}
