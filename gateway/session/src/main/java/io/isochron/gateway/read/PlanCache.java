package io.isochron.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.schema.DataType;
import io.isochron.sql.Planned;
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

  /** What a character of a view is taken to need, when only its footprint is known. */
  private static final int CHARACTER_BYTES = 64;

  private record Key(String text, List<@Nullable DataType> declared, ZoneId zone) {}

  private record Kept(CompiledPlan plan, int weight) {}

  private final Cache<Key, Kept> plans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WEIGHT)
          .<Key, Kept>weigher((_, kept) -> kept.weight)
          .build();

  /** The last plan for a statement, which may no longer hold. Does not block. */
  public @Nullable CompiledPlan cached(
      String text, List<@Nullable DataType> declared, ZoneId zone) {
    Kept kept = plans.getIfPresent(new Key(text, declared, zone));
    return kept == null ? null : kept.plan;
  }

  /** For a statement without parameters that is unlikely to come again. */
  public static Planned planOnce(
      Statement.Plannable statement,
      ZoneId zone,
      Tables tables,
      Account memory,
      Runnable checkCancelled) {
    try (Expansions views = new Expansions(tables, memory, checkCancelled)) {
      return Planner.plan(statement, List.of(), zone, views);
    }
  }

  /** A plan that holds for these tables. */
  public CompiledPlan plan(
      Statement.Plannable statement,
      List<@Nullable DataType> declared,
      ZoneId zone,
      Tables tables,
      Account memory,
      Runnable checkCancelled) {
    Key key = new Key(statement.source().text(), declared, zone);
    Kept kept = plans.getIfPresent(key);
    if (kept != null && kept.plan.holdsFor(tables)) {
      return kept.plan;
    }
    try (Expansions views = new Expansions(tables, memory, checkCancelled)) {
      Planned planned = Planner.plan(statement, declared, zone, views);
      CompiledPlan plan = CompiledPlan.of(planned, views.bytes());
      long weight =
          BASE_WEIGHT + key.text.length() + declared.size() + views.bytes() / CHARACTER_BYTES;
      if (key.text.length() <= MAX_STATEMENT_CHARACTERS && weight <= MAX_WEIGHT / 2) {
        plans.put(key, new Kept(plan, (int) weight));
      }
      return plan;
    }
  }
}
