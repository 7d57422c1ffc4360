package io.isochron.executor.function;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The scalar functions that take fixed kinds and give NULL for a NULL. Filled once, at start. */
final class Overloads {
  private record Key(String name, List<Kind> parameters) {}

  private final Map<String, List<Signature>> signatures = new HashMap<>();
  private final Map<Key, Kernel> kernels = new HashMap<>();

  /** Adds an overload under one or more names, separated by blanks. */
  void add(String names, Signature signature, Kernel kernel) {
    for (String name : names.split(" ", -1)) {
      signatures.computeIfAbsent(name, _ -> new ArrayList<>()).add(signature);
      invariant(
          kernels.put(new Key(name, signature.parameters()), kernel) == null,
          "overloads take different kinds");
    }
  }

  /** Adds an overload whose result has no limit on its length or digits. */
  void add(String names, List<Kind> parameters, Kind result, Kernel kernel) {
    add(names, new Signature(parameters, _ -> Types.unlimited(result)), kernel);
  }

  /** Adds an overload that is never computed, because the rule for its type refuses it. */
  void refuse(String names, Signature signature) {
    add(
        names,
        signature,
        _ -> {
          throw new IllegalStateException(names + " is refused before it runs");
        });
  }

  List<Signature> signatures(String name) {
    return signatures.getOrDefault(name, List.of());
  }

  Kernel kernel(Expr.Call call) {
    List<Kind> kinds = call.arguments().stream().map(it -> it.type().kind()).toList();
    Kernel kernel = kernels.get(new Key(call.name(), kinds));
    if (kernel == null) {
      throw Signature.undefined(call.name(), call.arguments());
    }
    return kernel;
  }
}
