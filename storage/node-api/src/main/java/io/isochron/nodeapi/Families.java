package io.isochron.nodeapi;

import io.isochron.engine.EngineProvider;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Which engines share storage code. One bug can make all the copies of a family wrong in the same
 * way, so however many they are, they are one witness.
 */
public final class Families {
  /** The engines that have no {@link EngineProvider} all reach their servers by the same code. */
  private static final String IN_SERVERS = "servers";

  private static final Map<String, String> BY_ENGINE =
      ServiceLoader.load(EngineProvider.class).stream()
          .map(ServiceLoader.Provider::get)
          .collect(Collectors.toMap(EngineProvider::name, EngineProvider::family));

  private Families() {}

  public static boolean areKin(String engine, String other) {
    return of(engine).equals(of(other));
  }

  /**
   * Of some camps that each give one answer, the one to believe: the only one, or else the one that
   * spans more families than any other. Empty if there is none such.
   */
  public static <T> List<T> believed(Collection<List<T>> camps, Function<T, String> engine) {
    Function<List<T>, Long> witnesses =
        camp -> camp.stream().map(engine).map(Families::of).distinct().count();
    List<List<T>> ranked =
        camps.stream().sorted(Comparator.comparing(witnesses).reversed()).toList();
    boolean tied =
        ranked.size() > 1 && witnesses.apply(ranked.get(0)).equals(witnesses.apply(ranked.get(1)));
    return ranked.isEmpty() || tied ? List.of() : ranked.getFirst();
  }

  private static String of(String engine) {
    return BY_ENGINE.getOrDefault(engine, IN_SERVERS);
  }
}
