package io.isochron.cold.store;

/** Takes whole files. */
public interface FileSink {
  void put(String name, byte[] bytes, int length);
}
