package io.isochron.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OlderFormatTest {
  record Before(long id) {}

  record After(long id, @Since(3) List<String> notes, @Since(3) @Nullable String owner) {}

  enum Colour {
    RED,
    @Since(3)
    TEAL
  }

  sealed interface Shape {}

  record Dot() implements Shape {}

  @Since(3)
  record Ring() implements Shape {}

  private static <T> byte[] inFormat2(Class<T> type, T value) {
    return Codec.of(type).inFormat(2).encode(value);
  }

  @Test
  void aComponentThatIsNotUsedIsLeftOut() {
    assertThat(inFormat2(After.class, new After(7, List.of(), null)))
        .isEqualTo(Codec.of(Before.class).encode(new Before(7)));
  }

  @Test
  void whatTheFormatCannotHoldIsRefusedAndNeverDropped() {
    assertThat(inFormat2(Colour.class, Colour.RED)).isNotEmpty();
    assertThat(inFormat2(Shape.class, new Dot())).isNotEmpty();
    assertThatThrownBy(() -> inFormat2(After.class, new After(7, List.of("a"), null)))
        .hasMessageContainingAll("After.notes needs cluster version 3", "cluster upgrade");
    assertThatThrownBy(() -> inFormat2(After.class, new After(7, List.of(), "")))
        .hasMessageContaining("After.owner");
    assertThatThrownBy(() -> inFormat2(Colour.class, Colour.TEAL)).hasMessageContaining("TEAL");
    assertThatThrownBy(() -> inFormat2(Shape.class, new Ring())).hasMessageContaining("Ring");
  }

  @Test
  void aVersionedValueIsReadInTheFormatThatItNames() {
    Codec<After> codec = Codec.versioned(After.class);
    assertThat(codec.decode(new byte[] {2, 14})).isEqualTo(new After(7, List.of(), null));
    assertThatThrownBy(() -> codec.decode(new byte[] {Format.CURRENT + 1, 14}))
        .hasMessageContaining("run the release that wrote it");
  }
}
