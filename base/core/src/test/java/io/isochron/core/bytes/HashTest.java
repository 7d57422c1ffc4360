package io.isochron.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashTest {
  @Test
  void manyBytesHashAlikeByBothWays() {
    SplittableRandom random = new SplittableRandom(1);
    for (int length = 0; length < 1 << 20; length += length < 7000 ? 1 : random.nextInt(length)) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      assertThat(Hash.ofBulk(bytes)).as("%d bytes", length).isEqualTo(Hash.of(bytes));
    }
  }
}
