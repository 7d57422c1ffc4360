package io.isochron.cli.wire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import org.junit.jupiter.api.Test;

class HmacTest {
  @Test
  void agreesWithTheJdkForKeysShorterAndLongerThanABlock() {
    for (int length = 1; length < 140; length++) {
      String key = "secret".repeat(30).substring(0, length);
      byte[] message = "message".repeat(length).getBytes(UTF_8);
      Hmac hmac = new Hmac(key.getBytes(UTF_8));
      assertThat(hmac.of(message))
          .isEqualTo(ScramFunctions.hmac(SCRAM_SHA_256, key.getBytes(UTF_8), message));
      assertThat(hmac.stretch(message, length))
          .isEqualTo(
              ScramFunctions.saltedPassword(
                  SCRAM_SHA_256,
                  StringPreparation.POSTGRESQL_PREPARATION,
                  key.toCharArray(),
                  message,
                  length));
    }
  }
}
