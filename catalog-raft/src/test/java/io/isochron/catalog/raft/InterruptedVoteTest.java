package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.disk.LocalDisk;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedVoteTest {
  @Test
  void aVoteIsSyncedThoughItsElectionIsCalledOff(@TempDir Path root) {
    RatisFolder folder = new RatisFolder(new LocalDisk(root, UUID.randomUUID()));
    Thread.currentThread().interrupt();
    try {
      folder.syncVote();
    } finally {
      assertThat(Thread.interrupted()).as("Ratis still sees its interrupt").isTrue();
    }
  }
}
