package io.isochron.host.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import org.junit.jupiter.api.Test;

class ScrubDigestFormatTest {
  @Test
  void aNodeThatHasHeardOfAnUpgradeGivesTheBytesOfOneThatHasNot() {
    ScrubDigest digest = ScrubDigest.of(() -> null, 1, _ -> StoredRow.ABSENT);
    int older = Format.OLDEST_WRITTEN;

    assertThat(Format.written()).isGreaterThan(older);
    assertThat(digest.bytes())
        .startsWith(older)
        .endsWith(Codec.of(ScrubDigest.class).inFormat(older).encode(digest));
  }
}
