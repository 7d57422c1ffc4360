package io.isochron.testkit.reshaping;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement, and what it does to the model, given its answer.
 *
 * @param makesDelta whether it commits as a delta, if it has any effect
 * @param opposite drops what it has made
 */
record Step(
    String sql,
    BiConsumer<Lives, List<String>> effect,
    boolean makesDelta,
    @Nullable Step opposite) {
  static Step ofDelta(String sql, Consumer<Lives> effect) {
    return new Step(sql, (lives, _) -> effect.accept(lives), true, null);
  }

  static Step of(String sql, Consumer<Lives> effect) {
    return new Step(sql, (lives, _) -> effect.accept(lives), false, null);
  }

  /** One that the model has no place for. */
  static Step of(String sql) {
    return of(sql, _ -> {});
  }

  Step undoneBy(Step other) {
    return new Step(sql, effect, makesDelta, other);
  }
}
