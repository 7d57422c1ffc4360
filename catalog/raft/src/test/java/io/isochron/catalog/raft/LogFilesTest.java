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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFilesTest {
  private static final Position START = new Position(1, 1);

  private static RaftImage image(List<byte[]> entries) {
    Replica replica = new Replica(new SimDisk(1).mount(), new SimWorld(1).newProcess("member"));
    Snapshot snapshot =
        new Snapshot(START, new Voters(1, Map.of(), Map.of()), true, replica.snapshot());
    return new RaftImage(2, snapshot, entries);
  }

  private static byte[] entry(long index) {
    return entry(index, "entry " + index);
  }

  private static byte[] entry(long index, String text) {
    return LogEntryProto.newBuilder()
        .setTerm(2)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8(text)))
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

    for (int at = 0; at < whole.length; at++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, at), 4096));
      assertThat(lostThrough(folder)).as("torn at byte %d", at).isNull();

      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = Arrays.copyOf(whole, 4096);
        damaged[at] ^= (byte) (1 << bit);
        Files.write(file, damaged);
        assertThat(lostThrough(folder))
            .as("damaged at bit %d of byte %d", bit, at)
            .isEqualTo(new Position(2, 4));
      }
    }
  }

  @Test
  void aLongRecordThatIsTornAnywhereIsNoDamage(@TempDir Path folder) throws IOException {
    LogFiles.write(folder, image(List.of(entry(2), entry(3, "long ".repeat(60)))));
    Path file = folder.resolve("log_inprogress_2");
    byte[] whole = Files.readAllBytes(file);

    for (int at = 0; at < whole.length; at++) {
      for (int size : List.of(at, 4096)) {
        Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, at), size));
        assertThat(lostThrough(folder)).as("torn at byte %d of %d", at, size).isNull();
      }
    }
  }

  @ParameterizedTest(name = "and their entries: {0}")
  @ValueSource(booleans = {false, true})
  void lastRecordsWhoseLengthsAreDamagedCount(boolean entriesToo, @TempDir Path folder)
      throws IOException {
    LogFiles.write(folder, image(List.of(entry(2), entry(3), entry(4))));
    Path file = folder.resolve("log_inprogress_2");
    String whole = Files.readString(file, ISO_8859_1);
    String damaged = whole.replace((char) entry(2).length + "\b", "\177\b");
    Files.writeString(file, entriesToo ? damaged.replace("entry", "sorry") : damaged, ISO_8859_1);

    assertThat(lostThrough(folder).index()).isEqualTo(4);
  }

  @Test
  void aDamagedLastRecordCountsThoughItsChecksumEndsInZero(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("log_inprogress_2");
    String whole = "";
    for (int nth = 0; !whole.endsWith("\0"); nth++) {
      LogFiles.write(folder, image(List.of(entry(2, "entry " + nth))));
      whole = Files.readString(file, ISO_8859_1);
    }
    Files.writeString(file, whole.replace("entry", "sorry"), ISO_8859_1);

    assertThat(lostThrough(folder)).isNotNull();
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
            new Position(2, 4),
            null,
            Map.of());

    assertThat(damaged.inFormat(3).hasLostBeyond(START)).isTrue();
    assertThat(damaged.inFormat(3).with(damaged.damage())).isEqualTo(damaged);
  }
}
