package io.isochron.catalog.format4;

import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** A table's {@code engines} option, such as {@code row,memory*2}, and the copies that it means. */
public final class EngineList {
  private EngineList() {}

  /** An engine's name for each copy. An engine that is named again adds none. */
  public static List<String> parse(String option) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (String entry : option.toLowerCase(Locale.ROOT).split(",", -1)) {
      String[] parts = entry.split("\\*", 2);
      String count = parts.length == 1 ? "1" : parts[1].strip();
      if (!count.matches("[1-9]")) {
        throw SqlState.INVALID_PARAMETER.error(
            "\"%s\" in engines must ask for 1 to 9 copies, as in memory*2"
                .formatted(entry.strip()));
      }
      counts.merge(parts[0].strip(), Integer.parseInt(count), Math::max);
    }
    return counts.entrySet().stream()
        .flatMap(engine -> Collections.nCopies(engine.getValue(), engine.getKey()).stream())
        .toList();
  }

  public static String print(List<String> copies) {
    return copies.stream()
        .distinct()
        .map(
            engine -> {
              int count = Collections.frequency(copies, engine);
              return count == 1 ? engine : engine + "*" + count;
            })
        .collect(Collectors.joining(","));
  }
}
