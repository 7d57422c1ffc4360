package io.isochron.catalog;

import io.isochron.core.bytes.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a definition does to an enum type. */
public sealed interface TypeChange {
  record Create(List<String> labels, String user) implements TypeChange {}

  /** Puts a label before or after another, or with no {@code neighbour} at the end. */
  record AddLabel(String label, @Nullable String neighbour, boolean before) implements TypeChange {}

  record Rename(String to) implements TypeChange {}

  record SetOwner(String user) implements TypeChange {}

  record Drop() implements TypeChange {}

  /** Gives it a new id if another type has the same, as version 3 allowed. */
  @Since(5)
  record Renumber() implements TypeChange {}
}
