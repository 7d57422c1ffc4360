package io.isochron.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Load;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadCommandTest {
  private static Load parse(String... arguments) {
    return new LoadCommand(List.of(arguments)).load();
  }

  @Test
  void optionsMayComeAnywhereAndInEitherForm() {
    assertThat(parse("--label=a=b", "t", "x.csv", "--wait", "2min", "--no-header", "--", "--y.csv"))
        .isEqualTo(
            new Load(
                "t",
                List.of(Path.of("x.csv"), Path.of("--y.csv")),
                Dialect.of(false),
                "a=b",
                Duration.ofMinutes(2),
                0,
                false,
                0));
  }

  @Test
  void aMistakeIsNamed() {
    assertThatThrownBy(() -> parse("t")).hasMessageContaining("at least one file");
    assertThatThrownBy(() -> parse("", "--watch", "in")).hasMessageContaining("takes a table");
    assertThatThrownBy(() -> parse("t", "f", "--label"))
        .hasMessageContaining("--label needs a value");
    assertThatThrownBy(() -> parse("t", "f", "--no-header=false"))
        .hasMessageContaining("not an option");
    assertThatThrownBy(() -> parse("t", "f", "--wait", "soon")).hasMessageContaining("not a time");
  }
}
