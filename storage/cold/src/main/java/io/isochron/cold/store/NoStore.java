package io.isochron.cold.store;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.function.Consumer;

/** See {@link ColdStore#NONE}. */
final class NoStore implements ColdStore {
  @Override
  public void put(String name, byte[] bytes, int length) {
    throw unnamed();
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    throw unnamed();
  }

  @Override
  public long size(String name) {
    return read(name, 0, 1).length;
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {}

  @Override
  public long identity() {
    return 0;
  }

  @Override
  public void destroy(String name) {
    delete(name);
  }

  @Override
  public void delete(String name) {}

  private static IsochronException unnamed() {
    return SqlState.BAD_CONFIGURATION.error(
        "no cold store is named; add the key \"cold\" to cluster.yaml and restart the engine nodes");
  }
}
