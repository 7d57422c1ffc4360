package io.isochron.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.config.ConfigFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewedPlanTest {
  @Test
  void yesAgreesOnlyToThePlanThatWasShown(@TempDir Path folder) {
    ReviewedPlan reviewed = ReviewedPlan.beside(ConfigFile.in(folder));
    assertThatThrownBy(() -> reviewed.requireAgreed("keeps delta 9", false))
        .hasMessageContaining("add --yes");
    reviewed.requireAgreed("keeps delta 9", true);

    assertThatThrownBy(() -> reviewed.requireAgreed("keeps delta 4", true))
        .hasMessageContaining("not the plan that was shown");
    reviewed.requireAgreed("keeps delta 4", true);

    reviewed.forget();
    assertThat(folder).isEmptyDirectory();
  }
}
