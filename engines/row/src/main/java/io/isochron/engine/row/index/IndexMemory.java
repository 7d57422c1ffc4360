package io.isochron.engine.row.index;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all the indexes of an engine may hold.
 *
 * @param filterRoom the bytes that are left for filters
 * @param sortBytes how many bytes of entries are sorted at a time
 */
public record IndexMemory(AtomicLong filterRoom, long sortBytes) {
  public static IndexMemory of(long engineBytes) {
    return new IndexMemory(
        new AtomicLong(engineBytes / 3), Math.clamp(engineBytes / 128, 64 << 10, 4 << 20));
  }
}
