package io.isochron.catalog.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.member.Replica;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
  private static final Position START = new Position(1, 1);

  private static RaftImage image(List<byte[]> entries) {
    Replica replica = new Replica(new SimDisk(1).mount(), new SimWorld(1).newProcess("member"));
    Snapshot snapshot =
        new Snapshot(START, new Voters(1, Map.of(), Map.of()), true, replica.snapshot());
    return new RaftImage(2, snapshot, entries);
  }

  private static byte[] entry(long index) {
    return LogEntryProto.newBuilder()
        .setTerm(2)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setLogData(ByteString.copyFromUtf8("entry " + index)))
        .build()
        .toByteArray();
  }

  @Test
  void aLogThatFindsNoRoomIsAFullDiskAndNoBug(@TempDir Path folder) throws IOException {
    Files.createSymbolicLink(folder.resolve("log_inprogress_2"), Path.of("/dev/full"));
    assertThatThrownBy(() -> LogFiles.write(folder, image(List.of(entry(2)))))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DISK_FULL));
  }

  /** A run of such bytes makes a length that is huge, negative or endless. */
  @Test
  void aDamagedLengthAnywhereInTheLogCostsOnlyTheEntriesFromThereOn(@TempDir Path folder)
      throws IOException {

    List<byte[]> entries = List.of(entry(2), entry(3));
    LogFiles.write(folder, image(entries));
    Path file = folder.resolve("log_inprogress_2");
    byte[] whole = Files.readAllBytes(file);
    assertThat(LogFiles.read(folder, START)).hasSize(2);

    for (String damage :
        List.of("7f", "ff", "ffffffff07", "ffffffff0f", "ffffffffffffffffffffff")) {
      byte[] bad = HexFormat.of().parseHex(damage);
      for (int at = 0; at + bad.length <= whole.length; at++) {
        byte[] bytes = whole.clone();
        System.arraycopy(bad, 0, bytes, at, bad.length);
        Files.write(file, bytes);
        List<byte[]> kept = LogFiles.read(folder, START);
        assertThat(kept)
            .as("%s at byte %d", damage, at)
            .containsExactlyElementsOf(entries.subList(0, kept.size()));
      }
    }
  }

  @Test
  void damageIsToldFromATornEnd(@TempDir Path folder) throws IOException {
    LogFiles.write(folder, image(List.of(entry(2), entry(3), entry(4))));
    Path file = folder.resolve("log_inprogress_2");
    byte[] whole = Files.readAllBytes(file);
    int lastEntry = whole.length - Integer.BYTES - entry(4).length;

    for (int at = 0; at < whole.length; at++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, at), 4096));
      assertThat(lostThrough(folder)).as("torn at byte %d", at).isNull();

      byte[] damaged = Arrays.copyOf(whole, 4096);
      damaged[at] ^= 0x40;
      Files.write(file, damaged);
      // A last record that claims to be longer looks just like a torn one.
      if (at != lastEntry - 1) {
        assertThat(lostThrough(folder)).as("damaged at byte %d", at).isEqualTo(new Position(2, 4));
      }
    }
  }

  @Test
  void eachOfSeveralDamagedRecordsAtTheEndCounts(@TempDir Path folder) throws IOException {
    LogFiles.write(folder, image(List.of(entry(2), entry(3), entry(4))));
    Path file = folder.resolve("log_inprogress_2");
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("entry", "sorry"), ISO_8859_1);

    assertThat(lostThrough(folder).index()).isEqualTo(4);
  }

  private static Position lostThrough(Path folder) {
    return LogFiles.lostThrough(folder, image(LogFiles.read(folder, START)).last());
  }

  @Test
  void aDamagedLogIsNeverShownAsWholeInVersion3() {
    var damaged =
        new MemberStatus(
            "a",
            new UUID(1, 1),
            2,
            image(List.of()).describe(),
            false,
            "",
            Map.of(),
            new Position(2, 4));

    assertThat(damaged.inFormat(3).hasLostBeyond(START)).isTrue();
    assertThat(damaged.inFormat(3).with(damaged.damage())).isEqualTo(damaged);
  }
}
