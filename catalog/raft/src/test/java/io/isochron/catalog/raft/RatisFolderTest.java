package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.disk.Disk;
import io.isochron.testkit.sim.SimDisk;
import org.junit.jupiter.api.Test;

class RatisFolderTest {
  private final SimDisk drive = new SimDisk(1);
  private final Disk disk = drive.mount();
  private final RatisFolder folder = new RatisFolder(disk);

  private void createUnsynced(String name) {
    try (Disk.Output file = disk.create(name)) {
      file.append(new byte[8], 0, 8);
    }
  }

  @Test
  void aRolledLogSurvivesAPowerLoss() {
    createUnsynced("log_inprogress_1");
    folder.syncNewSegments();
    disk.rename("log_inprogress_1", "log_1-5");
    createUnsynced("log_inprogress_6");
    folder.syncNewSegments();
    drive.powerLoss();

    Disk after = drive.mount();
    assertThat(after.list()).containsExactly("log_1-5", "log_inprogress_6");
    try (Disk.Input file = after.open("log_inprogress_6")) {
      assertThat(file.size()).isEqualTo(8);
    }
  }

  @Test
  void aSegmentThatIsMadeAgainAfterACutSurvivesAPowerLoss() {
    createUnsynced("log_inprogress_6");
    folder.syncNewSegments();
    disk.delete("log_inprogress_6");
    disk.sync();
    folder.forgetNames();
    createUnsynced("log_inprogress_6");
    folder.syncNewSegments();
    drive.powerLoss();

    assertThat(drive.mount().list()).containsExactly("log_inprogress_6");
  }

  @Test
  void anAppendToTheSameSegmentCostsNoFurtherSync() {
    createUnsynced("log_inprogress_1");
    folder.syncNewSegments();
    long operations = drive.operations();
    folder.syncNewSegments();
    assertThat(drive.operations()).isEqualTo(operations);
  }
}
