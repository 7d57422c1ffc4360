package io.isochron.torture.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import org.junit.jupiter.api.Test;

class FrameTest {
  @Test
  void anHttpReplyIsNotTakenForAHugeFrame() {
    byte[] reply = "HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8);
    assertThatThrownBy(() -> Frame.read(new DataInputStream(new ByteArrayInputStream(reply))))
        .hasMessageContaining("does not speak in frames");
  }
}
