package io.isochron.executor.plan;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Finds out which quoted strings are taken for instants while some text is bound. */
public final class ReadInstants {
  /** A quoted string, the offset at which it begins, and the id of its writer's time zone. */
  public record Written(String text, int offset, String zone) {}

  private static final ScopedValue<ReadInstants> CURRENT = ScopedValue.newInstance();

  /** By each string's bytes, which every copy of its expression shares. */
  private final IdentityHashMap<byte[], Written> strings = new IdentityHashMap<>();

  private final Map<Written, Expr.Literal> instants = new HashMap<>();

  private ReadInstants() {}

  public static Map<Written, Expr.Literal> during(Runnable binding) {
    ReadInstants it = new ReadInstants();
    ScopedValue.where(CURRENT, it).run(binding);
    return it.instants;
  }

  /** Notes where a string was written, and returns it. */
  public static Expr place(Expr string, String text, int offset) {
    if (CURRENT.isBound()
        && string instanceof Expr.Untyped(Expr.Literal(_, byte[] bytes), String zone, _)
        && zone != null) {
      CURRENT.get().strings.put(bytes, new Written(text, offset, zone));
    }
    return string;
  }

  /** Notes what a string has been read as, and returns that. */
  static Expr.Literal note(byte[] string, Expr.Literal instant) {
    Written written = CURRENT.isBound() ? CURRENT.get().strings.get(string) : null;
    if (written != null) {
      CURRENT.get().instants.put(written, instant);
    }
    return instant;
  }
}
