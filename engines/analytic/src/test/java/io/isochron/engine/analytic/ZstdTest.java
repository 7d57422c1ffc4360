package io.isochron.engine.analytic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.ByteSource;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZstdTest {
  private final Zstd zstd = new Zstd();

  @Test
  void textShrinksAndComesBack() {
    byte[] text = "the container was held at customs; ".repeat(200).getBytes(UTF_8);
    byte[] compressed = zstd.compress(text, text.length);
    assertThat(compressed).hasSizeLessThan(text.length / 10);
    assertThat(zstd.expand(new ByteSource(compressed), text.length)).isEqualTo(text);
  }

  @Test
  void noiseIsLeftAsItIs() {
    byte[] noise = new byte[10_000];
    new SplittableRandom(1).nextBytes(noise);
    assertThat(zstd.compress(noise, noise.length)).isNull();
  }
}
