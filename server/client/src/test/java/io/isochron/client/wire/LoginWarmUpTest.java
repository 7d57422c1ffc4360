package io.isochron.client.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginWarmUpTest {
  private static final List<String> USUAL =
      List.of("SUN", "SunRsaSign", "SunEC", "SunJSSE", "SunJCE");

  private static List<String> listed() {
    return IntStream.rangeClosed(1, USUAL.size())
        .mapToObj(place -> Security.getProperty("security.provider." + place))
        .toList();
  }

  private static void list(List<String> providers) {
    for (int i = 0; i < providers.size(); i++) {
      Security.setProperty("security.provider." + (i + 1), providers.get(i));
    }
  }

  /** The JDK reads the list once, so a provider that it misses then is gone for good. */
  @Test
  void theProvidersHaveTheirPlacesBeforeAnyConnectionCanLookForOne(@TempDir Path folder)
      throws IOException {
    var _ = Security.getProviders();
    List<String> before = listed();
    list(USUAL);
    Path changes = folder.resolve("changes.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.SecurityPropertyModification");
      recording.start();
      LoginWarmUp.start();
      recording.stop();
      recording.dump(changes);
      assertThat(listed()).containsExactly("SUN", "SunJCE", "SunRsaSign", "SunEC", "SunJSSE");
    } finally {
      list(before);
    }
    assertThat(RecordingFile.readAllEvents(changes))
        .filteredOn(it -> it.getEventType().getName().equals("jdk.SecurityPropertyModification"))
        .extracting(it -> it.getThread().getJavaThreadId())
        .containsOnly(Thread.currentThread().threadId());
  }
}
