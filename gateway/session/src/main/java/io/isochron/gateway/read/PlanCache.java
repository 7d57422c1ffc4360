package io.isochron.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.isochron.core.schema.DataType;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plans of the statements that a gateway sees most, by their text. Thread-safe. */
public final class PlanCache {
  private static final int MAX_STATEMENT_CHARACTERS = 16 << 10;

  /** A plan's size roughly follows that of its text. This is about 2,000 short statements. */
  private static final int MAX_WEIGHT = 1 << 20;

  private static final int BASE_WEIGHT = 400;

  private record Key(String text, List<@Nullable DataType> declared, ZoneId zone) {}

  private final Cache<Key, CompiledPlan> plans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WEIGHT)
          .<Key, CompiledPlan>weigher(
              (key, _) -> BASE_WEIGHT + key.text.length() + key.declared.size())
          .build();

  /** The last plan for a statement, which may no longer hold. Does not block. */
  public @Nullable CompiledPlan cached(
      String text, List<@Nullable DataType> declared, ZoneId zone) {
    return plans.getIfPresent(new Key(text, declared, zone));
  }

  /** A plan that holds for these tables. */
  public CompiledPlan plan(
      Statement.Plannable statement,
      List<@Nullable DataType> declared,
      ZoneId zone,
      Tables tables) {
    Key key = new Key(statement.source().text(), declared, zone);
    CompiledPlan plan = plans.getIfPresent(key);
    if (plan == null || !plan.holdsFor(tables)) {
      plan = CompiledPlan.of(Planner.plan(statement, declared, zone, tables));
      if (key.text.length() <= MAX_STATEMENT_CHARACTERS) {
        plans.put(key, plan);
      }
    }
    return plan;
  }
}
