package io.isochron.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFileTest {
  private static final FileKind KIND = new FileKind("TEST");
  private static final UUID CLUSTER = new UUID(1, 2);
  private static final List<String> PAYLOADS = List.of("first", "", "third");

  @TempDir Path folder;
  private Disk disk;
  private List<BlockRef> blocks;

  @BeforeEach
  void write() {
    disk = new LocalDisk(folder, CLUSTER);
    try (BlockWriter writer = new BlockWriter(disk, "file", KIND)) {
      blocks = PAYLOADS.stream().map(text -> writer.append(text.getBytes(UTF_8))).toList();
      writer.finish("footer".getBytes(UTF_8));
    }
  }

  private static String text(ByteSource in) {
    return new String(in.array(), in.position(), in.remaining(), UTF_8);
  }

  private List<String> readAll() {
    try (BlockReader reader = BlockReader.open(disk, "file", KIND)) {
      assertThat(text(reader.footer())).isEqualTo("footer");
      return blocks.stream().map(block -> text(reader.read(block))).toList();
    }
  }

  private static void assertFails(SqlState state, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @Test
  void blocksComeBackWithOrWithoutABuffer() {
    assertThat(readAll()).isEqualTo(PAYLOADS);
    try (BlockReader reader = BlockReader.open(disk, "file", KIND)) {
      byte[] buffer = new byte[64];
      assertThat(reader.read(blocks.getFirst(), buffer).array()).isSameAs(buffer);
      assertThat(text(reader.read(blocks.getLast(), buffer))).isEqualTo("third");
      assertThat(text(reader.read(blocks.getLast(), new byte[8]))).isEqualTo("third");
    }
  }

  @Test
  void everyFlippedBitIsDamage() throws IOException {
    byte[] intact = Files.readAllBytes(folder.resolve("file"));
    for (int bit = 0; bit < 8 * intact.length; bit++) {
      byte[] flipped = intact.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(folder.resolve("file"), flipped);
      assertFails(SqlState.DAMAGED, this::readAll);
    }
  }

  @Test
  void aFileCutShortIsDamageAndALogKeepsItsWholeBlocks() throws IOException {
    byte[] intact = Files.readAllBytes(folder.resolve("file"));
    for (int length = (int) blocks.getFirst().position();
        length <= blocks.getLast().end();
        length++) {
      Files.write(folder.resolve("file"), Arrays.copyOf(intact, length));
      assertFails(SqlState.DAMAGED, this::readAll);
      try (BlockReader reader = BlockReader.open(disk, "file", KIND)) {
        List<BlockRef> visited = new ArrayList<>();
        boolean whole = reader.forEachIntact((block, _) -> visited.add(block));
        assertThat(visited)
            .isEqualTo(blocks.stream().filter(it -> it.end() <= reader.size()).toList());
        assertThat(whole)
            .isEqualTo(
                length
                    == (visited.isEmpty()
                        ? blocks.getFirst().position()
                        : visited.getLast().end()));
      }
    }
  }

  @Test
  void anotherKindVersionOrClusterIsRefused() {
    assertFails(SqlState.DAMAGED, () -> BlockReader.open(disk, "missing", KIND));
    assertFails(SqlState.DAMAGED, () -> BlockReader.open(disk, "file", new FileKind("ELSE")));
    writeInFormat("newer", Format.CURRENT + 1, new byte[0]);
    assertFails(SqlState.NOT_SUPPORTED, () -> BlockReader.open(disk, "newer", KIND));
    Disk foreign = new LocalDisk(folder, new UUID(3, 4));
    assertFails(SqlState.BAD_CONFIGURATION, () -> BlockReader.open(foreign, "file", KIND));
  }

  record Grown(
      long first, @Since(2) List<String> added, @Since(2) @Nullable String note, long last) {}

  @Test
  void aRecordOfAnEarlierFormatReadsWithoutItsNewComponents() {
    SmallFile<Grown> file = new SmallFile<>(disk, "grown", KIND, Codec.of(Grown.class));
    writeInFormat("grown", 1, new byte[] {2, 4});
    assertThat(file.read()).contains(new Grown(1, List.of(), null, 2));
    file.write(new Grown(1, List.of("a"), "b", 2));
    assertThat(file.read()).contains(new Grown(1, List.of("a"), "b", 2));
  }

  @Test
  void anIntactFileThatDoesNotDecodeIsNotCalledDamaged() {
    writeInFormat("odd", Format.CURRENT, new byte[] {2});
    assertFails(
        SqlState.NOT_SUPPORTED, new SmallFile<>(disk, "odd", KIND, Codec.of(Grown.class))::read);
  }

  private void writeInFormat(String name, int format, byte[] footer) {
    byte[] header = KIND.header(disk.clusterId(), format);

    byte[] trailer = new byte[Integer.BYTES];
    Bytes.setInt(trailer, 0, footer.length);
    ByteSink out = new ByteSink();
    for (byte[] payload : List.of(header, footer, trailer)) {
      int start = out.size();
      out.writeInt(payload.length);
      out.write(payload);
      out.writeInt(new BlockRef(start, payload.length).checksum(out.array(), start));
    }
    try (Disk.Output file = disk.create(name)) {
      file.append(out.array(), 0, out.size());
    }
  }

  @Test
  void aRetainedReaderOutlivesItsFileAndItsFirstUser() {
    BlockReader reader = BlockReader.open(disk, "file", KIND);
    assertThat(reader.retain()).isTrue();
    reader.close();
    disk.delete("file");
    assertThat(text(reader.read(blocks.getFirst()))).isEqualTo("first");
    reader.close();
    assertThat(reader.retain()).isFalse();
  }

  @Test
  void aDamagedLengthIsFoundOutBeforeItsBytesAreAllocated() throws IOException {
    BlockRef second;
    try (BlockWriter writer = new BlockWriter(disk, "log", KIND)) {
      writer.append(new byte[3 << 20]);
      second = writer.append(new byte[10]);
      writer.flush();
    }
    try (RandomAccessFile file = new RandomAccessFile(folder.resolve("log").toFile(), "rw")) {
      file.setLength(300 << 20);
      file.seek(second.position());
      byte[] length = new byte[Integer.BYTES];
      Bytes.setInt(length, 0, 256 << 20);
      file.write(length);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    List<Integer> lengths = new ArrayList<>();
    try (BlockReader reader = BlockReader.open(disk, "log", KIND)) {
      assertThat(reader.forEachIntact((block, _) -> lengths.add(block.length()))).isFalse();
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
    assertThat(lengths).containsExactly(3 << 20);
  }
}
