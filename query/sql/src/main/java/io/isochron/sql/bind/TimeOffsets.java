package io.isochron.sql.bind;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ReadInstants;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.lex.Renaming;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;

/** Writes the instants in SQL text with their offsets, so that it means the same in any zone. */
public final class TimeOffsets {
  private TimeOffsets() {}

  /**
   * Adds them to a text that was written in a zone.
   *
   * @param binding binds a statement that has the text from {@code start} on
   */
  public static String addTo(String text, String zone, int start, Runnable binding) {
    if (text.indexOf('\'') < 0 && text.indexOf('$') < 0) {
      return text;
    }
    Map<ReadInstants.Written, Expr.Literal> instants = ReadInstants.during(binding);
    return Renaming.ofStrings(
        text,
        it ->
            Optional.ofNullable(
                    instants.get(new ReadInstants.Written(it.text(), start + it.start(), zone)))
                .map(instant -> shown(instant, ZoneId.of(zone))));
  }

  private static String shown(Expr.Literal instant, ZoneId zone) {
    ByteSink out = new ByteSink(32);
    ValueFormats.text(instant.type(), zone).write(instant.toVector(), 0, out);
    return new String(out.toArray(), UTF_8);
  }
}
