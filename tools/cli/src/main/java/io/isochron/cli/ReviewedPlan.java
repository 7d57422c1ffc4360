package io.isochron.cli;

import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The plan that `cluster recover` or `cluster promote` last showed, kept beside the configuration
 * until it is carried out.
 */
record ReviewedPlan(Path file) {
  static ReviewedPlan beside(ConfigFile config) {
    return new ReviewedPlan(config.folder().resolve("recovery-plan.txt"));
  }

  static ReviewedPlan ofPromotion(ConfigFile config) {
    return new ReviewedPlan(config.folder().resolve("promotion-plan.txt"));
  }

  /** Notes that a plan has been shown, and refuses to go ahead unless it is the one agreed to. */
  void requireAgreed(String plan, boolean agreed) {
    boolean changed = Files.exists(file) && !TextFiles.read(file).equals(plan);
    if (!agreed || changed) {
      TextFiles.write(file, plan);
      throw SqlState.CANCELLED.error(
          agreed
              ? "nothing was changed, since this is not the plan that was shown before; run the command again to go ahead with it"
              : "nothing was changed; add --yes to go ahead");
    }
  }

  void forget() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
