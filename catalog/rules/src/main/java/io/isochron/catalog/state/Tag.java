package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name for a delta, which keeps it readable.
 *
 * @param tables the ids of those that it keeps, none of which can be purged meanwhile
 * @param seal with one, the tag is never dropped
 */
public record Tag(
    String name,
    long delta,
    List<Integer> tables,
    String user,
    Instant createdAt,
    @Since(5) @Nullable TagSeal seal) {
  public Tag(String name, long delta, List<Integer> tables, String user, Instant createdAt) {
    this(name, delta, tables, user, createdAt, null);
  }

  /** Those of its seal, if it has one. */
  public List<Salts> salts() {
    return seal == null ? List.of() : seal.salts();
  }

  public Tag withSalts(List<Salts> salts) {
    return seal == null ? this : with(seal.withSalts(salts));
  }

  public Tag with(TagSeal changed) {
    return new Tag(name, delta, tables, user, createdAt, changed);
  }
}
