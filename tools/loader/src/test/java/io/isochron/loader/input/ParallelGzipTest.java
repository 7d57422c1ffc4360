package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParallelGzipTest {
  private static final int PART_BYTES = 256 << 10;

  @TempDir Path folder;

  private record Outcome(byte[] content, boolean wasInParts) {}

  private static byte[] rows(SplittableRandom random) {
    StringBuilder csv = new StringBuilder();
    while (csv.length() < 4 << 20) {
      csv.append(random.nextInt()).append(random.nextBoolean() ? ",Göteborg," : ",delivered,");
      csv.append(Long.toHexString(random.nextLong())).append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  /** Each flush adds a stored block, as pigz does. */
  private static byte[] gzip(byte[] content, int level, int flushBytes) throws IOException {
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    class Levelled extends GZIPOutputStream {
      Levelled() throws IOException {
        super(stored, true);
        def.setLevel(level);
      }
    }
    try (GZIPOutputStream out = new Levelled()) {
      for (int at = 0; at < content.length; at += flushBytes) {
        out.write(content, at, Math.min(flushBytes, content.length - at));
        out.flush();
      }
    }
    return stored.toByteArray();
  }

  private static byte[] gzip(byte[] content) throws IOException {
    return gzip(content, 1, content.length);
  }

  private static byte[] joined(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  private Outcome read(byte[] stored) throws IOException {
    Path path = Files.write(folder.resolve("rows.gz"), stored);
    try (FileChannel file = FileChannel.open(path);
        ParallelGzip parts = new ParallelGzip(file, 3, PART_BYTES)) {
      return new Outcome(Channels.newInputStream(parts).readAllBytes(), parts.isInParts());
    }
  }

  @Test
  void aFileOfAnyLevelIsReadInPartsToItsEnd() throws IOException {
    for (int level = 1; level <= 9; level++) {
      byte[] content = rows(new SplittableRandom(level));
      Outcome outcome = read(gzip(content, level, level % 2 == 0 ? 100_000 : content.length));
      assertThat(Arrays.mismatch(outcome.content, content)).as("level %d", level).isNegative();
      assertThat(outcome.wasInParts).as("level %d", level).isTrue();
    }
  }

  @Test
  void whatCannotBeReadInPartsIsStillReadWhole() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] rows = rows(random);
    byte[] noise = new byte[2 << 20];
    random.nextBytes(noise);
    // The first has no block with codes of its own, and the second is too large for a part.
    for (byte[] odd : new byte[][] {noise, new byte[70 << 20]}) {
      byte[] content = joined(joined(rows, odd), rows);
      Outcome outcome = read(gzip(content));
      assertThat(Arrays.mismatch(outcome.content, content)).isNegative();
      assertThat(outcome.wasInParts).isFalse();
    }
    // Its stored blocks hold what look like blocks.
    byte[] nested = gzip(rows);
    assertThat(Arrays.mismatch(read(gzip(nested, 0, nested.length)).content, nested)).isNegative();
    for (byte[] more : new byte[][] {rows, {'x'}}) {
      assertThat(Arrays.mismatch(read(joined(gzip(rows), gzip(more))).content, joined(rows, more)))
          .isNegative();
    }
  }

  @Test
  void aFileThatIsDamagedCutShortOrAppendedToIsRefused() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] stored = gzip(rows(random));
    for (int round = 0; round < 20; round++) {
      int at = round < 8 ? stored.length - 1 - round : random.nextInt(10, stored.length);
      byte[] damaged = stored.clone();
      damaged[at] ^= (byte) (1 << random.nextInt(8));
      assertThatThrownBy(() -> read(damaged)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> read(Arrays.copyOf(stored, at))).hasMessageContaining("cut short");
    }
    assertThatThrownBy(() -> read(joined(stored, new byte[] {1, 2, 3})))
        .hasMessageContaining("last 3 bytes");
  }

  @Test
  void zerosAfterTheLastMemberAreTakenAsPadding() throws IOException {
    byte[] rows = rows(new SplittableRandom(1));
    for (byte[] content : new byte[][] {rows, {'x'}}) {
      for (int zeros : new int[] {1, 511, 3 * PART_BYTES}) {
        byte[] padded = joined(gzip(content), new byte[zeros]);
        assertThat(Arrays.mismatch(read(padded).content, content)).isNegative();
        assertThatThrownBy(() -> read(joined(padded, gzip(new byte[] {'y'}))))
            .hasMessageContaining("not gzip data");
      }
    }
  }
}
